package io.fairbuzz.core.partition;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;

/** Includes {@code start} and excludes {@code end}. Equal keys are therefore always in the same range. */
public record SortKeyRange(SortKey start, SortKey end) implements Encodable {
    public static final SortKeyRange ALL = new SortKeyRange(SortKey.MIN, SortKey.MAX);

    @Override
    public void write(BinaryWriter writer) {
        writer.writeValue(start).writeValue(end);
    }

    public static SortKeyRange read(BinaryReader reader) {
        return new SortKeyRange(SortKey.read(reader), SortKey.read(reader));
    }
}
