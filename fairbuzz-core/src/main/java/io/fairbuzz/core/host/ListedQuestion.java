package io.fairbuzz.core.host;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import io.fairbuzz.core.model.QuestionSettings;
import org.jspecify.annotations.Nullable;

/** A question, with {@code progress} while it is open and {@code ruling} afterward. {@code body} is null if release 0.1.0 ruled it. */
public record ListedQuestion(
        int question,
        @Nullable QuestionSettings body,
        @Nullable QuestionProgress progress,
        @Nullable JudgedRuling ruling)
        implements Encodable {
    public static ListedQuestion read(BinaryReader reader) {
        return new ListedQuestion(
                reader.readInt(),
                reader.readOptional(QuestionSettings::read),
                reader.readOptional(QuestionProgress::read),
                reader.readOptional(JudgedRuling::read));
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeNumber(question).writeOptional(body).writeOptional(progress).writeOptional(ruling);
    }
}
