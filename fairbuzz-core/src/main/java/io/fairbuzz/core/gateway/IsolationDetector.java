package io.fairbuzz.core.gateway;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Tells a node that is cut off from its clients from clients that vanished one by one. The gateways of a process
 * share one instance, because each alone may have too few connections to tell.
 */
public final class IsolationDetector {
    /** A connection is silent once a probe has been unanswered for this long, and active for this long after a frame. */
    static final long SILENCE_MICROS = 300_000;

    /** A connection is responsive for this long after a frame. It exceeds the gap that a 900 ms handoff causes. */
    static final long RESPONSIVE_MICROS = 1_000_000;

    private static final long PROOF_VALIDITY_MICROS = 100_000;

    /** A single player's silence may always be their own, or deliberate. */
    private static final int MIN_PLAYER_COUNT = 2;

    /** A node with fewer connections needs all of them to be silent. */
    private static final int MIN_SILENT_COUNT = 4;

    /** A few spikes may coincide, so below this count no connection may be left unprobed. */
    private static final int CONCLUSIVE_SILENT_COUNT = 16;

    private static final int MIN_SILENT_RATIO = 10;

    enum Verdict {
        CONNECTED,
        /** Idle connections must be probed to decide. */
        SUSPECTED,
        /** No frame arrives although several are overdue. The time does not count against any player. */
        STALLED,
        ISOLATED
    }

    /**
     * Omits connections that are away. A silent one is overdue if its earlier round trips do not explain the silence.
     *
     * @param distinctPlayers filled by {@link #addDistinctPlayer}
     */
    record Census(
            int connectionCount,
            int silentCount,
            int overdueCount,
            int activeCount,
            int responsiveCount,
            List<PlayerSession> distinctPlayers) {}

    private final Map<Long, Census> censusByGateway = new HashMap<>();
    private final Set<Long> gatewaysAskedToProbe = new HashSet<>();
    private boolean hasSeveralPlayers;
    private long lastFrameAt = Long.MIN_VALUE;
    private boolean suspected;

    /** Collects connections of different players, but no more than a verdict needs. */
    static void addDistinctPlayer(List<PlayerSession> distinctPlayers, PlayerSession session) {
        if (distinctPlayers.size() < MIN_PLAYER_COUNT
                && distinctPlayers.stream().noneMatch(session::hasSamePlayer)) {
            distinctPlayers.add(session);
        }
    }

    synchronized long getLastFrameAt() {
        return lastFrameAt;
    }

    /** Records that a client's frame reached the node after {@code arrivedEarliest}. */
    synchronized void recordFrame(long arrivedEarliest) {
        lastFrameAt = Math.max(lastFrameAt, arrivedEarliest);
    }

    /**
     * Returns whether clients could still reach the node at about {@code deadline}; if that is open, it has idle
     * connections probed. An outage that begins just before a deadline is detected only after it.
     */
    synchronized boolean confirmReachable(long deadline) {
        if (!hasSeveralPlayers || (!suspected && lastFrameAt >= deadline - PROOF_VALIDITY_MICROS)) {
            return true;
        }
        gatewaysAskedToProbe.addAll(censusByGateway.keySet());
        return false;
    }

    /** Replaces the gateway's counts and returns the verdict for the whole process. */
    synchronized Verdict reportCensus(long gatewayId, Census census) {
        censusByGateway.put(gatewayId, census);
        List<PlayerSession> distinctPlayers = new ArrayList<>();
        int connectionCount = 0;
        int silentCount = 0;
        int overdueCount = 0;
        int activeCount = 0;
        int responsiveCount = 0;
        for (Census part : censusByGateway.values()) {
            connectionCount += part.connectionCount();
            silentCount += part.silentCount();
            overdueCount += part.overdueCount();
            activeCount += part.activeCount();
            responsiveCount += part.responsiveCount();
            part.distinctPlayers().forEach(session -> addDistinctPlayer(distinctPlayers, session));
        }
        hasSeveralPlayers = distinctPlayers.size() == MIN_PLAYER_COUNT;
        int requiredCount = Math.clamp(connectionCount, MIN_PLAYER_COUNT, MIN_SILENT_COUNT);
        suspected = hasSeveralPlayers && silentCount >= Math.max(requiredCount, MIN_SILENT_RATIO * activeCount);
        if (!suspected) {
            boolean probeNeeded = gatewaysAskedToProbe.remove(gatewayId) || (overdueCount > 0 && activeCount == 0);
            return probeNeeded ? Verdict.SUSPECTED : Verdict.CONNECTED;
        }
        // Slow links whose pings are in phase, as after a mass rejoin, are all silent once in each ping interval.
        if (overdueCount < requiredCount || silentCount < Math.min(connectionCount, CONCLUSIVE_SILENT_COUNT)) {
            return Verdict.SUSPECTED;
        }
        if (silentCount >= MIN_SILENT_RATIO * responsiveCount) {
            return Verdict.ISOLATED;
        }
        return activeCount == 0 ? Verdict.STALLED : Verdict.SUSPECTED;
    }
}
