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
 * @param disturbanceMask the causes of {@link AnswerEvidence#disturbed}; 0 before protocol version 6
 */
public record JudgedAnswer(
        Answer answer,
        @Nullable RefusalReason refusal,
        AnswerEvidence evidence,
        boolean mayFollowReveal,
        int disturbanceMask)
        implements Encodable {
    private static final RefusalReason[] REFUSAL_REASONS = RefusalReason.values();

    public JudgedAnswer(Answer answer, @Nullable RefusalReason refusal, AnswerEvidence evidence) {
        this(answer, refusal, evidence, false, 0);
    }

    /** Returns the protocol version that a reader of this answer needs. */
    public int getProtocolVersion() {
        return disturbanceMask != 0
                ? NodeProtocol.VERSION_6
                : mayFollowReveal ? NodeProtocol.VERSION_5 : NodeProtocol.VERSION_4;
    }

    /** Returns {@link #disturbanceMask}, or {@link Disturbance#UNKNOWN} if no cause of a disturbance was recorded. */
    public int getDisturbances() {
        return disturbanceMask != 0 ? disturbanceMask : Disturbance.UNKNOWN.toMask(evidence.disturbed());
    }

    /** Returns the verdict for a later answer of the player whom this one binds. */
    public @Nullable RefusalReason judgeRetry(Answer retry) {
        return answer.equals(retry) ? refusal : RefusalReason.CONFLICTING_RETRY;
    }

    public JudgedAnswer withUnexplainedDelay(boolean flagged) {
        return flagged == evidence.unexplainedDelay()
                ? this
                : new JudgedAnswer(
                        answer, refusal, evidence.withUnexplainedDelay(flagged), mayFollowReveal, disturbanceMask);
    }

    public static JudgedAnswer read(BinaryReader reader) {
        int extension = 0;
        if (reader.skipExtensionMarker()) {
            extension = reader.skipExtensionMarker() ? reader.readByte() : 1;
        }
        return new JudgedAnswer(
                Answer.read(reader),
                reader.readOptionalEnum(REFUSAL_REASONS),
                AnswerEvidence.read(reader),
                (extension & 1) != 0,
                extension >> 1);
    }

    @Override
    public void write(BinaryWriter writer) {
        // One marker alone means mayFollowReveal.
        if (getProtocolVersion() >= NodeProtocol.VERSION_5) {
            writer.writeExtensionMarker();
        }
        if (getProtocolVersion() >= NodeProtocol.VERSION_6) {
            writer.writeExtensionMarker().writeByte(disturbanceMask << 1 | (mayFollowReveal ? 1 : 0));
        }
        writer.writeValue(answer).writeEnum(refusal).writeValue(evidence);
    }
}
