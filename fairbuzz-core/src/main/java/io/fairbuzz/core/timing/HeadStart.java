package io.fairbuzz.core.timing;

import io.fairbuzz.core.model.AnswerEvidence;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.Withholding;
import org.jspecify.annotations.Nullable;

/**
 * The longest possible time from the first prompt in any room of a bulk opening to the proposal of one room's opening. The
 * logged secret time is the answer window less this time, and less two margins for the drift between clocks.
 */
public final class HeadStart {
    /** Covers the same margins on the head start itself, and its own drift. */
    private static final long MARGIN_DIVISOR = 100;

    private HeadStart() {}

    /** Requires {@code secretMicros > 0}. The head start of any other opening has no bound. */
    public static long computeMicros(long answerWindowMicros, long secretMicros) {
        long maxSecretMicros = subtractDrift(subtractDrift(answerWindowMicros));
        long micros = Math.max(0, maxSecretMicros - secretMicros);
        return micros + micros / MARGIN_DIVISOR;
    }

    /**
     * Makes the prompt delay of {@code evidence} count from the first prompt in any room, which a player may have read with
     * another token. Changes nothing unless {@code settings} has a bound on that time.
     */
    public static AnswerEvidence addToPromptDelay(
            AnswerEvidence evidence, QuestionSettings settings, QuestionAge age, @Nullable Long proposedEarliest) {
        Withholding withholding = settings.withholding();
        if (withholding == null
                || !withholding.isBulkOpening()
                || withholding.secretMicros() == 0
                || proposedEarliest == null) {
            return evidence;
        }
        long delayMicros = computeMicros(settings.answerWindowMicros(), withholding.secretMicros())
                + age.getFanOutDelayMicros(proposedEarliest);
        return evidence.withPromptDelay(
                evidence.maxRoundTripMicros(),
                evidence.promptDelayMillis() + Math.ceilDiv(delayMicros, 1000),
                evidence.promptStalled());
    }

    private static long subtractDrift(long micros) {
        return new RemoteReading(0, 0).getMinReading(micros);
    }
}
