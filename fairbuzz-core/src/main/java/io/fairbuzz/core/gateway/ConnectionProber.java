package io.fairbuzz.core.gateway;

import io.fairbuzz.core.link.LinkTimeouts;
import io.fairbuzz.core.model.Durations;
import io.fairbuzz.core.timing.DelayEstimator;

/** The pings of one connection: its delay estimate and how long it has been silent. */
final class ConnectionProber {
    private static final long NEVER = Long.MAX_VALUE;
    private static final int NEXT_MILLIS = (int) Durations.toMillis(LinkTimeouts.MAX_FRAME_GAP_MICROS);

    final DelayEstimator estimator = new DelayEstimator();

    private int lastPingId;

    /** The oldest unanswered ping, or 0. Only that one is timed. */
    private int timedPingId;

    private long timedSentEarliest;
    private long timedSentLatest;
    private long lastFrameAt;

    /** When the first ping after the last received frame was sent. */
    private long unansweredSince = NEVER;

    private boolean silenceExcused;
    private long excusedStallMicros;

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
                estimator.addSample(
                        arrivedLatest, arrivedEarliest - timedSentLatest, arrivedLatest - timedSentEarliest);
            }
            timedPingId = 0;
        }
    }

    void recordFrame(long arrivedLatest) {
        lastFrameAt = arrivedLatest;
        unansweredSince = NEVER;
        silenceExcused = false;
        excusedStallMicros = 0;
    }

    /** Attributes the silence until the next frame to the service. */
    void excuseSilence() {
        silenceExcused = true;
    }

    void excuseStall(long micros) {
        excusedStallMicros += micros;
    }

    /** Returns for how long the whole node has been stalled since this connection's last frame. */
    long getExcusedStallMicros() {
        return excusedStallMicros;
    }

    boolean isSilenceExcused() {
        return silenceExcused;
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
