package io.fairbuzz.core.host;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;

/** The state of an open question. {@code ageMicros} may be {@link io.fairbuzz.core.model.Durations#UNKNOWN}. */
public record QuestionProgress(int answerCount, int undecidedCount, long ageMicros) implements Encodable {
    public static QuestionProgress read(BinaryReader reader) {
        return new QuestionProgress(reader.readInt(), reader.readInt(), reader.readLong());
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeNumber(answerCount).writeNumber(undecidedCount).writeNumber(ageMicros);
    }
}
