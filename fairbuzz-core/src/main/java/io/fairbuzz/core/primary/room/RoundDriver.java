package io.fairbuzz.core.primary.room;

import io.fairbuzz.core.codec.NodeProtocol;
import io.fairbuzz.core.host.AwaitedPlayers;
import io.fairbuzz.core.log.LogRecord;
import io.fairbuzz.core.log.Participant;
import io.fairbuzz.core.log.Question;
import io.fairbuzz.core.log.Ranking;
import io.fairbuzz.core.model.CloseEvidence;
import io.fairbuzz.core.model.Disturbance;
import io.fairbuzz.core.model.EarlierSessions;
import io.fairbuzz.core.model.JudgedAnswer;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.RefusalReason;
import io.fairbuzz.core.primary.age.WallTimeLimit;
import io.fairbuzz.core.primary.commit.CommitPipeline;
import io.fairbuzz.core.primary.commit.ReplicaEnvironment;
import io.fairbuzz.core.primary.delivery.FanOut;
import io.fairbuzz.core.primary.roster.Attachment;
import io.fairbuzz.core.primary.roster.GatewayStream;
import io.fairbuzz.core.primary.roster.Player;
import io.fairbuzz.core.primary.roster.Roster;
import io.fairbuzz.core.round.Round;
import io.fairbuzz.core.stream.GatewayMessage;
import io.fairbuzz.core.stream.PrimaryMessage;
import io.fairbuzz.core.timing.AnswerContext;
import io.fairbuzz.core.timing.QuestionAge;
import io.fairbuzz.core.timing.ServiceClock;
import io.fairbuzz.core.timing.Timeouts;
import io.fairbuzz.core.timing.TimerQueue;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Connects a {@link Round} to the log and to the room's connections, and closes it when nobody is awaited. */
final class RoundDriver {
    private static final long CUTOFF_NOTICE_INTERVAL_MICROS = 50_000;
    /** A large room usually closes on a pass or a deadline, so it is ranked in advance after this long without an answer. */
    private static final long EARLY_RANKING_DELAY_MICROS = 50_000;

    /** A round that outlasts its answer window by this much may be stuck on a saturated node. */
    private static final long OVERDUE_MICROS = 15_000_000;

    /** Replies to a committed answer. The C1 compiler calls the JVM to allocate a capturing lambda, but not for a class. */
    private final class Verdict implements Runnable {
        private final Attachment attachment;
        private final int submissionId;
        private final @Nullable RefusalReason refusal;
        private final boolean lowersCutoff;

        Verdict(Attachment attachment, int submissionId, @Nullable RefusalReason refusal, boolean lowersCutoff) {
            this.attachment = attachment;
            this.submissionId = submissionId;
            this.refusal = refusal;
            this.lowersCutoff = lowersCutoff;
        }

        @Override
        public void run() {
            attachment.sendReply(submissionId, refusal);
            environment.observeVerdict(refusal);
            if (lowersCutoff) {
                requestStep();
            }
        }
    }

    final Round round;
    final int number;
    final WallTimeLimit wallTimeLimit;
    final PromptedConnections promptedConnections;
    final PromptedGateways promptedGateways;

    private final Roster roster;
    private final Hedger hedger;
    private final CommitPipeline pipeline;
    private final ReplicaEnvironment environment;
    private final ServiceClock clock;
    private final TimerQueue.Timer stepTimer;
    private final Consumer<Ranking> onRuled;
    private final RoundWait wait;
    private final FirstPrompts firstPrompts;
    private final long startedAt;

    private @Nullable Ranking proposedRanking;
    private boolean prompted;

    private long lastResponseAt;
    private long lastAnswerAt;
    private long announcedCutoffMicros;
    private long nextCutoffNoticeAt = Long.MIN_VALUE;

    /** {@code stepTimer} leads to a call of {@link #runStep}. {@code onRuled} runs once the ruling is committed. */
    RoundDriver(
            Round round,
            Roster roster,
            Hedger hedger,
            CommitPipeline pipeline,
            ReplicaEnvironment environment,
            ServiceClock clock,
            TimerQueue.Timer stepTimer,
            Consumer<Ranking> onRuled) {
        this.round = round;
        this.number = round.getCommitted().getNumber();
        this.roster = roster;
        this.hedger = hedger;
        this.pipeline = pipeline;
        this.environment = environment;
        this.clock = clock;
        this.stepTimer = stepTimer;
        this.onRuled = onRuled;
        this.wait = new RoundWait(round, roster, pipeline, environment, clock, this::requestStep);
        this.wallTimeLimit = new WallTimeLimit(
                roster.roomId, roster.settings, round.getCommitted(), round.getAge(), pipeline, clock);
        this.firstPrompts = new FirstPrompts(roster.roomId, round.getDecided(), round.getAge(), pipeline);
        this.promptedConnections = new PromptedConnections(number);
        this.promptedGateways = new PromptedGateways(round.getAge().inherited());
        this.prompted = round.getAge().inherited();
        this.startedAt = clock.readClock();
        this.lastResponseAt = round.getAge().openedLatest();
        this.lastAnswerAt = lastResponseAt;
        this.announcedCutoffMicros = round.getCommitted().getCollectionLimitMicros();
        requestStep();
    }

    long getStartedAt() {
        return startedAt;
    }

    boolean isOverdue(long now) {
        return now - startedAt > round.getCommitted().getSettings().answerWindowMicros() + OVERDUE_MICROS;
    }

    /** Returns null until the round is closed. */
    @Nullable
    Ranking getProposedRanking() {
        return proposedRanking;
    }

    /** Returns whether the fan-out of the prompts, which also counts the awaited players, has started. */
    boolean isPrompted() {
        return prompted;
    }

    FanOut<?> createPromptFanOut() {
        prompted = true;
        // No prompt precedes this time, however long the commit took.
        long now = clock.readClock();
        round.setAge(QuestionAge.createProposed(now, now));
        firstPrompts.recordFanOut(now);
        wait.updateWindowEnd();
        return new FanOut<>(number, roster.listMembers(), this::addPromptRecipients, this::createPrompt);
    }

    /** Call for each join of a player. {@code rejoined} is false if a gateway replays a connection that stayed open. */
    void recordJoin(Player player, boolean rejoined) {
        if (prompted && proposedRanking == null) {
            if (rejoined) {
                recordRejoin(player);
            }
            firstPrompts.recordJoin(player, clock.readClock());
        }
    }

    /** A join's welcome awaits the commit of this record, so a later primary knows of every prompt that follows it. */
    private void recordRejoin(Player player) {
        if (round.recordRejoin(player.id) && environment.getProtocolVersion() >= NodeProtocol.VERSION_6) {
            pipeline.proposeRecord(new LogRecord.MarkRejoin(roster.roomId, number, player.id));
        }
    }

    /** Returns whether the prompt for the player's session must state the question's age. */
    boolean isTimedFromOpening(Player player) {
        Participant participant = player.spectator ? null : round.getCommitted().findParticipant(player.id);
        return participant != null
                && round.getDecided().isUndecided(player.id)
                && firstPrompts.followsPromptedSession(player, participant);
    }

    /** A deposed primary's fan-out can follow this primary's own prompts. */
    void recordInheritedFanOut(long startedEarliest) {
        round.getAge().promptDelays().recordFirstPromptTime(Math.min(startedEarliest, startedAt));
    }

    void recordDisplay(Player player, long ageMicros, long now) {
        firstPrompts.recordDisplay(player, ageMicros, now);
    }

    /** Sends the open question to a connection that has just been welcomed. */
    void resumeConnection(Player player, Attachment attachment) {
        Participant participant =
                prompted && !player.spectator ? round.getCommitted().findParticipant(player.id) : null;
        if (!prompted || !(player.spectator || (participant != null && participant.seated()))) {
            return;
        }
        if (participant != null) {
            promptedConnections.recordPrompt(player, attachment);
            if (attachment.joinedAsStandby
                    && player.getAttachments().stream()
                            .anyMatch(other -> other != attachment && other.stream == attachment.stream)) {
                // One gateway has one stamp, and may still be holding the other connection's prompt.
                recordRejoin(player);
            }
        }
        long now = clock.readClock();
        // After a restart this counts from the takeover. The answer then has no upper bound, and is flagged.
        long ageMicros = Math.max(0, now - round.getAge().openedLatest());
        attachment.stream.appendMessage(createPrompt(attachment.stream, List.of()));
        attachment.stream.appendMessage(
                participant == null
                        ? new PrimaryMessage.Resume(
                                attachment.handle, false, true, ageMicros, EarlierSessions.UNKNOWN, false, null)
                        : new PrimaryMessage.Resume(
                                attachment.handle,
                                participant.eligible(),
                                firstPrompts.recordPrompt(player, participant, now),
                                ageMicros,
                                firstPrompts.describeEarlierSessions(
                                        player, participant, roster.findCommittedSeat(player.id), round.getAge(), now),
                                participant.passed(),
                                participant.judged()));
    }

    void receiveAnswer(Player player, Attachment attachment, GatewayMessage.SubmitAnswer message, long now) {
        Question decided = round.getDecided();
        Participant participant = decided.findParticipant(player.id);
        JudgedAnswer bound = participant == null ? null : participant.judged();
        if (bound != null) {
            pipeline.runAfterCommit(
                    () -> attachment.sendReply(message.submissionId(), bound.judgeRetry(message.answer())));
            return;
        }
        lastResponseAt = now;
        lastAnswerAt = now;
        long previousLimitMicros = decided.getCollectionLimitMicros();
        player.answerIndex = decided.getAnswerCount();
        JudgedAnswer judged = round.bindAnswer(
                player.id,
                message.answer(),
                message.timing(),
                new AnswerContext(
                        now,
                        message.heldMicros(),
                        Math.max(
                                firstPrompts.getFirstPromptTime(player),
                                round.getAge().findFirstPromptTime(player.id)),
                        // A connection that stayed open has a resumed prompt only if its gateway had lost the stream.
                        getDisturbanceMask()
                                | Disturbance.STREAM_LOST.toMask(attachment.replayed
                                        && !attachment.isStandby()
                                        && !attachment.promotedAfterWelcome
                                        && message.timing().resumed()),
                        promptedGateways.getExclusiveMicros(attachment.stream),
                        promptedConnections.findOtherRoundTripMicros(player, attachment),
                        round.getAge().promptDelays().excludesRejoin(player.id),
                        environment.getZoneRoundTripMicros()),
                environment.getProtocolVersion());
        boolean lowersCutoff = decided.getCollectionLimitMicros() < previousLimitMicros;
        pipeline.proposeDecision(
                new LogRecord.BindAnswer(roster.roomId, number, player.id, judged),
                new Verdict(attachment, message.submissionId(), judged.refusal(), lowersCutoff));
        if (lowersCutoff) {
            pipeline.expediteCommit();
        }
        if (isLarge()) {
            stepTimer.scheduleNoLaterThan(now + EARLY_RANKING_DELAY_MICROS);
        }
        refreshAwaited(player);
    }

    void receivePass(Player player, long now) {
        if (round.bindPass(player.id)) {
            lastResponseAt = now;
            pipeline.proposeRecord(new LogRecord.BindPass(roster.roomId, number, player.id));
            refreshAwaited(player);
        }
    }

    void refreshAwaited(Player player) {
        if (prompted && !player.spectator) {
            wait.refreshPlayer(player);
        }
    }

    /** Ranks, closes or announces the cutoff. Requires that the prompts are sent. Returns the time of the next step. */
    long runStep(long now) {
        if (proposedRanking != null) {
            return Timeouts.NEVER;
        }
        long nextStepAt = Timeouts.NEVER;
        long limitCheckAt = wait.checkLimits(now);
        boolean closing = !wait.isAnybodyAwaited() || wallTimeLimit.isReached();
        if (closing || (isLarge() && now - lastAnswerAt >= EARLY_RANKING_DELAY_MICROS)) {
            if (!round.continueRanking(environment.getStepPlayerCount())) {
                nextStepAt = TimerQueue.IMMEDIATELY;
            } else if (closing) {
                proposeRuling(wait.findCloseReason(), wait.countMissingPlayers(), now);
                return Timeouts.NEVER;
            }
        } else if (isLarge()) {
            nextStepAt = lastAnswerAt + EARLY_RANKING_DELAY_MICROS;
        }
        limitCheckAt = Math.min(limitCheckAt, now + wallTimeLimit.proposeDueMark());
        return Math.min(Math.min(nextStepAt, limitCheckAt), announceCutoff(now));
    }

    AwaitedPlayers listAwaitedPlayers() {
        return wait.listAwaitedPlayers(clock.readClock());
    }

    /** Ranks the accepted answers without awaiting any player. Requires that the round is not closed, and protocol version 5. */
    void closeEarly(long now) {
        // The fan-out of the prompts, which counts the awaited players, may be unfinished.
        int missingCount = wait.countAbsentPlayers()
                + (int) roster.listMembers().stream()
                        .filter(this::isPresentAndUndecided)
                        .count();
        proposeRuling(
                round.getDecided().getUndecidedCount() == 0
                        ? CloseEvidence.Reason.ALL_RESPONDED
                        : CloseEvidence.Reason.CLOSED_BY_HOST,
                missingCount,
                now);
    }

    /** Requires that the round is not closed. {@code missingCount} is the number of players whom the ruling stops awaiting. */
    void proposeRuling(CloseEvidence.Reason reason, int missingCount, long now) {
        Ranking ranking = round.buildRanking(reason);
        proposedRanking = ranking;
        LogRecord.Ruling ruling =
                round.createRuling(ranking, missingCount, now, getDisturbanceMask(), environment.getProtocolVersion());
        pipeline.proposeDecision(ruling, () -> publishRuling(ranking, ruling.evidence()));
        pipeline.requestPacedCommit();
    }

    private void publishRuling(Ranking ranking, CloseEvidence evidence) {
        environment.observeRuling(evidence, clock.readClock() - lastResponseAt);
        onRuled.accept(ranking);
    }

    private void requestStep() {
        stepTimer.scheduleNoLaterThan(TimerQueue.IMMEDIATELY);
    }

    private boolean isPresentAndUndecided(Player player) {
        return !player.spectator
                && !player.removed
                && !player.away
                && round.getDecided().isUndecided(player.id);
    }

    private boolean isLarge() {
        return round.getDecided().getAnswerCount() > environment.getStepPlayerCount();
    }

    /** A takeover stops the evidence clock too, so it hides the shard's other disturbances. */
    private int getDisturbanceMask() {
        Disturbance cause = round.getAge().inherited() ? Disturbance.PRIMARY_CHANGED : Disturbance.SHARD_DISTURBED;
        return cause.toMask(
                roster.monitor.evidenceClock.hasStoppedSince(round.getAge().openedLatest()));
    }

    /** Returns the time at which a notice that is still owed may be sent. */
    private long announceCutoff(long now) {
        long cutoffMicros = round.getCommitted().getCollectionLimitMicros();

        if (cutoffMicros < announcedCutoffMicros && now >= nextCutoffNoticeAt) {
            announcedCutoffMicros = cutoffMicros;
            nextCutoffNoticeAt = now + CUTOFF_NOTICE_INTERVAL_MICROS;
            long holdMicros = round.getCommitted().getCutoffHoldMicros();
            PrimaryMessage notice = new PrimaryMessage.Cutoff(roster.roomId, number, cutoffMicros, holdMicros);
            roster.getStreams().forEach(stream -> stream.sendMessage(notice));
        }
        return cutoffMicros < announcedCutoffMicros ? nextCutoffNoticeAt : Timeouts.NEVER;
    }

    private void addPromptRecipients(Player player, FanOut<PrimaryMessage.PromptRecipient> fanOut) {
        hedger.recordOpening(player);
        refreshAwaited(player);
        // The opening fixed both fields that are read here, so they are committed.
        Participant participant = player.spectator ? null : round.getDecided().findParticipant(player.id);
        boolean eligible = participant != null && participant.eligible();
        boolean welcomed = false;
        for (Attachment attachment : player.getAttachments()) {
            welcomed |= attachment.welcomed;
            if (attachment.welcomed && (player.spectator || (participant != null && participant.seated()))) {
                fanOut.addRecipient(
                        attachment.stream,
                        new PrimaryMessage.PromptRecipient(
                                attachment.handle, eligible, hasOtherRecipient(player, attachment)));
                if (eligible) {
                    promptedConnections.recordPrompt(player, attachment);
                }
            }
        }
        if (eligible && !welcomed && proposedRanking == null) {
            firstPrompts.recordMissedPrompt(player);
        }
    }

    /** An idle standby does not count, because it gets the prompt only after the main connection, and with another stamp. */
    private static boolean hasOtherRecipient(Player player, Attachment attachment) {
        for (Attachment other : player.getAttachments()) {
            if (other != attachment && (other.welcomed || !other.isStandby())) {
                return true;
            }
        }
        return false;
    }

    private PrimaryMessage createPrompt(GatewayStream stream, List<PrimaryMessage.PromptRecipient> recipients) {
        QuestionSettings settings = round.getCommitted().getSettings();
        return new PrimaryMessage.Prompt(
                roster.roomId,
                number,
                settings.promptJson(),
                settings.answerWindowMicros(),
                round.getCommitted().getCollectionLimitMicros(),
                recipients,
                round.getCommitted().getCutoffHoldMicros(),
                stream.getMinGatewayReading(promptedGateways.recordPrompt(stream, clock.readClock())));
    }
}
