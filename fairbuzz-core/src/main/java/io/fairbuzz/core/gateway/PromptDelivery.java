package io.fairbuzz.core.gateway;

import io.fairbuzz.core.model.Disturbance;
import io.fairbuzz.core.model.Durations;
import io.fairbuzz.core.model.ProbeEvidence;
import io.fairbuzz.core.model.RoomSettings;
import io.fairbuzz.core.timing.AnswerTiming;
import io.fairbuzz.core.timing.DelayFlags;
import io.fairbuzz.core.timing.PathClock;
import io.fairbuzz.core.timing.Timeouts;

/** When one connection got one prompt, how long the room waits for its response, and the measurements of its answer. */
final class PromptDelivery {
    enum Kind {
        /** At the opening, on the player's only connection. */
        SOLE,
        /** At the opening, on one of several connections, another of which may have had the prompt first. */
        HEDGED,
        /** After a join or a replay during the question. */
        RESUMED
    }

    final GatewayQuestion question;
    final long sentLatest;
    boolean awaited;
    boolean displayed;
    /** Valid if {@link #displayed}. */
    long displayedLatest;
    /** Whether the prompt counts as a probe. A client need not send {@code displayed}. */
    boolean displayExpected;

    boolean expiryReported;
    /** The ping after the cutoff, whose pong follows any timely answer, or 0. */
    int cutoffPingId;

    long cutoffPingSentAt;

    /** The last cutoff that the connection was sent, or the answer window. */
    long sentCutoffMicros;

    private final ConnectionProber prober;
    private final Kind kind;
    private final long sentEarliest;

    private final int precedingPingId;

    private long acknowledgedAt = Timeouts.NEVER;
    private long windowStartedAt;
    /** Never falls during a question. */
    private long allowanceMicros;

    PromptDelivery(GatewayQuestion question, ConnectionProber prober, Kind kind, long sentEarliest, long sentLatest) {
        this.question = question;
        this.prober = prober;
        this.kind = kind;
        this.sentEarliest = sentEarliest;
        this.sentLatest = sentLatest;
        this.windowStartedAt = sentLatest;
        this.precedingPingId = prober.getLastPingId();
        this.sentCutoffMicros = question.answerWindowMicros;
        question.firstSentAt = Math.min(question.firstSentAt, sentEarliest);
    }

    /** Returns when the connection is to be sent the question's cutoff, or {@link Timeouts#NEVER} if it needs none. */
    long getCutoffFrameTime() {
        return question.cutoffMicros == sentCutoffMicros || question.closed ? Timeouts.NEVER : getHoldEndTime();
    }

    /** The round trip of a resumed connection counts from the opening, so its own prompt does not matter. A standby's may count from a late main prompt. */
    private long getHoldEndTime() {
        long holdMicros = question.cutoffHoldMicros == 0
                ? 0
                : question.cutoffHoldMicros
                        + DelayFlags.computeExtraHoldMicros(prober.controlPings.getUsualRoundTripMicros());
        return (kind == Kind.RESUMED && !prober.isStandby() ? question.receivedAt : sentLatest) + holdMicros;
    }

    boolean isAwaited() {
        return awaited && !question.closed;
    }

    boolean isDisplayAwaited() {
        return displayExpected && acknowledgedAt == Timeouts.NEVER && awaited;
    }

    void recordDisplay(long arrivedEarliest, long arrivedLatest) {
        displayed = true;
        prober.recordProbeReply(arrivedEarliest);
        displayedLatest = arrivedLatest;
        if (kind == Kind.SOLE && !wasPromptDelayed()) {
            prober.controlPings.limitRoundTrip(arrivedLatest - sentEarliest);
        } else if (kind != Kind.RESUMED && question.getFanOutDelayMicros(arrivedLatest) != Durations.UNKNOWN) {
            // The client may have had the prompt earlier on another connection, but not before the fan-out.
            prober.controlPings.limitRoundTrip(question.getFanOutDelayMicros(arrivedLatest));
        }
        acknowledgedAt = Math.min(acknowledgedAt, arrivedLatest);
        windowStartedAt = arrivedEarliest;
        cutoffPingId = 0;
        // Only a lower bound, because the client may have had the prompt earlier on another connection.
        prober.addSample(arrivedLatest, arrivedEarliest - sentLatest, Long.MAX_VALUE);
    }

    private boolean wasPromptDelayed() {
        long delayMicros = question.getFanOutDelayMicros(sentLatest);
        return delayMicros > DelayFlags.MAX_PROMPT_TRANSIT_MICROS
                || prober.clock.selectClock(sentLatest).getStoppedMicros(sentLatest - delayMicros, sentLatest) > 0;
    }

    /** Records the text or control pong of {@code pingId}. */
    void recordPong(long pingId, long arrivedLatest) {
        if (pingId > precedingPingId) {
            if (acknowledgedAt == Timeouts.NEVER && prober.clock.wasSilentSince(sentEarliest)) {
                // A stall may have held the prompt together with this ping, so the pong follows no answer.
                windowStartedAt = arrivedLatest;
                cutoffPingId = 0;
            }
            acknowledgedAt = Math.min(acknowledgedAt, arrivedLatest);
        }
    }

    /** A connection that has stalled since the prompt has disproved its prediction, and a resumed one has none. No deadline passes during a stall. */
    void raiseAllowance(long now, RoomSettings settings) {
        long micros = kind == Kind.RESUMED || prober.clock.hasStallEndedSince(sentEarliest)
                ? settings.maxLinkDelayMicros()
                : prober.estimator.getAllowanceMicros(now, settings);
        allowanceMicros = Math.max(allowanceMicros, micros);
    }

    long getAllowanceMicros() {
        return allowanceMicros;
    }

    long getCutoffPingTime() {
        long startedAt =
                Math.max(windowStartedAt, sentLatest + Math.min(allowanceMicros, Timeouts.CUTOFF_PING_DELAY_MICROS));
        // The ping would reveal the cutoff, as its frame does.
        return Math.max(startedAt + question.cutoffMicros, getHoldEndTime());
    }

    /** Returns whether the client has answered a ping after holding the prompt past its deadline, which no disturbance can explain. */
    boolean isProvablyExpired() {
        return acknowledgedAt != Timeouts.NEVER && prober.getAnsweredPingSentAt() > acknowledgedAt + getTimeoutMicros();
    }

    /** Returns the earliest time at which the deadline can pass. */
    long computeDeadline() {
        return prober.clock.computeDueTime(sentLatest, getTimeoutMicros());
    }

    long getTimeoutMicros() {
        return question.cutoffMicros + Timeouts.getTimerToleranceMicros(question.cutoffMicros) + allowanceMicros;
    }

    /** Every uncertainty is resolved against a refusal. */
    AnswerTiming measureAnswer(Submission submission) {
        boolean sole = kind == Kind.SOLE && question.stamp.equals(submission.stamp);
        long provedUntil = prober.controlPings.getAnsweredPingSentAt();
        PathClock clock = prober.clock.selectNodeClock(sentEarliest);
        // The clock of a node's only player stops for their own outage too.
        boolean stoppedAlone = !clock.hasStoppedSince(sentEarliest)
                && prober.clock.selectClock(sentEarliest).hasStoppedSince(sentEarliest);
        // A stall can end before a ping is overdue or just after, and so before any comparison with other connections.
        boolean pathUnproved = prober.clock.wasPathUnproved(
                sentEarliest, submission.arrivedEarliest, !prober.isAnswered(prober.getLastPingId()));
        return new AnswerTiming(
                sole ? Math.max(0, submission.arrivedLatest - sentEarliest) : Durations.UNKNOWN,
                Math.max(0, submission.arrivedEarliest - sentLatest),
                prober.estimator.predictDelayMicros(submission.arrivedLatest),
                allowanceMicros,
                clock.getStoppedMicros(sentEarliest, submission.arrivedLatest),
                new ProbeEvidence(
                        prober.controlPings.getUsualRoundTripMicros(),
                        sole && provedUntil > acknowledgedAt ? provedUntil - acknowledgedAt : Durations.UNKNOWN),
                // A hedge is no rejoin, but follows a disturbance of the player's main connection.
                kind == Kind.RESUMED && !prober.isStandby(),
                Disturbance.NODE_DISTURBED.toMask(clock.hasStoppedSince(sentEarliest))
                        | Disturbance.LINK_UNCONFIRMED.toMask(pathUnproved || stoppedAlone)
                        | Disturbance.STANDBY_USED.toMask(prober.isStandby()),
                sentEarliest - question.firstSentAt,
                question.getFanOutDelayMicros(sentEarliest),
                question.wasStalled());
    }
}
