package io.fairbuzz.cli.demo;

import org.jspecify.annotations.Nullable;

/**
 * How a simulated player answers one question.
 *
 * @param reactionMs the true time from the prompt to the answer
 * @param reportedMs the time that the answer states
 * @param copyCount how many copies of the answer are sent
 */
public record AnswerPlan(
        int reactionMs,
        int reportedMs,
        int copyCount,
        @Nullable String choice) {
    /** Returns an honest answer that is sent once. */
    public static AnswerPlan of(int reactionMs) {
        return new AnswerPlan(reactionMs, reactionMs, 1, null);
    }

    boolean isHonest() {
        return reportedMs == reactionMs;
    }
}
