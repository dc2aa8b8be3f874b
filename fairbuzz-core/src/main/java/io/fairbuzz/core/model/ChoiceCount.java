package io.fairbuzz.core.model;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import java.util.Comparator;

/** How many ranked answers have {@code choice}. */
public record ChoiceCount(String choice, int count) implements Encodable {
    public static final Comparator<ChoiceCount> MOST_FREQUENT_FIRST =
            Comparator.comparingInt(ChoiceCount::count).reversed().thenComparing(ChoiceCount::choice);

    public static ChoiceCount read(BinaryReader reader) {
        return new ChoiceCount(reader.readString(), reader.readInt());
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeString(choice).writeNumber(count);
    }
}
