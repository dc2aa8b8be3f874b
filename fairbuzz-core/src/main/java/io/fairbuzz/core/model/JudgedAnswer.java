package io.fairbuzz.core.model;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import org.jspecify.annotations.Nullable;

/** An answer with its verdict: {@code refusal} is null if it is accepted. */
public record JudgedAnswer(Answer answer, @Nullable RefusalReason refusal, AnswerEvidence evidence)
        implements Encodable {
    private static final RefusalReason[] REFUSAL_REASONS = RefusalReason.values();

    /** Returns the verdict for a later answer of the player whom this one binds. */
    public @Nullable RefusalReason judgeRetry(Answer retry) {
        return answer.equals(retry) ? refusal : RefusalReason.CONFLICTING_RETRY;
    }

    public JudgedAnswer withUnexplainedDelay(boolean flagged) {
        return flagged == evidence.unexplainedDelay()
                ? this
                : new JudgedAnswer(answer, refusal, evidence.withUnexplainedDelay(flagged));
    }

    public static JudgedAnswer read(BinaryReader reader) {
        return new JudgedAnswer(
                Answer.read(reader), reader.readOptionalEnum(REFUSAL_REASONS), AnswerEvidence.read(reader));
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeValue(answer).writeEnum(refusal).writeValue(evidence);
    }
}
