package io.fairbuzz.server.replication.raft;

import java.util.HashMap;
import java.util.Map;

/**
 * Enforces what the recovery rule assumes of a silent leader or candidate: it does not count an acknowledgement or vote
 * once its sender may have lost its disk and recovered. Thread-safe; times are monotonic milliseconds.
 */
final class SupportExpiry {
    /** A member held the log up to {@code index} at some time after {@code confirmedAt}. */
    private record Support(long index, long confirmedAt) {}

    private final long lifetimeMillis;
    private final Map<String, Support> supportByNode = new HashMap<>();
    private long currentTerm;
    private boolean expired;

    SupportExpiry(long lifetimeMillis) {
        this.lifetimeMillis = lifetimeMillis;
    }

    /**
     * Records a response that accepts the log up to {@code index}, and returns whether it may be counted. It may not, for
     * the rest of {@code term}, once any member's support beyond {@code commitIndex} has outlived its lifetime.
     */
    synchronized boolean admitResponse(String nodeId, long term, long index, long commitIndex, long sentAt, long now) {
        if (term < currentTerm) {
            return false;
        }
        if (term > currentTerm) {
            currentTerm = term;
            expired = false;
            supportByNode.clear();
        }
        // Before the update too, because the response may come from the member's next process.
        detectExpiry(commitIndex, now);
        supportByNode.merge(
                nodeId,
                new Support(index, sentAt),
                (known, _) -> new Support(Math.max(known.index, index), Math.max(known.confirmedAt, sentAt)));
        detectExpiry(commitIndex, now);
        return !expired;
    }

    /** Like {@link #admitResponse}, for a granted vote, on which a candidate relies until it leads. */
    boolean admitVote(String nodeId, long term, long sentAt, long now) {
        return admitResponse(nodeId, term, 1, 0, sentAt, now);
    }

    private void detectExpiry(long commitIndex, long now) {
        for (Support support : supportByNode.values()) {
            expired |= support.index > commitIndex && now - support.confirmedAt >= lifetimeMillis;
        }
    }
}
