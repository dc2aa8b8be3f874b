package io.fairbuzz.core.archive;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;

/** One key of a {@link KeyValueStore} with its value. Neither array may be modified. */
@SuppressWarnings("ArrayRecordComponent")
public record StoredValue(byte[] key, byte[] value) implements Encodable {
    public static StoredValue read(BinaryReader reader) {
        return new StoredValue(reader.readBytes(), reader.readBytes());
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeBytes(key).writeBytes(value);
    }
}
