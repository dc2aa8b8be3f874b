package io.fairbuzz.simulation;

import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.model.AnswerEvidence;
import io.fairbuzz.core.model.Durations;
import io.fairbuzz.core.model.JudgedAnswer;
import io.fairbuzz.core.model.PlayerOutcome;
import io.fairbuzz.core.model.RefusalReason;
import io.fairbuzz.core.timing.DelayEstimator;
import io.fairbuzz.loadtest.history.Interruption;
import io.fairbuzz.loadtest.history.RoundRecord;
import io.fairbuzz.loadtest.workload.Draws.Honesty;
import io.fairbuzz.protocol.player.ServerMessage;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Records what one player sent for one question, and what the player and the host were told about it. */
final class AnswerRecorder {
    /** Well-formed, with a wrong MAC. */
    static final String FORGED_STAMP = "A".repeat(28);

    private static final long ESTIMATE_TOLERANCE_MICROS = 30_000;
    private static final long MAX_HOLD_EXCESS_MICROS = 1_000_000;

    /** The promised 100 ms, less the drift of the clocks. */
    private static final long MIN_CUTOFF_HOLD_MICROS = 95_000;

    private static final long SAMPLING_MICROS = 8_000_000;
    private static final long MAX_STEADY_JITTER_MICROS = 10_000;

    final Intent intent;
    final RoundRecord record;

    /** When any session of the player first got the prompt, or 0. */
    long firstDisplayedAt;
    /** Whether the answer reached a gateway while a ping was unanswered. */
    boolean arrivedBeforePong;

    private final QuestionRecorder question;
    private final PlayerRecorder player;
    private long firstCutoffAt = Simulator.NEVER;
    private final Simulator simulator;
    private long arrivedAt;
    private boolean passSent;
    private boolean promptedOnOneConnection;
    private boolean awaitingReply;
    /** When the session ended that was still resending the answer, or 0. */
    private long abandonedAt;

    private PlayerOutcome hostOutcome;
    AnswerEvidence evidence;
    boolean mayFollowReveal;

    AnswerRecorder(QuestionRecorder question, PlayerRecorder player, Intent intent) {
        this.question = question;
        this.player = player;
        this.intent = intent;
        simulator = question.simulator;
        record = player.record.getOrCreateRound(question.number);
        record.honesty = player.cheat.getHonesty(intent.behavior());
        record.choice = intent.choice();
        record.newSession = !player.sessionWelcomed;
    }

    void recordPrompt(ServerMessage.Prompt prompt, long writtenAt, long delayMicros) {
        if (record.promptReadAt == 0) {
            promptedOnOneConnection = player.countServerConnections() == 1;
            record.promptReadAt = writtenAt;
            record.promptDelayUs = delayMicros;
            record.displayedAt = simulator.getTime();
            record.elapsedUs = prompt.elapsedMicros();
            record.promptIneligible = !prompt.eligible();
            firstDisplayedAt = firstDisplayedAt == 0 ? record.displayedAt : firstDisplayedAt;
        }
    }

    /** A new session of a player who has not responded is owed the prompt again. */
    void recordSessionEnd() {
        abandonedAt = awaitingReply ? simulator.getTime() : abandonedAt;
        awaitingReply = false;
        if (question.record.ruledAt == 0) {
            record.newSession = true;
            if (!record.answered && !passSent) {
                record.promptReadAt = 0;
                record.displayedAt = 0;
            }
        }
    }

    void recordSessionWelcome() {
        if (record.newSession && record.promptReadAt == 0) {
            record.elapsedUs = simulator.getTime() - question.record.sentAt;
        }
    }

    /** {@code isResent} says whether the session repeats the answer until it has a reply. */
    void recordAnswer(long reportedMicros, long trueMicros, boolean isResent) {
        awaitingReply |= isResent;
        if (!record.answered) {
            record.answered = true;
            record.passedFirst = passSent;
            record.inputAt = simulator.getTime();
            record.reportedUs = reportedMicros;
            record.trueReactionUs = trueMicros;
        } else if (reportedMicros != record.reportedUs) {
            record.conflictingUs = Stream.concat(record.conflictingUs.stream(), Stream.of(reportedMicros))
                    .toList();
        }
    }

    void recordCutoff(long cutoffMicros, long writtenAt) {
        record.recordCutoff(cutoffMicros);
        firstCutoffAt = Math.min(firstCutoffAt, writtenAt);
    }

    void recordPass() {
        passSent = true;
    }

    void recordArrival(long delayMicros) {
        if (arrivedAt == 0) {
            arrivedAt = simulator.getTime();
            record.writtenAt = arrivedAt;
            record.uplinkDelayUs = delayMicros;
        }
    }

    /** {@code reason} is null for a receipt. */
    void recordReply(long reactionMicros, String reason, long writtenAt) {
        simulator.incrementCounter("reply." + Objects.requireNonNullElse(reason, RoundRecord.RECEIPT));
        awaitingReply = false;
        recordVerdict(reactionMicros, reason, writtenAt);
    }

    void recordRuling(ServerMessage.Ruling frame, long writtenAt, long delayMicros) {
        if (!question.isInShow()) {
            question.recordDigest(frame.digest());
        }
        record.recordRuling(frame, writtenAt, delayMicros);
    }

    void recordState(HostReply.AnswerState state) {
        for (JudgedAnswer judged : Arrays.asList(state.judged(), state.lateAnswer())) {
            if (judged != null) {
                evidence = judged.evidence();
                mayFollowReveal = judged.mayFollowReveal();
                if (judged.refusal() != RefusalReason.LATE) {
                    checkEstimates();
                }
                recordVerdict(
                        judged.answer().reactionMicros(),
                        RulingFrames.formatName(judged.refusal()),
                        simulator.getTime());
            }
        }
        if (state.close() != null && state.close().hasCollectionLimit()) {
            question.record.collectionLimitUs = state.close().collectionLimitMicros();
        }
        if (state.lateAnswer() != null && intent.behavior().isWithholding()) {
            record.lateAnswerPlausible = evidence.probes().holdMicros() <= record.reportedUs + MAX_HOLD_EXCESS_MICROS;
        }
        if (state.outcome() != null) {
            hostOutcome = Check.P1_RULING_NEVER_CHANGES.requireUnchanged(this, hostOutcome, state.outcome());
        }
    }

    /** Adds what is known only at the end of the run. */
    void completeRecord() {
        Check.P3_EVERY_ANSWER_GETS_A_REPLY.require(!awaitingReply, this::toString);
        record.replyAbandoned = true;
        if (abandonedAt != 0
                && abandonedAt < question.record.ruledAt
                && "late".equals(record.reply)
                && !question.listFaults().isEmpty()
                && wasHeldByFaultyNode()) {
            // A faulty node held the only copy, because the player ended the session that would have resent it.
            player.record.interruptions.add(
                    new Interruption(Interruption.Cause.ABSENCE, abandonedAt, abandonedAt + 1, 0, 0));
        }

        record.alsoPassed = record.answered && passSent;
        long sentAt = question.record.sentAt;
        record.promptDelayUs += player.link.sumStallMicros(
                sentAt, record.displayedAt == 0 ? question.record.ruledAt : record.displayedAt);
        record.uplinkDelayUs += player.link.sumStallMicros(record.inputAt, record.replyReadAt);
        if (record.hasReceipt()
                && promptedOnOneConnection
                && !record.newSession
                && !player.hasJoinedBetween(sentAt, record.replyReadAt)) {
            checkDelayLimit();
        }
        if (record.hasReceipt()) {
            checkDisturbanceCause();
        }
        if (record.reply != null
                && promptedOnOneConnection
                && !record.newSession
                && question.listFaults().isEmpty()
                && player.hadOneConnection(sentAt - Fault.RECOVERY_MICROS, record.replyReadAt)) {
            record.exactRoundTripUs = arrivedAt - record.promptReadAt;
            checkUndisturbedAnswer();
        }
        if (intent.behavior() == Intent.Behavior.ECHO_CUTOFF && player.id.equals(question.record.ruling.winner())) {
            checkEchoWin();
        }
        if (record.status != null && hostOutcome != null && !question.isInShow()) {
            ServerMessage.Outcome outcome = RulingFrames.convertOutcome(hostOutcome);
            Check.P1_RULING_NEVER_CHANGES.requireEqual(
                    this,
                    Arrays.asList(record.status, record.statusReason, record.rank, record.rankedUs),
                    Arrays.asList(outcome.status(), outcome.reason(), outcome.rank(), outcome.reactionMicros()));
        }
    }

    @Override
    public String toString() {
        return question + " player=" + player.id + " link=" + player.link.kind + " " + intent;
    }

    /** Returns whether a fault hit the node of each connection that had the answer when its session ended. */
    private boolean wasHeldByFaultyNode() {
        return player.sockets.stream()
                .filter(socket -> socket.welcomedAt <= abandonedAt && socket.closedAt >= abandonedAt)
                .allMatch(socket -> question.listFaults().stream()
                        .anyMatch(fault -> fault.nodes().contains(socket.node)
                                && fault.overlapsInterval(record.inputAt, question.record.ruledAt)));
    }

    private void recordVerdict(long reactionMicros, String reason, long seenAt) {
        if (reason == null) {
            record.recordReceipt(reactionMicros, seenAt);
        } else {
            Check.P3_LATE_ONLY_AFTER_RULING.require(
                    !reason.equals("late") || question.isRulingCommitted(), this::toString);
            record.recordReply(reason, seenAt);
        }
    }

    /** A pause of the server must not pass for link delay. */
    private void checkEstimates() {
        long usualMicros = evidence.probes().usualRoundTripMicros();
        long maxRoundTripMicros =
                2 * player.link.getMaxTransitMicros() + (player.cheat == Cheat.NONE ? 0 : Cheat.HOLD_MICROS);
        // No prediction may exceed that of an estimator which saw the link's true extremes and no pause.
        DelayEstimator reference = new DelayEstimator();
        reference.addSample(0, 0, player.link.kind.minRoundTripMicros * 999 / 1000);
        reference.addSample(0, maxRoundTripMicros * 1001 / 1000, Long.MAX_VALUE);
        Check.P7_PAUSE_CHANGES_NO_ESTIMATE.require(
                (!hadEstablishedConnection()
                                || usualMicros >= player.link.kind.minRoundTripMicros - ESTIMATE_TOLERANCE_MICROS)
                        && usualMicros <= maxRoundTripMicros + ESTIMATE_TOLERANCE_MICROS
                        && evidence.predictedDelayMillis() <= Durations.toMillis(reference.predictDelayMicros(0))
                        && (maxRoundTripMicros - player.link.kind.minRoundTripMicros > MAX_STEADY_JITTER_MICROS
                                || evidence.predictedDelayMillis() * 1000L
                                        <= 2 * (maxRoundTripMicros + ESTIMATE_TOLERANCE_MICROS)),
                () -> this + " maxRoundTripMicros=" + maxRoundTripMicros + " has " + evidence);
    }

    /** Only a client that delays its control pongs, and so equals a slower link, can avoid the flag. */
    private void checkEchoWin() {
        simulator.incrementCounter("ruling.echo_winner");
        Check.P6_CUTOFF_ECHO_IS_FLAGGED.require(
                !question.record.ruling.winnerVerified() && (isFlagged() || player.cheat == Cheat.NATIVE_CLIENT),
                () -> this + " won with " + evidence);
    }

    private boolean isFlagged() {
        return question.record.ruling.ranking().stream()
                .anyMatch(entry ->
                        entry.playerId().equals(player.id) && !entry.flags().isEmpty());
    }

    /** Also holds under faults: only a reconnect, or a disturbance that the evidence reports, lifts the limit. */
    private void checkDelayLimit() {
        long delayMicros = arrivedAt - record.promptReadAt - record.acceptedUs;
        Check.P3_EXCESSIVE_DELAY_IS_REFUSED.require(
                evidence.disturbed() || delayMicros <= player.room.history.maxLinkDelayUs + ESTIMATE_TOLERANCE_MICROS,
                () -> this + " was accepted with delayMicros=" + delayMicros + " and " + evidence);
    }

    /** A reported disturbance lifts the delay limit, so the simulation must have seen its cause, also while other faults last. */
    private void checkDisturbanceCause() {
        List<Fault> faults = question.listFaults();
        if (player.room.faults.stream().anyMatch(this::couldDisturbAnswer)
                || arrivedBeforePong
                || player.wasHedgedBetween(question.record.sentAt, record.replyReadAt)
                || PathFaultRecorder.couldAffectPlayer(player, question.record.sentAt, record.replyReadAt)) {
            return;
        }
        Check.P3_DISTURBANCE_HAS_A_CAUSE.require(
                !evidence.disturbed(), () -> this + " has " + evidence + " after only " + faults);
        simulator.incrementCounter(faults.isEmpty() ? "answer.undisturbed" : "answer.undisturbed_despite_fault");
    }

    /** Requires a fault before the verdict, whose effects last until the opening, on a replica or gateway of the room's shard. */
    private boolean couldDisturbAnswer(Fault fault) {
        long sentAt = question.record.sentAt;
        RoomRecorder room = player.room;
        return fault.startedAt() <= record.replyReadAt
                && fault.computeBackoffEnd(room.faults) >= sentAt
                && (fault.nodes().isEmpty()
                        || fault.nodes().stream()
                                .anyMatch(node -> room.cluster
                                                .membersByShard
                                                .get(room.shard)
                                                .contains(node)
                                        || PathFaultRecorder.hadConnection(
                                                room, node, fault.startedAt(), record.replyReadAt)));
    }

    private void checkUndisturbedAnswer() {
        Check.P6_CUTOFF_ECHO_IS_FLAGGED.require(
                firstCutoffAt == Simulator.NEVER
                        || firstCutoffAt - record.promptReadAt
                                >= question.findFastestAcceptedMicros() + MIN_CUTOFF_HOLD_MICROS,
                () -> this + " got a cutoff frame " + (firstCutoffAt - record.promptReadAt) + " us after the prompt");
        Check.P3_EXCESSIVE_DELAY_IS_REFUSED.require(
                !record.hasReceipt()
                        || evidence.disturbed()
                        || record.exactRoundTripUs - record.acceptedUs
                                <= player.room.history.maxLinkDelayUs + ESTIMATE_TOLERANCE_MICROS,
                () -> this + " was accepted with " + evidence);
        if (player.link.kind == PlayerLink.Kind.STEADY_SLOW
                && hadEstablishedConnection()
                && record.honesty == Honesty.HONEST) {
            Check.P6_STEADY_LINK_IS_NOT_FLAGGED.require(!isFlagged(), () -> this + " was flagged with " + evidence);
        }
    }

    /** A new, stalled or cheating connection has too few timely samples for the server to accept a long round trip as usual. */
    private boolean hadEstablishedConnection() {
        long sinceAt = question.record.sentAt - Fault.RECOVERY_MICROS;
        return player.cheat == Cheat.NONE
                && player.link.sumStallMicros(0, sinceAt) == 0
                && player.hadOneConnection(sinceAt, record.replyReadAt == 0 ? simulator.getTime() : record.replyReadAt)
                && player.sockets.stream()
                        .anyMatch(socket -> socket.welcomedAt < sinceAt
                                && socket.closedAt > sinceAt
                                && player.room.faults.stream()
                                        .noneMatch(fault -> fault.overlapsInterval(
                                                socket.welcomedAt, socket.welcomedAt + SAMPLING_MICROS)));
    }
}
