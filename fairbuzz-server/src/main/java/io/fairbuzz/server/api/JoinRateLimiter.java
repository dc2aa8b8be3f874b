package io.fairbuzz.server.api;

import io.fairbuzz.core.timing.LeakyBucket;
import io.fairbuzz.server.api.http.ApiException;
import io.fairbuzz.server.api.http.ErrorCode;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;

/**
 * Limits one node's requests for each join code, and for unknown codes together. Guessing therefore does not affect a code that
 * this node has seen. Addresses are not counted, because a venue's players share one. Thread-safe.
 */
final class JoinRateLimiter {
    static final int BURST_COUNT = 500;
    static final int REQUESTS_PER_SECOND = 25;

    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1) / REQUESTS_PER_SECOND;
    private static final long CAPACITY_NANOS = BURST_COUNT * INTERVAL_NANOS;
    private static final int MAX_CODE_COUNT = 20_000;

    private final LeakyBucket unknownCodes = new LeakyBucket(CAPACITY_NANOS);
    /** Least recently used first. */
    private final SequencedMap<String, LeakyBucket> knownCodes = new LinkedHashMap<>(16, 0.75f, true);

    /** Throws {@link ApiException} if the request exceeds its limit. */
    synchronized void admitRequest(String code, long nowNanos) {
        LeakyBucket known = knownCodes.get(code);
        if (isFull(known == null ? unknownCodes : known, nowNanos)) {
            throw new ApiException(
                    ErrorCode.OVERLOADED,
                    "this node takes " + REQUESTS_PER_SECOND + " requests a second for "
                            + (known == null ? "unknown join codes" : "this join code") + "; retry later");
        }
        if (known != null) {
            known.addCost(INTERVAL_NANOS, nowNanos);
        }
    }

    synchronized boolean isRefusedAsUnknown(String code, long nowNanos) {
        return !knownCodes.containsKey(code) && isFull(unknownCodes, nowNanos);
    }

    private static boolean isFull(LeakyBucket bucket, long nowNanos) {
        return bucket.getLevel(nowNanos) + INTERVAL_NANOS > CAPACITY_NANOS;
    }

    synchronized void recordKnownCode(String code) {
        knownCodes.computeIfAbsent(code, _ -> new LeakyBucket());
        if (knownCodes.size() > MAX_CODE_COUNT) {
            knownCodes.pollFirstEntry();
        }
    }

    synchronized void recordUnknownCode(String code, long nowNanos) {
        knownCodes.remove(code);
        unknownCodes.addCost(INTERVAL_NANOS, nowNanos);
    }
}
