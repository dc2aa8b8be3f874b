package io.fairbuzz.core.gateway;

import java.util.HashMap;
import java.util.Map;

/**
 * Tells a node that is cut off from its clients from clients that vanished one by one. The gateways of a process
 * share one instance, because each alone may have too few connections to tell.
 */
public final class IsolationDetector {
    /** A connection is silent once a probe has been unanswered for this long, and active for this long after a frame. */
    static final long SILENCE_MICROS = 300_000;

    /** A connection is responsive for this long after a frame. It exceeds the gap that a 900 ms handoff causes. */
    static final long RESPONSIVE_MICROS = 1_000_000;

    private static final int MIN_SILENT_COUNT = 4;
    private static final int MIN_SILENT_RATIO = 10;

    enum Verdict {
        CONNECTED,
        /** Idle connections must be probed to decide. */
        SUSPECTED,
        ISOLATED
    }

    record Census(int silentCount, int activeCount, int responsiveCount) {}

    private final Map<Long, Census> censusByGateway = new HashMap<>();

    /** Replaces the gateway's counts and returns the verdict for the whole process. */
    synchronized Verdict reportCensus(long gatewayId, Census census) {
        censusByGateway.put(gatewayId, census);
        int silentCount = 0;
        int activeCount = 0;
        int responsiveCount = 0;
        for (Census part : censusByGateway.values()) {
            silentCount += part.silentCount();
            activeCount += part.activeCount();
            responsiveCount += part.responsiveCount();
        }
        if (silentCount < Math.max(MIN_SILENT_COUNT, MIN_SILENT_RATIO * activeCount)) {
            return Verdict.CONNECTED;
        }
        return silentCount < MIN_SILENT_RATIO * responsiveCount ? Verdict.SUSPECTED : Verdict.ISOLATED;
    }
}
