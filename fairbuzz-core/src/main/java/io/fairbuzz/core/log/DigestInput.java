package io.fairbuzz.core.log;

import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.model.Answer;
import io.fairbuzz.core.model.AnswerEvidence;
import io.fairbuzz.core.model.CloseEvidence;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The bytes that a ruling's digest covers, as docs/protocol.md publishes them: a header, each entry in rank order and, from format 2, a trailer. */
final class DigestInput {
    private static final byte[][] ENCODED_FLAGS = {
        encodeFlags(false, false), encodeFlags(true, false), encodeFlags(false, true), encodeFlags(true, true)
    };

    private final BinaryWriter writer;

    private DigestInput() {
        this(new BinaryWriter());
    }

    private DigestInput(BinaryWriter writer) {
        this.writer = writer;
    }

    static byte[] encodeHeader(
            int format, String roomId, int question, long cutoffMicros, @Nullable String winner, int rankedCount) {
        return encodeHeader(
                format == 1 ? "fairbuzz-ruling-1" : "fairbuzz-ruling-2",
                roomId,
                question,
                cutoffMicros,
                winner,
                rankedCount);
    }

    static byte[] encodeHeader(
            String formatName,
            String roomId,
            int question,
            long cutoffMicros,
            @Nullable String winner,
            int rankedCount) {
        return new DigestInput()
                .writeString(formatName)
                .writeString(roomId)
                .writeInt(question)
                .writeLong(cutoffMicros)
                .writeString(winner)
                .writeInt(rankedCount)
                .writer
                .toByteArray();
    }

    /** Appends the part of an entry that precedes its flags. */
    static void writeEntry(BinaryWriter writer, String playerId, Answer answer, @Nullable Boolean correct) {
        new DigestInput(writer)
                .writeString(playerId)
                .writeLong(answer.reactionMicros())
                .writeString(answer.choice())
                .writer
                .writeOptionalBoolean(correct);
    }

    /** The result is shared and must not be modified. */
    static byte[] getEncodedFlags(boolean unexplainedDelay, boolean unverifiedRoundTrip) {
        return ENCODED_FLAGS[(unexplainedDelay ? 1 : 0) + (unverifiedRoundTrip ? 2 : 0)];
    }

    static byte[] encodeTrailer(CloseEvidence.Reason closeReason, boolean winnerVerified) {
        return new DigestInput()
                .writeString(closeReason.name().toLowerCase(Locale.ROOT))
                .writer
                .writeBoolean(winnerVerified)
                .toByteArray();
    }

    private static byte[] encodeFlags(boolean unexplainedDelay, boolean unverifiedRoundTrip) {
        List<String> flags = AnswerEvidence.listFlags(unexplainedDelay, unverifiedRoundTrip);
        DigestInput input = new DigestInput().writeInt(flags.size());
        flags.forEach(input::writeString);
        return input.writer.toByteArray();
    }

    private DigestInput writeInt(int value) {
        writer.writeByte(value >> 24)
                .writeByte(value >> 16)
                .writeByte(value >> 8)
                .writeByte(value);
        return this;
    }

    private DigestInput writeLong(long value) {
        return writeInt((int) (value >> Integer.SIZE)).writeInt((int) value);
    }

    private DigestInput writeString(@Nullable String value) {
        if (value == null) {
            return writeInt(-1);
        }
        byte[] bytes = value.getBytes(StandardCharsets.UTF_8);
        writeInt(bytes.length).writer.appendBytes(bytes);
        return this;
    }
}
