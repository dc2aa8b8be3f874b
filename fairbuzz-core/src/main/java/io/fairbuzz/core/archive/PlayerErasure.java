package io.fairbuzz.core.archive;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;

/** An unfinished erasure of one player, which has yet to visit {@code nextQuestion} to {@code lastQuestion}, inclusive. */
public record PlayerErasure(String roomId, String playerId, int nextQuestion, int lastQuestion) implements Encodable {
    /** Replaces the reason of a ban or disqualification. */
    public static final String ERASED_REASON = "[erased]";

    public static PlayerErasure read(BinaryReader reader) {
        return new PlayerErasure(reader.readString(), reader.readString(), reader.readInt(), reader.readInt());
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeString(roomId)
                .writeString(playerId)
                .writeNumber(nextQuestion)
                .writeNumber(lastQuestion);
    }
}
