package io.fairbuzz.server.replication.raft;

/**
 * Delays a follower's own candidacy after it has granted a pre-vote, until that candidate has had time to store its vote
 * and request this one. A second candidacy in that interval would split the vote. Thread-safe.
 */
final class CandidacyDelay {
    private static final long MIN_DELAY_MILLIS = 150;

    private long lastTerm;
    private String candidate = "";
    private long endMillis = Long.MIN_VALUE;

    /** Only the first grant for {@code term} counts, so a candidate that receives no responses cannot block the election. */
    synchronized void recordPreVoteGrant(String candidateId, long term, long voteWriteMillis, long nowMillis) {
        if (term > lastTerm) {
            lastTerm = term;
            candidate = candidateId;
            endMillis = nowMillis + MIN_DELAY_MILLIS + voteWriteMillis;
        }
    }

    /** When two followers' pre-votes cross and both are granted, only the one with the lower ID goes on. */
    synchronized boolean losesTie(String ownId, long nowMillis) {
        return isActive(nowMillis) && candidate.compareTo(ownId) < 0;
    }

    synchronized boolean isActive(long nowMillis) {
        return nowMillis < endMillis;
    }
}
