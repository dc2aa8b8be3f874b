package io.fairbuzz.core.gateway;

import io.fairbuzz.core.link.LinkTimeouts;
import io.fairbuzz.core.model.DisconnectReason;
import io.fairbuzz.core.model.RoomSettings;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;

/** Schedules a gateway's pings, and finds the connections that have stopped answering them. */
final class LivenessMonitor {
    private static final long PING_INTERVAL_MICROS = 2_000_000;

    /** With the interval, this stays below {@link io.fairbuzz.core.link.LinkTimeouts#MAX_FRAME_GAP_MICROS}. */
    private static final long MAX_PING_POSTPONEMENT_MICROS = 400_000;

    /** Spreads postponed pings over ticks, so that they do not delay reads. */
    private static final int MAX_OPTIONAL_PINGS_PER_TICK = 100;

    private static final long PING_BUCKET_MICROS = 20_000;
    private static final long SCAN_INTERVAL_MICROS = 100_000;
    private static final int SUSPICION_PROBES_PER_SCAN = 16;
    private static final long IDLE_TIMEOUT_MICROS = 120_000_000;

    private final GatewayContext context;
    private final IsolationDetector isolation;

    /** A closed session is dropped by the next scan. */
    private final List<PlayerSession> sessions = new ArrayList<>();

    /** The sessions by the due time of their next ping, rounded down. A closed session is dropped when it is due. */
    private final NavigableMap<Long, Queue<PlayerSession>> pingBuckets = new TreeMap<>();

    private IsolationDetector.Verdict verdict = IsolationDetector.Verdict.CONNECTED;
    private long scannedAt;
    private long stallCreditedUntil = Long.MIN_VALUE;

    LivenessMonitor(GatewayContext context, IsolationDetector isolation) {
        this.context = context;
        this.isolation = isolation;
        this.scannedAt = context.readClock();
    }

    void addSession(PlayerSession session) {
        schedulePing(session, context.readClock() + PING_INTERVAL_MICROS);
        sessions.add(session);
    }

    /**
     * Lets a prompt that was sent at {@code sentAt} stand in for a ping, which keeps pings out of the burst of answers. The
     * next pings of a room's players fall at different times within the interval.
     */
    static void postponePing(PlayerSession session, long sentAt) {

        session.pingPostponedUntil =
                sentAt + PING_INTERVAL_MICROS / 2 + Math.floorMod(session.handle * 7_919L, PING_INTERVAL_MICROS / 2);
    }

    boolean hasSessions() {
        return !sessions.isEmpty();
    }

    /** Returns whether nearly all connections are silent, which is the service's failure and expires nobody. */
    boolean isIsolated() {
        return verdict == IsolationDetector.Verdict.ISOLATED;
    }

    void tick(long now, long drainedAt, boolean busy) {
        sendDuePings(now, busy ? 0 : MAX_OPTIONAL_PINGS_PER_TICK);
        if (now - scannedAt >= SCAN_INTERVAL_MICROS) {
            scannedAt = now;
            sessions.removeIf(session -> !session.isOpen());
            verdict = isolation.reportCensus(context.gatewayId, countConnections(drainedAt));
            if (verdict == IsolationDetector.Verdict.STALLED) {
                creditStall(now);
            }
            checkConnections(now, drainedAt);
        }
    }

    private void creditStall(long now) {
        long startedAt = Math.max(isolation.getLastFrameAt(), now - IsolationDetector.RESPONSIVE_MICROS);
        long since = Math.min(now, Math.max(startedAt, stallCreditedUntil));
        sessions.forEach(session -> session.creditStall(since, now));
        stallCreditedUntil = now;
    }

    private void schedulePing(PlayerSession session, long dueAt) {
        pingBuckets
                .computeIfAbsent(dueAt - Math.floorMod(dueAt, PING_BUCKET_MICROS), _ -> new ArrayDeque<>())
                .add(session);
    }

    private void sendDuePings(long now, int optionalCount) {
        for (int sentCount = 0; !pingBuckets.isEmpty(); sentCount++) {
            Map.Entry<Long, Queue<PlayerSession>> bucket = pingBuckets.firstEntry();
            if (now < bucket.getKey() + (sentCount < optionalCount ? 0 : MAX_PING_POSTPONEMENT_MICROS)) {
                return;
            }
            PlayerSession session = bucket.getValue().remove();
            if (bucket.getValue().isEmpty()) {
                pingBuckets.pollFirstEntry();
            }
            if (session.pingPostponedUntil >= now + PING_BUCKET_MICROS) {
                schedulePing(session, session.pingPostponedUntil);
            } else if (session.isOpen()) {
                if (session.isWelcomed()) {
                    session.sendPing();
                }
                schedulePing(session, now + PING_INTERVAL_MICROS);
            }
        }
    }

    private IsolationDetector.Census countConnections(long drainedAt) {
        int connectionCount = 0;
        int silentCount = 0;
        int overdueCount = 0;
        int activeCount = 0;
        int responsiveCount = 0;
        List<PlayerSession> distinctPlayers = new ArrayList<>();
        for (PlayerSession session : sessions) {
            if (session.isOpen() && !session.isAway()) {
                if (session.isWelcomed()) {
                    connectionCount++;
                    IsolationDetector.addDistinctPlayer(distinctPlayers, session);
                }
                long idleMicros = drainedAt - session.prober.getLastFrameAt();
                if (session.prober.getSilenceMicros(drainedAt) >= IsolationDetector.SILENCE_MICROS) {
                    silentCount++;
                    overdueCount += session.prober.isPongOverdue(drainedAt) ? 1 : 0;
                }
                activeCount += idleMicros < IsolationDetector.SILENCE_MICROS ? 1 : 0;
                responsiveCount += idleMicros < IsolationDetector.RESPONSIVE_MICROS ? 1 : 0;
            }
        }
        return new IsolationDetector.Census(
                connectionCount, silentCount, overdueCount, activeCount, responsiveCount, distinctPlayers);
    }

    /** A silence that may be the node's own outage gets the whole reconnect grace. */
    private boolean isAwayTimeoutExpired(PlayerSession session, long drainedAt) {
        RoomSettings settings = session.room.getSettings();
        long silenceMicros = session.prober.getSilenceMicros(drainedAt);
        long timeoutMicros = session.prober.getAwayTimeoutMicros(settings);
        long overdueMicros = silenceMicros - session.prober.getCreditedStallMicros() - timeoutMicros;
        return silenceMicros > Math.max(timeoutMicros, LinkTimeouts.getReconnectGraceMicros(settings))
                || (overdueMicros > 0
                        && !session.prober.isIsolated()
                        && context.isolation.confirmReachable(drainedAt - overdueMicros));
    }

    private void checkConnections(long now, long drainedAt) {
        int remainingProbeCount = verdict == IsolationDetector.Verdict.CONNECTED ? 0 : SUSPICION_PROBES_PER_SCAN;
        for (PlayerSession session : sessions) {
            if (!session.isOpen() || !session.isWelcomed()) {
                continue;
            }

            long silenceMicros = session.prober.getSilenceMicros(drainedAt);
            if (isIsolated() && !session.isAway()) {
                session.creditIsolation(now);
            }
            // After a one-way outage a client keeps its socket, which delivers frames while TCP backoff holds up its
            // own.
            long timeoutMicros =
                    session.prober.isIsolated() ? session.room.getSettings().maxLinkDelayMicros() : IDLE_TIMEOUT_MICROS;
            if (silenceMicros > timeoutMicros) {
                session.disconnect(DisconnectReason.IDLE_TIMEOUT);
            } else if (!session.isAway() && isAwayTimeoutExpired(session, drainedAt)) {
                session.setAway(true);
            } else if (session.isReplyOverdue(now)) {
                session.sendPing();
            } else if (remainingProbeCount > 0 && session.prober.isIdle(drainedAt - IsolationDetector.SILENCE_MICROS)) {
                remainingProbeCount--;
                session.sendPing();
            }
        }
    }
}
