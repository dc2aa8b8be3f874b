package io.fairbuzz.core.model;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import io.fairbuzz.core.codec.NodeProtocol;
import org.jspecify.annotations.Nullable;

/**
 * An answer with its verdict: {@code refusal} is null if it is accepted.
 *
 * @param mayFollowReveal whether another room may have revealed the correct choices before the answer arrived
 */
public record JudgedAnswer(
        Answer answer, @Nullable RefusalReason refusal, AnswerEvidence evidence, boolean mayFollowReveal)
        implements Encodable {
    private static final RefusalReason[] REFUSAL_REASONS = RefusalReason.values();

    public JudgedAnswer(Answer answer, @Nullable RefusalReason refusal, AnswerEvidence evidence) {
        this(answer, refusal, evidence, false);
    }

    /** Returns the protocol version that a reader of this answer needs. */
    public int getProtocolVersion() {
        return mayFollowReveal ? NodeProtocol.VERSION_5 : NodeProtocol.VERSION_4;
    }

    /** Returns the verdict for a later answer of the player whom this one binds. */
    public @Nullable RefusalReason judgeRetry(Answer retry) {
        return answer.equals(retry) ? refusal : RefusalReason.CONFLICTING_RETRY;
    }

    public JudgedAnswer withUnexplainedDelay(boolean flagged) {
        return flagged == evidence.unexplainedDelay()
                ? this
                : new JudgedAnswer(answer, refusal, evidence.withUnexplainedDelay(flagged), mayFollowReveal);
    }

    public static JudgedAnswer read(BinaryReader reader) {
        boolean mayFollowReveal = reader.skipExtensionMarker();

        return new JudgedAnswer(
                Answer.read(reader),
                reader.readOptionalEnum(REFUSAL_REASONS),
                AnswerEvidence.read(reader),
                mayFollowReveal);
    }

    @Override
    public void write(BinaryWriter writer) {
        if (mayFollowReveal) {
            writer.writeExtensionMarker();
        }

        writer.writeValue(answer).writeEnum(refusal).writeValue(evidence);
    }
}
