package io.fairbuzz.core.primary;

import static java.util.Objects.requireNonNull;

import io.fairbuzz.core.link.AnswerTiming;
import io.fairbuzz.core.link.GatewayMessage;
import io.fairbuzz.core.link.PrimaryMessage;
import io.fairbuzz.core.log.LogRecord;
import io.fairbuzz.core.log.Participant;
import io.fairbuzz.core.log.Question;
import io.fairbuzz.core.log.Ranking;
import io.fairbuzz.core.log.RankingBuilder;
import io.fairbuzz.core.model.AnswerEvidence;
import io.fairbuzz.core.model.CloseEvidence;
import io.fairbuzz.core.model.JudgedAnswer;
import io.fairbuzz.core.model.PlayerOutcome;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.RefusalReason;
import io.fairbuzz.core.timing.ReactionBounds;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One open question on its primary: judges each answer, announces the cutoff, and closes when nobody is awaited. */
final class Round {
    private static final long CUTOFF_NOTICE_INTERVAL_MICROS = 50_000;

    /** A large room usually closes on a pass or a deadline, so it is ranked in advance after this long without an answer. */
    private static final long EARLY_RANKING_DELAY_MICROS = 50_000;

    /** The only players of a node can feign its isolation together, and would otherwise keep a question open. */
    private static final int MAX_ISOLATION_COUNT = 10;

    private final PrimaryContext context;
    private final PrimaryRoom room;
    private final QuestionAge age;
    private final long lostMicrosAtOpening;

    /** The only state that players may be shown. */
    private final Question committed;

    /** {@link #committed} plus the proposed records. */
    private final Question decided;

    private final Map<String, Integer> isolationCountsByPlayer = new HashMap<>();
    /** The ranking of the answers in {@link #decided}, or null if it has not been started since the last one. */
    private @Nullable RankingBuilder rankingBuilder;

    private int awaitedCount;
    private boolean closed;
    private long maxAllowanceMicros;
    private long lastResponseAt;
    private long lastAnswerAt;
    private long announcedCutoffMicros;
    private long nextCutoffNoticeAt = Long.MIN_VALUE;

    Round(PrimaryContext context, PrimaryRoom room, Question committed, QuestionAge age) {
        this.context = context;
        this.room = room;
        this.age = age;
        this.lostMicrosAtOpening = context.outages.getLostMicros();
        this.committed = committed;
        this.decided = committed.copy();
        this.maxAllowanceMicros = room.settings.minAllowanceMicros();
        this.lastResponseAt = age.openedLatest();
        this.lastAnswerAt = lastResponseAt;
        this.announcedCutoffMicros = committed.getCutoffMicros();
        context.changedRounds.add(this);
    }

    int getNumber() {
        return committed.getNumber();
    }

    long getCutoffMicros() {
        return committed.getCutoffMicros();
    }

    long getOpenedLatest() {
        return age.openedLatest();
    }

    long getLostMicrosAtOpening() {
        return lostMicrosAtOpening;
    }

    /** Returns whether the ruling has been proposed. */
    boolean isClosed() {
        return closed;
    }

    void sendPrompts() {
        room.startFanOut(new FanOut<>(room.players.values(), this::addPromptRecipients, this::createPrompt));
    }

    void resumeConnection(Attachment attachment) {
        Player player = attachment.player;
        Participant participant = committed.findParticipant(player.id);
        if (participant != null && participant.seated()) {
            long now = context.readClock();
            attachment.link.appendMessage(createPrompt(List.of()));
            attachment.link.appendMessage(new PrimaryMessage.Resume(
                    attachment.handle,
                    participant.eligible(),
                    participant.sessionHash() != player.getSessionHash(),
                    age.getMinMicros(now),
                    player.chargedTime.getMicros(this, now),
                    participant.passed(),
                    participant.judged()));
        }
    }

    void receiveAnswer(Attachment attachment, GatewayMessage.SubmitAnswer message) {
        Player player = attachment.player;
        Participant participant = decided.findParticipant(player.id);
        JudgedAnswer bound = participant == null ? null : participant.judged();
        if (bound != null) {
            context.pipeline.runAfterCommit(
                    () -> attachment.sendReply(message.submissionId(), bound.judgeRetry(message.answer())));
            return;
        }
        lastResponseAt = context.readClock();
        JudgedAnswer judged = judgeAnswer(attachment, participant, message, lastResponseAt - message.heldMicros());
        long previousCutoffMicros = decided.getCutoffMicros();
        player.answerIndex = decided.getAnswerCount();
        lastAnswerAt = lastResponseAt;
        rankingBuilder = null;
        if (player.answerIndex == context.environment.getStepPlayerCount()) {
            context.changedRounds.add(this);
        }
        decided.bindAnswer(player.id, judged);
        boolean lowersCutoff = decided.getCutoffMicros() < previousCutoffMicros;
        context.pipeline.proposeDecision(new LogRecord.BindAnswer(room.id, getNumber(), player.id, judged), () -> {
            attachment.sendReply(message.submissionId(), judged.refusal());
            context.environment.observeVerdict(judged.refusal());
            if (lowersCutoff) {
                context.changedRounds.add(this);
            }
        });
        if (lowersCutoff) {
            context.pipeline.expediteCommit();
        }
        recordAllowance(message.timing().allowanceMicros());
        refreshAwaited(player);
    }

    void receivePass(Player player) {
        if (decided.bindPass(player.id)) {
            lastResponseAt = context.readClock();
            context.pipeline.proposeRecord(new LogRecord.BindPass(room.id, getNumber(), player.id));
            refreshAwaited(player);
        }
    }

    /** Call for each new session, and for each player when a primary that knows the question's age takes over. */
    void updatePromptWithheld(Player player) {
        Participant participant = decided.findParticipant(player.id);
        boolean withheld =
                !age.measured() && participant != null && participant.sessionHash() != player.getSessionHash();
        if (decided.setPromptWithheld(player.id, withheld)) {
            context.pipeline.proposeRecord(new LogRecord.MarkPromptWithheld(room.id, getNumber(), player.id, withheld));
        }
    }

    boolean isPromptWithheld(Player player) {
        Participant participant = age.measured() ? null : decided.findParticipant(player.id);
        return participant != null && participant.promptWithheld();
    }

    void recordIsolation(Player player) {
        isolationCountsByPlayer.merge(player.id, 1, Integer::sum);
    }

    void recordAllowance(long allowanceMicros) {
        maxAllowanceMicros = Math.max(maxAllowanceMicros, allowanceMicros);
    }

    /** Nobody is awaited once the round is closed, so each round starts with every {@link Player#awaited} false. */
    void refreshAwaited(Player player) {
        boolean awaited = !closed
                && decided.isUndecided(player.id)
                && player.isWithinDeadline(this)
                && isolationCountsByPlayer.getOrDefault(player.id, 0) <= MAX_ISOLATION_COUNT;
        if (player.awaited != awaited) {
            player.awaited = awaited;
            awaitedCount += awaited ? 1 : -1;
            if (awaitedCount == 0) {
                context.changedRounds.add(this);
            }
        }
    }

    /** Closes the round or announces its cutoff. Returns false if one of these must wait for a later call. */
    boolean processChanges(long now) {
        if (closed) {
            return true;
        }
        // The prompts' fan-out counts the awaited players.
        boolean mayClose =
                awaitedCount == 0 && !room.hasFanOut() && (decided.getUndecidedCount() == 0 || context.isSettled(now));
        boolean large = decided.getAnswerCount() > context.environment.getStepPlayerCount();
        if (rankingBuilder == null && (mayClose || (large && now - lastAnswerAt >= EARLY_RANKING_DELAY_MICROS))) {
            rankingBuilder = new RankingBuilder(room.id, decided);
        }
        if (!continueRanking()) {
            context.busyRooms.add(room);
        } else if (mayClose) {
            proposeRuling(requireNonNull(rankingBuilder).buildRanking(findCloseReason()), now);
            return true;
        }
        if (getCutoffMicros() < announcedCutoffMicros && now >= nextCutoffNoticeAt) {
            nextCutoffNoticeAt = now + CUTOFF_NOTICE_INTERVAL_MICROS;
            announceCutoff();
        }
        return !large && awaitedCount > 0 && getCutoffMicros() == announcedCutoffMicros;
    }

    /** Runs a step of the ranking, if one was started, and returns whether no step remains. */
    boolean continueRanking() {
        return rankingBuilder == null || rankingBuilder.runStep(context.environment.getStepPlayerCount());
    }

    /** {@code arrivedLatest} is on the primary's clock. */
    private JudgedAnswer judgeAnswer(
            Attachment attachment,
            @Nullable Participant participant,
            GatewayMessage.SubmitAnswer message,
            long arrivedLatest) {
        AnswerTiming timing = message.timing().withCredit(attachment.player.getLateCreditMicros(attachment));
        AnswerEvidence evidence = timing.toEvidence(
                age.getMaxMicros(arrivedLatest),
                age.getMinMicros(arrivedLatest),
                wasInterrupted(),
                attachment.player.delayBucket.chargeAnswer(timing.unexplainedMicros()));
        RefusalReason refusal = participant == null
                ? RefusalReason.NOT_ELIGIBLE
                : RefusalReason.findParticipationRefusal(participant.eligible(), participant.passed());
        if (refusal == null) {
            refusal = ReactionBounds.findViolation(
                    message.answer().reactionMicros(), evidence, decided.getSettings(), room.settings);
        }
        return new JudgedAnswer(message.answer(), refusal, evidence);
    }

    private void announceCutoff() {
        announcedCutoffMicros = getCutoffMicros();
        Set<GatewayLink> links = new LinkedHashSet<>();
        for (Player player : room.players.values()) {
            for (Attachment attachment : player.attachments) {
                links.add(attachment.link);
            }
        }
        links.forEach(link -> link.sendMessage(new PrimaryMessage.Cutoff(room.id, getNumber(), announcedCutoffMicros)));
    }

    private void proposeRuling(Ranking ranking, long now) {
        closed = true;
        context.proposedRankings.put(room.id, ranking);
        CloseEvidence evidence = new CloseEvidence(
                findCloseReason(),
                age.getMinMicros(now),
                decided.getCutoffMicros() + maxAllowanceMicros,
                decided.getUndecidedCount(),
                wasInterrupted());
        context.pipeline.proposeDecision(
                new LogRecord.Ruling(
                        room.id,
                        getNumber(),
                        decided.getAnswerCount(),
                        decided.getCutoffMicros(),
                        ranking.getShared().summary().digest(),
                        evidence,
                        Ranking.FORMAT),
                () -> {
                    context.environment.observeRuling(evidence, context.readClock() - lastResponseAt);
                    sendRulings(ranking);
                    room.endRound(new LateAnswers.WinCondition(
                            getNumber(), decided.getSettings(), ranking.getWinnerReactionMicros()));
                });
        context.pipeline.expediteCommit();
    }

    private CloseEvidence.Reason findCloseReason() {
        if (decided.getUndecidedCount() == 0) {
            return CloseEvidence.Reason.ALL_RESPONDED;
        }
        return room.players.values().stream().anyMatch(player -> !player.isAway() && decided.isUndecided(player.id))
                ? CloseEvidence.Reason.DEADLINE
                : CloseEvidence.Reason.PLAYERS_AWAY;
    }

    private void sendRulings(Ranking ranking) {
        room.startFanOut(new FanOut<PrimaryMessage.RulingRecipient>(
                room.players.values(),
                (player, fanOut) -> addRulingRecipients(player, fanOut, ranking),
                recipients -> new PrimaryMessage.Ruling(ranking.getShared(), recipients)));
    }

    private void addPromptRecipients(Player player, FanOut<PrimaryMessage.PromptRecipient> fanOut) {
        player.refreshForNewQuestion();
        // The opening fixed both fields that are read here, so they are committed.
        Participant participant = decided.findParticipant(player.id);
        for (Attachment attachment : player.attachments) {
            if (participant != null && participant.seated() && attachment.welcomed) {
                fanOut.addRecipient(
                        attachment.link,
                        new PrimaryMessage.PromptRecipient(
                                attachment.handle, participant.eligible(), player.attachments.size() > 1));
            }
        }
    }

    private static void addRulingRecipients(
            Player player, FanOut<PrimaryMessage.RulingRecipient> fanOut, Ranking ranking) {
        PlayerOutcome outcome = ranking.findOutcome(player.id, player.answerIndex);
        player.answerIndex = -1;
        for (Attachment attachment : player.attachments) {
            if (outcome != null && attachment.welcomed) {
                fanOut.addRecipient(attachment.link, new PrimaryMessage.RulingRecipient(attachment.handle, outcome));
            }
        }
    }

    private PrimaryMessage createPrompt(List<PrimaryMessage.PromptRecipient> recipients) {
        QuestionSettings settings = committed.getSettings();
        return new PrimaryMessage.Prompt(
                room.id,
                getNumber(),
                settings.promptJson(),
                settings.answerWindowMicros(),
                getCutoffMicros(),
                recipients);
    }

    private boolean wasInterrupted() {
        return age.isInherited() || context.outages.hadOutageSince(age.openedLatest());
    }
}
