package io.fairbuzz.core.model;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import org.jspecify.annotations.Nullable;

/** What a new session cannot know of a question. {@code late} is true if the answer arrived after the ruling. */
public record QuestionRecap(
        int question,
        String promptJson,
        long answerWindowMicros,
        @Nullable String choice,
        boolean late) implements Encodable {
    public static QuestionRecap read(BinaryReader reader) {
        return new QuestionRecap(
                reader.readInt(),
                reader.readString().intern(), // Each connection receives a copy, which may wait in a queue.
                reader.readLong(),
                reader.readOptionalString(),
                reader.readBoolean());
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeNumber(question)
                .writeString(promptJson)
                .writeNumber(answerWindowMicros)
                .writeString(choice)
                .writeBoolean(late);
    }
}
