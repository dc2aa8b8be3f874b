package io.fairbuzz.core.timing;

import io.fairbuzz.core.model.AnswerEvidence;
import io.fairbuzz.core.model.QuestionSettings;
import org.jspecify.annotations.Nullable;

/**
 * The longest possible time from the first prompt in any room of a bulk opening to the proposal of one room's opening. The
 * logged secret time is the answer window less this time, and less two margins for the drift between clocks.
 */
public final class HeadStart {
    /** Covers the same margins on the head start itself, and its own drift. */
    private static final long MARGIN_DIVISOR = 100;

    /** A head start without a bound counts as the answer window plus this, which exceeds every margin and its tolerance. */
    private static final long UNBOUNDED_EXCESS_MICROS = 100_000;

    private HeadStart() {}

    /** Requires {@code secretMicros > 0}. The head start of any other opening has no bound. */
    public static long computeMicros(long answerWindowMicros, long secretMicros) {
        long maxSecretMicros = subtractDrift(subtractDrift(answerWindowMicros));
        long micros = Math.max(0, maxSecretMicros - secretMicros);
        return micros + micros / MARGIN_DIVISOR;
    }

    /**
     * Makes the prompt delay of {@code evidence} count from the first prompt in any room, which a player may have read with
     * another token. Changes nothing outside a bulk opening.
     */
    public static AnswerEvidence addToPromptDelay(
            AnswerEvidence evidence, QuestionSettings settings, QuestionAge age, @Nullable Long proposedEarliest) {
        Long secretMicros = settings.findSecretMicros();
        if (secretMicros == null) {
            return evidence;
        }
        long delayMicros;
        if (secretMicros > 0 && proposedEarliest != null) {
            delayMicros = computeMicros(settings.answerWindowMicros(), secretMicros)
                    + age.getFanOutDelayMicros(proposedEarliest);
        } else if (settings.withholding() == null) {
            delayMicros = settings.answerWindowMicros() + UNBOUNDED_EXCESS_MICROS;
        } else {
            // The answer may follow a reveal, which already prevents its verification.
            return evidence;
        }
        return evidence.withPromptDelay(
                evidence.maxRoundTripMicros(),
                evidence.promptDelayMillis() + Math.ceilDiv(delayMicros, 1000),
                evidence.promptStalled());
    }

    private static long subtractDrift(long micros) {
        return new RemoteReading(0, 0).getMinReading(micros);
    }
}
