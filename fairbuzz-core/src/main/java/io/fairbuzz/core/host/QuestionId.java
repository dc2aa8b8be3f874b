package io.fairbuzz.core.host;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;

/** One question of one room. */
public record QuestionId(String roomId, int question) implements Encodable {
    public static QuestionId read(BinaryReader reader) {
        return new QuestionId(reader.readString(), reader.readInt());
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeString(roomId).writeNumber(question);
    }
}
