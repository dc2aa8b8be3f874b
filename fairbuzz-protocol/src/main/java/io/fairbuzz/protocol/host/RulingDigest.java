package io.fairbuzz.protocol.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * The public definition of a ruling's digest. It is independent of the server's implementation, so that an offline
 * check does not trust the code that made the ruling.
 */
public final class RulingDigest {
    private RulingDigest() {}

    /** Returns the digest of {@code ruling}, which must hold its whole ranking, as 64 hexadecimal digits. */
    public static String computeDigest(Ruling ruling) {
        MessageDigest sha256 = createSha256();
        try (DataOutputStream output =
                new DataOutputStream(new DigestOutputStream(OutputStream.nullOutputStream(), sha256))) {
            writeString(output, ruling.closeReason() == null ? "fairbuzz-ruling-1" : "fairbuzz-ruling-2");
            writeString(output, ruling.roomId());
            output.writeInt(ruling.question());
            output.writeLong(ruling.cutoffUs());
            writeString(output, ruling.winner());
            output.writeInt(ruling.rankedCount());
            for (RankingEntry entry : ruling.ranking()) {
                writeString(output, entry.playerId());
                output.writeLong(entry.reactionUs());
                writeString(output, entry.choice());
                output.writeByte(entry.correct() == null ? 2 : entry.correct() ? 1 : 0);
                output.writeInt(entry.flags().size());
                for (String flag : entry.flags()) {
                    writeString(output, flag);
                }
            }
            if (ruling.closeReason() != null) {
                writeString(output, ruling.closeReason());
                output.writeBoolean(Boolean.TRUE.equals(ruling.winnerVerified()));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return HexFormat.of().formatHex(sha256.digest());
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
