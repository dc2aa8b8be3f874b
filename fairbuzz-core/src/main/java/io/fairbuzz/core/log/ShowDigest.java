package io.fairbuzz.core.log;

import static java.util.Objects.requireNonNull;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import io.fairbuzz.core.codec.Sha256;
import io.fairbuzz.core.model.RulingSummary;
import java.security.MessageDigest;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;

/** The digest of a show's ruling, as docs/protocol.md publishes it: a header, one leaf for each room's ranked entries, and a trailer. */
public final class ShowDigest {
    /** The hash of one room's ranked entries, of which the first has {@code bestRank}. */
    public record Leaf(int bestRank, String hash) implements Encodable {
        public static Leaf read(BinaryReader reader) {
            return new Leaf(reader.readInt(), reader.readHex());
        }

        @Override
        public void write(BinaryWriter writer) {
            writer.writeNumber(bestRank).writeHex(hash);
        }
    }

    private ShowDigest() {}

    /** Returns {@code summary}, whose digest is ignored, with the digest of it and {@code leaves}, which may have any order. */
    public static RulingSummary addDigest(RulingSummary summary, List<Leaf> leaves) {
        MessageDigest digest = Sha256.createDigest();
        digest.update(DigestInput.encodeHeader(
                "fairbuzz-show-1",
                summary.roomId(),
                summary.question(),
                summary.cutoffMicros(),
                summary.winner(),
                summary.rankedCount()));
        leaves.stream()
                .sorted(Comparator.comparingInt(Leaf::bestRank))
                .forEach(leaf -> digest.update(HexFormat.of().parseHex(leaf.hash())));
        digest.update(DigestInput.encodeTrailer(requireNonNull(summary.closeReason()), summary.winnerVerified()));
        return new RulingSummary(
                summary.roomId(),
                summary.question(),
                summary.cutoffMicros(),
                summary.winner(),
                summary.rankedCount(),
                HexFormat.of().formatHex(digest.digest()),
                summary.closeReason(),
                summary.winnerVerified());
    }
}
