package io.fairbuzz.core.link;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;

/**
 * How much time counts against a connection since its last prompt.
 *
 * @param question 0 if the connection has had no prompt
 */
public record PromptAge(int question, long micros) implements Encodable {
    public static final PromptAge NONE = new PromptAge(0, 0);

    public static PromptAge read(BinaryReader reader) {
        return new PromptAge(reader.readInt(), reader.readLong());
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeNumber(question).writeNumber(micros);
    }
}
