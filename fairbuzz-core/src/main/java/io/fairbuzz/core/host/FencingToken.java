package io.fairbuzz.core.host;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;

/** An instant on a leader's {@link WriteFence}: after {@code writeCount} writes of {@code term}. */
public record FencingToken(long term, long writeCount) implements Encodable {
    static FencingToken read(BinaryReader reader) {
        return new FencingToken(reader.readLong(), reader.readLong());
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeNumber(term).writeNumber(writeCount);
    }
}
