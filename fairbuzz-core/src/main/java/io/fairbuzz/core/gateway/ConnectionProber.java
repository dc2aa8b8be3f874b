package io.fairbuzz.core.gateway;

import io.fairbuzz.core.link.LinkTimeouts;
import io.fairbuzz.core.model.Durations;
import io.fairbuzz.core.model.RoomSettings;
import io.fairbuzz.core.timing.DelayEstimator;
import io.fairbuzz.core.timing.JitterDetector;

/** The pings of one connection: its delay estimate and how long it has been silent. */
final class ConnectionProber {
    private static final long NEVER = Long.MAX_VALUE;
    private static final int NEXT_MILLIS = (int) Durations.toMillis(LinkTimeouts.MAX_FRAME_GAP_MICROS);

    final DelayEstimator estimator = new DelayEstimator();

    private final JitterDetector jitter = new JitterDetector();
    private int lastPingId;

    /** The oldest unanswered ping, or 0. Only that one is timed. */
    private int timedPingId;

    private long timedSentEarliest;
    private long timedSentLatest;
    private long lastFrameAt;

    /** When the first ping after the last received frame was sent. */
    private long unansweredSince = NEVER;

    private boolean isolated;
    private long creditedStallMicros;

    ConnectionProber(long now) {
        lastFrameAt = now;
    }

    void sendPing(PlayerConnection connection, GatewayContext context) {
        long sentEarliest = context.readClock();
        connection.sendPing(++lastPingId, NEXT_MILLIS);
        long sentLatest = context.readClock();
        unansweredSince = Math.min(unansweredSince, sentLatest);
        if (timedPingId == 0) {
            timedPingId = lastPingId;
            timedSentEarliest = sentEarliest;
            timedSentLatest = sentLatest;
        }
    }

    void recordPong(long id, long arrivedEarliest, long arrivedLatest) {
        if (timedPingId != 0 && id >= timedPingId) {
            if (id == timedPingId) {
                long minMicros = arrivedEarliest - timedSentLatest;
                long maxMicros = arrivedLatest - timedSentEarliest;
                estimator.addSample(arrivedLatest, minMicros, maxMicros);
                jitter.addSample(minMicros, maxMicros);
            }
            timedPingId = 0;
        }
    }

    long getAllowanceMicros(long now, RoomSettings settings) {
        return jitter.isUnstable() ? settings.maxLinkDelayMicros() : estimator.getAllowanceMicros(now, settings);
    }

    long getAwayTimeoutMicros(RoomSettings settings) {
        return jitter.getAwayTimeoutMicros(settings.maxLinkDelayMicros());
    }

    void recordFrame(long arrivedLatest) {
        lastFrameAt = arrivedLatest;
        unansweredSince = NEVER;
        isolated = false;
        creditedStallMicros = 0;
    }

    /** Attributes the silence until the next frame to the service. */
    void markIsolated() {
        isolated = true;
    }

    void creditStall(long micros) {
        creditedStallMicros += micros;
    }

    /** Returns for how long the whole node has been stalled since this connection's last frame. */
    long getCreditedStallMicros() {
        return creditedStallMicros;
    }

    boolean isIsolated() {
        return isolated;
    }

    long getLastFrameAt() {
        return lastFrameAt;
    }

    boolean isSilent() {
        return unansweredSince != NEVER;
    }

    /** Returns for how long a ping has certainly been unanswered. */
    long getSilenceMicros(long drainedAt) {
        return unansweredSince == NEVER ? 0 : drainedAt - unansweredSince;
    }

    /** Returns whether a ping has been unanswered for a quarter longer than the last round trips took. */
    boolean isPongOverdue(long drainedAt) {
        // The peak excludes pauses, but remembers an old stall for a minute.
        long expectedMicros = Math.min(estimator.getPeakMicros(drainedAt), estimator.getExplainedDelayMicros());
        return getSilenceMicros(drainedAt) > expectedMicros * 5 / 4;
    }

    /** Returns whether no ping is unanswered and no frame has arrived after {@code since}. */
    boolean isIdle(long since) {
        return unansweredSince == NEVER && lastFrameAt <= since;
    }
}
