package io.fairbuzz.core.archive;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import java.util.List;

/** A run of one shard's stored values in key order, as a backup holds it. */
public record BackupPage(List<StoredValue> values) implements Encodable {
    public static BackupPage decode(byte[] bytes) {
        BinaryReader reader = new BinaryReader(bytes);
        Archive.readFormatVersion("a backup page", reader);
        return new BackupPage(reader.readList(StoredValue::read));
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeByte(Archive.FORMAT_VERSION).writeList(values);
    }
}
