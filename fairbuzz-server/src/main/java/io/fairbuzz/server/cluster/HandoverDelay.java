package io.fairbuzz.server.cluster;

import io.fairbuzz.core.timing.Timeouts;

/**
 * Postpones one shard's due handover while questions are open, because a new primary restarts their timeouts. Thread-safe.
 * See journal/decisions/handovers-and-open-questions.md.
 */
final class HandoverDelay {
    /** A handover waits this long for a moment without an open question. */
    private static final long IDLE_TIMEOUT_MICROS = 15_000_000;

    /** Unless the node is leaving, it then waits until the questions that first postponed it end or are overdue, for this long in all. */
    private static final long MAX_DELAY_MICROS = 120_000_000;

    private long postponedAt = Timeouts.NEVER;

    /**
     * Returns whether the handover may start at {@code now}, and starts the delay otherwise.
     *
     * @param oldestRoundStart when the oldest open question started, or {@link Timeouts#NEVER} without one
     * @param leaving whether this node is draining or shutting down
     */
    synchronized boolean checkHandover(long oldestRoundStart, boolean leaving, long now) {
        if (oldestRoundStart == Timeouts.NEVER) {
            // The successor may not be ready yet, and later questions then get a delay of their own.
            postponedAt = leaving ? Math.min(postponedAt, now) : Timeouts.NEVER;
            return true;
        }
        postponedAt = Math.min(postponedAt, now);
        return now - postponedAt > (leaving || oldestRoundStart > postponedAt ? IDLE_TIMEOUT_MICROS : MAX_DELAY_MICROS);
    }
}
