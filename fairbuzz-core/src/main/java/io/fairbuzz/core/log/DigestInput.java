package io.fairbuzz.core.log;

import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.model.JudgedAnswer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The bytes that a ruling's digest covers, as docs/protocol.md publishes them: a header, then each entry in rank order. */
final class DigestInput {
    private static final String FORMAT = "fairbuzz-ruling-1";

    private final BinaryWriter writer = new BinaryWriter();

    private DigestInput() {}

    static byte[] encodeHeader(
            String roomId, int question, long cutoffMicros, @Nullable String winner, int rankedCount) {
        return new DigestInput()
                .writeString(FORMAT)
                .writeString(roomId)
                .writeInt(question)
                .writeLong(cutoffMicros)
                .writeString(winner)
                .writeInt(rankedCount)
                .writer
                .toByteArray();
    }

    static byte[] encodeEntry(String playerId, JudgedAnswer judged, @Nullable Boolean correct) {
        List<String> flags = judged.evidence().getFlags();
        DigestInput input = new DigestInput()
                .writeString(playerId)
                .writeLong(judged.answer().reactionMicros())
                .writeString(judged.answer().choice());
        input.writer.writeOptionalBoolean(correct);
        input.writeInt(flags.size());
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
