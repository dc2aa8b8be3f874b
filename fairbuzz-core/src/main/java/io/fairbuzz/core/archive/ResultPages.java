package io.fairbuzz.core.archive;

/**
 * The layout of a question's results: pages with the ranked players first, in rank order. A question with several pages
 * also has as many index buckets, which map a player's fingerprint to a page.
 */
final class ResultPages {
    static final int PAGE_SIZE = 128;

    private ResultPages() {}

    static int countPages(RulingHeader header) {
        return Math.ceilDiv(header.resultCount(), PAGE_SIZE);
    }

    static int selectBucket(String playerId, int bucketCount) {
        return Math.floorMod((int) (hashPlayerId(playerId) >>> 18), bucketCount);
    }

    /** Returns 14 bits, which encode in 2 bytes. */
    static long getFingerprint(String playerId) {
        return hashPlayerId(playerId) >> 50;
    }

    /** {@link String#hashCode} is specified, so it is stable across releases. */
    private static long hashPlayerId(String playerId) {
        return playerId.hashCode() * 0x9E3779B97F4A7C15L;
    }
}
