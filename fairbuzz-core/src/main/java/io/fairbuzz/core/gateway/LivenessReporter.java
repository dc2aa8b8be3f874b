package io.fairbuzz.core.gateway;

import io.fairbuzz.core.codec.NodeProtocol;
import io.fairbuzz.core.model.Liveness;
import io.fairbuzz.core.model.RoomSettings;
import io.fairbuzz.core.stream.GatewayMessage;
import io.fairbuzz.core.stream.PrimaryMessage;
import io.fairbuzz.core.timing.GatewayClock;
import io.fairbuzz.core.timing.Timeouts;

/** Reports the {@link Liveness} of one player's connection, from which the primary decides to hedge or to stop waiting. */
final class LivenessReporter {
    private static final long MIN_CHECK_INTERVAL_MICROS = 10_000;
    private static final long SLOW_LINK_MARGIN_MICROS = 100_000;

    private final int handle;
    private final ConnectionProber prober;
    private final GatewayClock gatewayClock;
    private final StreamSender stream;

    private Liveness reported = Liveness.RESPONSIVE;
    /** When the primary's unanswered probe was sent, or {@link Timeouts#NEVER}. */
    private long probedAt = Timeouts.NEVER;

    /** The {@link PrimaryMessage.Probe#question} of the last probe, and that of the last report. */
    private int probedQuestion;

    private int reportedQuestion;

    /** Whether the client may not be using this standby: it has yet to respond, or has joined another main connection since. */
    private boolean unproven;

    private int lastRuling;
    /** The last ping before {@link #lastRuling}. */
    private int pingIdBeforeRuling;

    LivenessReporter(int handle, ConnectionProber prober, GatewayClock gatewayClock, StreamSender stream) {
        this.handle = handle;
        this.prober = prober;
        this.gatewayClock = gatewayClock;
        this.stream = stream;
        this.unproven = prober.isStandby();
    }

    /** Returns the last question whose ruling the connection was sent, or 0. */
    int getLastRuling() {
        return lastRuling;
    }

    void recordRuling(int question) {
        lastRuling = question;
        pingIdBeforeRuling = prober.getLastPingId();
    }

    /** Call after a join, because a new stream's primary takes the connection for responsive. */
    void resetReports() {
        reported = Liveness.RESPONSIVE;
        probedAt = Timeouts.NEVER;
    }

    void startProbe(PrimaryMessage.Probe probe) {
        long now = gatewayClock.readClock();
        if (prober.isAnswered(prober.getLastPingId())) {
            prober.sendPing(true);
        }
        if (probe.superseded()) {
            unproven = true;
            return;
        }
        if (probedAt == Timeouts.NEVER || probedQuestion != probe.question()) {
            probedAt = now;
            probedQuestion = probe.question();
        }
        reported = reported.isTimedOut() ? reported : Liveness.SILENT;
    }

    void recordFrame() {
        probedAt = Timeouts.NEVER;
        unproven = false;
        reportLiveness(Liveness.RESPONSIVE);
    }

    /** Returns when the connection is to be reported as silent unless a frame arrives, or {@link Timeouts#NEVER}. */
    long getHedgeTime() {
        long since = prober.clock.getProbedAt();
        if (since == Timeouts.NEVER
                || reported != Liveness.RESPONSIVE
                || stream.getProtocolVersion() < NodeProtocol.VERSION_5) {
            return Timeouts.NEVER;
        }
        return since + getHedgeDelayMicros();
    }

    /** Sends a due report, and returns the time of the next check. */
    long checkLiveness(RoomSettings settings) {
        long drainedAt = gatewayClock.getDrainedAt();
        if (drainedAt > getHedgeTime()) {
            reportLiveness(Liveness.SILENT);
        }
        if (probedAt == Timeouts.NEVER || unproven) {
            return getHedgeTime();
        }
        long comparedAt = prober.clock.getComparedTime();
        if (drainedAt <= comparedAt) {
            return comparedAt;
        }
        // A disturbance is recorded after the fact, so it can withdraw a timeout.
        boolean alone = prober.clock.isAlone();
        long remainingMicros = computeRemainingMicros(settings, !alone);
        if (remainingMicros <= 0 && !reported.isTimedOut() && !prober.clock.isAlarmDecided()) {
            return drainedAt + MIN_CHECK_INTERVAL_MICROS;
        }
        Liveness timeout = alone ? Liveness.TIMED_OUT_ALONE : Liveness.TIMED_OUT;
        reportLiveness(remainingMicros > 0 ? Liveness.SILENT : timeout);
        return drainedAt
                + (remainingMicros > 0
                        ? Math.max(remainingMicros, MIN_CHECK_INTERVAL_MICROS)
                        : Timeouts.HEDGE_DELAY_MICROS);
    }

    /** A link is awaited for an outage of {@code max_link_delay_ms}, from its first unanswered probe. */
    private long computeRemainingMicros(RoomSettings settings, boolean compared) {
        return prober.getMaxSilenceMicros(settings.maxLinkDelayMicros())
                - prober.clock.measureSilence(prober.clock.getProbedAt(), compared);
    }

    private long getHedgeDelayMicros() {
        long roundTripMicros = prober.estimator.getBaseRoundTripMicros();
        return prober.getQueueDelayMicros()
                + Math.max(Timeouts.HEDGE_DELAY_MICROS, roundTripMicros * 5 / 4 + SLOW_LINK_MARGIN_MICROS);
    }

    private void reportLiveness(Liveness liveness) {
        if (liveness != reported || (liveness.isTimedOut() && reportedQuestion != probedQuestion)) {
            reported = liveness;
            reportedQuestion = probedQuestion;
            int confirmedRuling = prober.isAnswered(pingIdBeforeRuling + 1) ? lastRuling : 0;
            stream.sendMessage(new GatewayMessage.ReportLiveness(handle, liveness, probedQuestion, confirmedRuling));
        }
    }
}
