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
        @Nullable JudgedRuling ruling,
        boolean judgementsMayBeMissing)
        implements Encodable {
    /** A value of the byte that states whether {@code ruling} is present. Release 0.2.0 reads it as true. */
    private static final int RULING_MAY_LACK_JUDGEMENTS = 2;

    public static ListedQuestion read(BinaryReader reader) {
        int question = reader.readInt();
        QuestionSettings body = reader.readOptional(QuestionSettings::read);
        QuestionProgress progress = reader.readOptional(QuestionProgress::read);
        int rulingTag = reader.readByte();
        return new ListedQuestion(
                question,
                body,
                progress,
                rulingTag == 0 ? null : JudgedRuling.read(reader),
                rulingTag == RULING_MAY_LACK_JUDGEMENTS);
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeNumber(question).writeOptional(body).writeOptional(progress);
        if (ruling != null && judgementsMayBeMissing) {
            writer.writeByte(RULING_MAY_LACK_JUDGEMENTS).writeValue(ruling);
        } else {
            writer.writeOptional(ruling);
        }
    }
}
