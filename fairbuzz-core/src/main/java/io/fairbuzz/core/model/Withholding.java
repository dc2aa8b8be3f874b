package io.fairbuzz.core.model;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;

/**
 * Marks a question that is also open in other rooms. Only hosts get its ruling until the answer window has passed.
 *
 * @param secretMicros for how long after the proposal of this opening no room reveals the correct choices
 */
public record Withholding(long secretMicros) implements Encodable {
    /** For an opening that may follow another room's reveal. */
    public static final Withholding NO_SECRET_TIME = new Withholding(0);

    static Withholding read(BinaryReader reader) {
        return new Withholding(reader.readLong());
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeNumber(secretMicros);
    }
}
