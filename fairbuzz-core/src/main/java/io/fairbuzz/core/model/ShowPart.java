package io.fairbuzz.core.model;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import java.util.List;

/** One question of a show, with the show's rooms on one shard. */
public record ShowPart(String showId, int question, List<String> roomIds) implements Encodable {
    public static ShowPart read(BinaryReader reader) {
        return new ShowPart(reader.readString(), reader.readInt(), reader.readList(BinaryReader::readString));
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeString(showId).writeNumber(question).writeStrings(roomIds);
    }
}
