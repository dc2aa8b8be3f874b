package io.fairbuzz.protocol.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The public definition of a ruling's digest. It is independent of the server's implementation, so that an offline
 * check does not trust the code that made the ruling.
 */
public final class RulingDigest {
    private RulingDigest() {}

    /** Returns the digest of {@code ruling}, which must hold its whole ranking, as 64 hexadecimal digits. */
    public static String computeDigest(Ruling ruling) {
        String format = ruling.closeReason() == null ? "fairbuzz-ruling-1" : "fairbuzz-ruling-2";
        return computeDigest(format, ruling, output -> {
            for (RankingEntry entry : ruling.ranking()) {
                writeEntry(output, entry);
            }
        });
    }

    /**
     * Returns the digest of a show's ruling, which is a tree with one leaf for each room.
     *
     * @param header the ruling, with the show's ID as its {@code roomId}
     * @param roomRankings the entries of each room that has any, with the show's ranks, in the order of each room's best rank
     */
    public static String computeShowDigest(Ruling header, Collection<List<RankingEntry>> roomRankings) {
        return computeDigest("fairbuzz-show-1", header, output -> {
            for (List<RankingEntry> entries : roomRankings) {
                output.write(computeHash(leaf -> {
                    for (RankingEntry entry : entries) {
                        leaf.writeInt(entry.rank());
                        writeEntry(leaf, entry);
                    }
                }));
            }
        });
    }

    @FunctionalInterface
    private interface ContentWriter {
        void writeContent(DataOutputStream output) throws IOException;
    }

    private static String computeDigest(String format, Ruling ruling, ContentWriter rankingWriter) {
        return HexFormat.of().formatHex(computeHash(output -> {
            writeString(output, format);
            writeString(output, ruling.roomId());
            output.writeInt(ruling.question());
            output.writeLong(ruling.cutoffUs());
            writeString(output, ruling.winner());
            output.writeInt(ruling.rankedCount());
            rankingWriter.writeContent(output);
            if (ruling.closeReason() != null) {
                writeString(output, ruling.closeReason());
                output.writeBoolean(Boolean.TRUE.equals(ruling.winnerVerified()));
            }
        }));
    }

    private static byte[] computeHash(ContentWriter writer) {
        MessageDigest sha256 = createSha256();
        try (DataOutputStream output =
                new DataOutputStream(new DigestOutputStream(OutputStream.nullOutputStream(), sha256))) {
            writer.writeContent(output);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return sha256.digest();
    }

    private static void writeEntry(DataOutputStream output, RankingEntry entry) throws IOException {
        writeString(output, entry.playerId());
        output.writeLong(entry.reactionUs());
        writeString(output, entry.choice());
        output.writeByte(entry.correct() == null ? 2 : entry.correct() ? 1 : 0);
        output.writeInt(entry.flags().size());
        for (String flag : entry.flags()) {
            writeString(output, flag);
        }
    }

    static MessageDigest createSha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    private static void writeString(DataOutputStream output, @Nullable String text) throws IOException {
        if (text == null) {
            output.writeInt(-1);
            return;
        }
        byte[] bytes = text.getBytes(UTF_8);
        output.writeInt(bytes.length);
        output.write(bytes);
    }
}
