package io.fairbuzz.core.model;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;

/** A judgement's new answer key. {@code number} counts a question's regrades from 1, so that a late retry cannot undo a later one. */
public record Regrade(int number, AnswerKey key) implements Encodable {
    /** For each question. */
    public static final int MAX_COUNT = 50;

    public static Regrade read(BinaryReader reader) {
        return new Regrade(reader.readInt(), AnswerKey.read(reader));
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeNumber(number).writeValue(key);
    }
}
