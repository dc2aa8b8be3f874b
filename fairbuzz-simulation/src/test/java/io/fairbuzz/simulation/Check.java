package io.fairbuzz.simulation;

import java.util.Objects;
import java.util.function.Supplier;

/**
 * The invariants. {@link #HISTORY} is the checker that the load generator uses too. The others need what only a simulation can see, such as the commit index or every read of every replica.
 */
enum Check {
    HISTORY,
    P1_RULING_IS_COMMITTED_BEFORE_SHOWN,
    P1_RULING_NEVER_CHANGES,
    P1_NO_STALE_NEGATIVE,
    P1_FEED_IS_STABLE,
    P1_REPLICAS_ARE_IDENTICAL,
    P3_LATE_ONLY_AFTER_RULING,
    P3_EVERY_ANSWER_GETS_A_REPLY,
    P3_ROUND_TRIP_IS_BOUNDED,
    P3_EXCESSIVE_DELAY_IS_REFUSED,
    P3_DISTURBANCE_HAS_A_CAUSE,
    P5_SEAT_IS_DURABLE,
    P5_TIME_LIMIT_HAS_A_CAUSE,
    P6_STEADY_LINK_IS_NOT_FLAGGED,
    P6_CUTOFF_ECHO_IS_FLAGGED,
    P7_PAUSE_CHANGES_NO_ESTIMATE,
    /** A {@link WaitScenario} has its winner, within its bounds. */
    WAIT_FOLLOWS_THE_TABLE,
    /** No frame depends on a withheld result. */
    NOTHING_LEAKS,
    /** A show is ruled only after every room has committed its seal. */
    NO_ROOM_IS_LEFT_OUT,
    VERIFIED_WIN_PRECEDES_EVERY_REVEAL,
    /** A verified winner of a bulk opening wins even if they read the first prompt of any room. */
    VERIFIED_WIN_COUNTS_EVERY_PROMPT,
    /** Without a fault, an answer's evidence has no reveal and no delay that its bulk opening did not have. */
    NO_ROOM_LOSES_BY_ANOTHER,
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
