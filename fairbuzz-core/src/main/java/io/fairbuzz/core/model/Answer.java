package io.fairbuzz.core.model;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import org.jspecify.annotations.Nullable;

/** What a player reports. Two answers are copies if they are equal. */
public record Answer(long reactionMicros, @Nullable String choice) implements Encodable {
    public static Answer read(BinaryReader reader) {
        return new Answer(reader.readLong(), reader.readOptionalString());
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeNumber(reactionMicros).writeString(choice);
    }
}
