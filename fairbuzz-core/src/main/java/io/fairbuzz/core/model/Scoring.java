package io.fairbuzz.core.model;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import org.jspecify.annotations.Nullable;

/** How a question is graded. {@code points} is null unless it counts in the standings. If {@code revealed}, its ruling frames have a {@link Reveal}. */
public record Scoring(Grading grading, @Nullable Points points, boolean revealed) implements Encodable {
    /** The only value before protocol version 6. */
    public static final Scoring DEFAULT = new Scoring(Grading.EXACT, null, false);

    public Scoring(Grading grading, @Nullable Points points) {
        this(grading, points, false);
    }

    static Scoring read(BinaryReader reader) {
        return new Scoring(reader.readEnum(Grading.values()), reader.readOptional(Points::read), reader.readBoolean());
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeEnum(grading).writeOptional(points).writeBoolean(revealed);
    }
}
