package io.fairbuzz.simulation;

import java.util.Objects;
import java.util.function.Supplier;

/** The invariants. A name starts with the promise of docs/guarantees.md that it belongs to. */
enum Check {
    P1_RULING_IS_COMMITTED_BEFORE_SHOWN,
    P1_RULING_NEVER_CHANGES,
    P1_NO_STALE_NEGATIVE,
    P1_FEED_IS_STABLE,
    P1_REPLICAS_ARE_IDENTICAL,
    P2_RANKING_IS_ORDERED,
    P2_CUTOFF_AND_WINNER_FOLLOW_FROM_RANKING,
    P3_VERDICT_MATCHES_RULING,
    P3_REFUSAL_HAS_TRUE_REASON,
    P3_INVALID_ANSWER_IS_REFUSED,
    P3_EVERY_ANSWER_GETS_A_REPLY,
    P4_ANSWER_COUNTS_ONCE,
    P4_COPIES_GET_ONE_VERDICT,
    P5_FAILURE_COSTS_NO_ANSWER,
    P5_SEAT_IS_DURABLE,
    P6_SLOW_LINK_COSTS_NO_ANSWER,
    P7_PAUSE_COSTS_NO_ANSWER,
    P7_PAUSE_RAISES_NO_ESTIMATE,
    LIVENESS,
    NO_EXCEPTION;

    static final class Violation extends RuntimeException {
        final Check check;

        Violation(Check check, String detail, Throwable cause) {
            super(check + ": " + detail, cause);
            this.check = check;
        }
    }

    void require(boolean condition, Supplier<String> detail) {
        if (!condition) {
            throw new Violation(this, detail.get(), null);
        }
    }

    void requireEqual(Object subject, Object expected, Object actual) {
        require(Objects.equals(expected, actual), () -> subject + ": expected " + expected + ", actual " + actual);
    }

    /** Returns {@code actual}, which must equal {@code earlier} unless that is null. */
    <T> T requireUnchanged(Object subject, T earlier, T actual) {
        requireEqual(subject, Objects.requireNonNullElse(earlier, actual), actual);
        return actual;
    }
}
