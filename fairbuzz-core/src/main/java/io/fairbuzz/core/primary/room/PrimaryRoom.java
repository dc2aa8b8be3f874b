package io.fairbuzz.core.primary.room;

import static java.util.Objects.requireNonNull;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.RosterStore;
import io.fairbuzz.core.host.AwaitedPlayers;
import io.fairbuzz.core.host.MediaProgress;
import io.fairbuzz.core.log.Question;
import io.fairbuzz.core.log.Ranking;
import io.fairbuzz.core.log.Room;
import io.fairbuzz.core.log.Seat;
import io.fairbuzz.core.model.CloseEvidence;
import io.fairbuzz.core.model.DisconnectReason;
import io.fairbuzz.core.primary.age.QuestionAges;
import io.fairbuzz.core.primary.commit.CommitPipeline;
import io.fairbuzz.core.primary.commit.ReplicaEnvironment;
import io.fairbuzz.core.primary.delivery.DeliveryCache;
import io.fairbuzz.core.primary.delivery.FanOut;
import io.fairbuzz.core.primary.delivery.RoomAnnouncements;
import io.fairbuzz.core.primary.delivery.RoomStandings;
import io.fairbuzz.core.primary.delivery.RulingPublisher;
import io.fairbuzz.core.primary.delivery.RulingReplay;
import io.fairbuzz.core.primary.delivery.StandingsPublisher;
import io.fairbuzz.core.primary.roster.Attachment;
import io.fairbuzz.core.primary.roster.JoinAdmission;
import io.fairbuzz.core.primary.roster.Player;
import io.fairbuzz.core.primary.roster.Roster;
import io.fairbuzz.core.round.Round;
import io.fairbuzz.core.stream.GatewayMessage;
import io.fairbuzz.core.stream.PrimaryMessage;
import io.fairbuzz.core.timing.QuestionAge;
import io.fairbuzz.core.timing.ServiceClock;
import io.fairbuzz.core.timing.Timeouts;
import io.fairbuzz.core.timing.TimerQueue;
import io.fairbuzz.core.wait.ConnectionState.CloseCause;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A room with connections, seats or an open question, on its primary. It routes the connections' messages, and does the
 * work that grows with the room in steps, so that other rooms do not wait for a large one.
 */
public final class PrimaryRoom {
    /** A welcome may read a page of results, which costs this many times as much as one player of a fan-out. */
    private static final int WELCOME_COST = 32;

    private record PendingWelcome(Player player, Attachment attachment) {}

    private final Roster roster;
    private final ClosedQuestions closedQuestions;
    private final RulingReplay replay;
    private final RulingPublisher publisher;
    private final RoomStandings standings;
    private final RosterStore storedRoster;
    private final RoomAnnouncements announcements;
    private final TokenExpiries tokenExpiries;
    private final Hedger hedger;
    private final CommitPipeline pipeline;
    private final ReplicaEnvironment environment;
    private final ServiceClock clock;
    private final TimerQueue.Timer stepTimer;

    private final Runnable onIdle;
    /** The connections whose seats are committed, and the standbys that are to be subscribed. */
    private final Queue<PendingWelcome> pendingWelcomes = new ArrayDeque<>();
    /** The questions whose outcome is to be sent once no fan-out is running. */
    private final Set<Integer> judgedQuestions = new LinkedHashSet<>();
    /** Not null exactly while the committed room has an open question. */
    private @Nullable RoundDriver driver;
    /** The last prompt or ruling, until it is sent to everybody. */
    private @Nullable FanOut<?> fanOut;

    /** Null once the roster has every inherited seat. Until then, no question opens or closes by itself. */
    private @Nullable SeatRecovery recovery;

    /** Null unless an earlier primary opened the open question. */
    private @Nullable QuestionAges inheritedAges;

    /** Null unless the open question's age is awaited. The question does not close by itself while an input is held. */
    private @Nullable HeldInputs heldInputs;

    /** {@code onIdle} runs when the room has neither a member nor an open question. */
    PrimaryRoom(
            Roster roster,
            ClosedQuestions closedQuestions,
            RulingReplay replay,
            RulingPublisher publisher,
            StandingsPublisher standingsPublisher,
            Archive archive,
            DeliveryCache cache,
            CommitPipeline pipeline,
            ReplicaEnvironment environment,
            ServiceClock clock,
            TimerQueue timers,
            Runnable onIdle) {
        this.roster = roster;
        this.closedQuestions = closedQuestions;
        this.replay = replay;
        this.publisher = publisher;
        this.standings = new RoomStandings(roster, archive, standingsPublisher);
        this.storedRoster = archive.getRoster();
        this.announcements = new RoomAnnouncements(roster, archive.getRooms(), cache, environment, timers);
        this.tokenExpiries = new TokenExpiries(roster, archive);
        this.hedger = new Hedger(roster, environment, clock, this::queueWelcome);
        this.pipeline = pipeline;
        this.environment = environment;
        this.clock = clock;
        this.stepTimer = timers.createTimer(this::runStep);

        this.onIdle = onIdle;
        roster.setPresenceListener(this::onPresenceChanged);
        roster.setDetachListener(this::onDetached);
    }

    /** Takes over the seats from an earlier primary, after {@link #startRound} for any open question. */
    public void recoverSeats(Room committed, long seatedLatest, long now) {
        SeatRecovery started = new SeatRecovery(committed, seat -> roster.recoverSeat(seat, seatedLatest, now));
        recovery = started;
        // The shard's monitor must know at once whether anybody was present.
        committed.getSeats().stream()
                .filter(seat -> !seat.away())
                .findFirst()
                .ifPresent(seat -> started.recoverSeat(seat.playerId()));
        continueRecovery(environment.getStepPlayerCount());
    }

    void startRound(Question committed, QuestionAge age) {
        driver = new RoundDriver(
                new Round(roster.roomId, roster.settings, committed, age),
                roster,
                hedger,
                pipeline,
                environment,
                clock,
                stepTimer,
                this::endRound);
        roster.wallTimeLimit = driver.wallTimeLimit;
        standings.observeOpening(committed.getSettings());
        replay.findEarlyDisqualifications(committed.getNumber()).forEach(driver.round::recordDisqualification);
    }

    /** Starts an earlier primary's question. Inputs that need its age wait for a precise one, because their effect is final. */
    public void inheritRound(Question committed, QuestionAges ages, long now) {
        QuestionAge age = ages.getAge(roster.roomId, now);
        startRound(committed, age);
        inheritedAges = ages;
        heldInputs = age.isPrecise() ? null : new HeldInputs();
    }

    /** Gives an inherited open question the age that this replica now has. {@code reported} says that no tighter one is expected. */
    public void refreshAge(boolean reported) {
        if (driver != null && inheritedAges != null) {
            QuestionAge age = inheritedAges.getAge(roster.roomId, clock.readClock());
            if (age.openedEarliest() != null || age.measured()) {
                driver.round.setAge(age);
            }
            if (age.isPrecise() || (reported && age.hasBothBounds())) {
                releaseHeldInputs();
            }
        }
    }

    public void releaseHeldInputs() {
        HeldInputs released = heldInputs;
        if (released != null) {
            heldInputs = null;
            released.runHandlers();
            stepTimer.scheduleNoLaterThan(TimerQueue.IMMEDIATELY);
        }
    }

    /**
     * Returns when the open question started: {@code Long.MIN_VALUE} under an earlier primary, {@link Timeouts#NEVER} without
     * one. An overdue question counts as just started, so that it does not keep the shard on a saturated node.
     */
    long getRoundStartTime() {
        if (driver == null) {
            return Timeouts.NEVER;
        }
        long now = clock.readClock();
        if (driver.isOverdue(now)) {
            return now;
        }
        return inheritedAges == null ? driver.getStartedAt() : Long.MIN_VALUE;
    }

    /** Requires that this primary has proposed the ruling of the open question. */
    public Ranking getProposedRanking() {
        return requireNonNull(requireNonNull(driver).getProposedRanking());
    }

    /** Proposes a ruling without a ranking for {@code question}. Returns false unless that question still takes answers. */
    public boolean voidQuestion(int question) {
        RoundDriver collecting = findCollectingRound(question);
        if (collecting != null) {
            releaseHeldInputs();
            collecting.proposeRuling(CloseEvidence.Reason.VOIDED, 0, clock.readClock());
        }
        return collecting != null;
    }

    public void recordDisqualification(int question, String playerId) {
        RoundDriver collecting = findCollectingRound(question);
        if (collecting != null) {
            collecting.round.recordDisqualification(playerId);
        }
    }

    public void sendAnnouncements() {
        announcements.sendChanges();
    }

    /** Proposes a ruling on the accepted answers, if {@code question} still takes answers. */
    public void closeQuestion(int question) {
        continueRecovery(Integer.MAX_VALUE);
        RoundDriver collecting = findCollectingRound(question);
        if (collecting != null) {
            releaseHeldInputs();
            collecting.closeEarly(clock.readClock());
        }
    }

    public AwaitedPlayers listAwaitedPlayers(int question) {
        RoundDriver collecting = findCollectingRound(question);
        return collecting == null ? AwaitedPlayers.NONE : collecting.listAwaitedPlayers();
    }

    public Stream<String> listMemberIds() {
        return roster.listMembers().stream().map(member -> member.id);
    }

    public MediaProgress getMediaProgress() {
        continueRecovery(Integer.MAX_VALUE);
        return announcements.computeMediaProgress();
    }

    /** Sends the withheld ruling of {@code question}, whose release has just been committed. */
    public void releaseRuling(int question) {
        finishFanOut();
        fanOut = publisher.releaseRuling(question, roster.listMembers());
        standings.observePublication(question);
        runStep();
    }

    public void announceOutcome(int question) {
        judgedQuestions.add(question);
        stepTimer.scheduleNoLaterThan(TimerQueue.IMMEDIATELY);
    }

    /** Closes the player's connections with {@code reason} and releases the seat. The player is no longer awaited. */
    public void removePlayer(String playerId, DisconnectReason reason) {
        recoverSeat(playerId);
        roster.findMembers(playerId).forEach(member -> roster.removePlayer(member, reason));
    }

    /** Sends, or starts to send, what the connections are owed before the room's close ends them. */
    public void sendFinalResults() {
        finishFanOut();
        while (!pendingWelcomes.isEmpty()) {
            PendingWelcome welcome = pendingWelcomes.remove();
            sendWelcome(welcome.player(), welcome.attachment());
        }
        sendOutcomes();
        standings.sendDueStandings();
    }

    /** Like {@link #removePlayer}, for one step's worth of players and spectators. Returns whether any remain. */
    public boolean removeSomeMembers(DisconnectReason reason) {
        continueRecovery(Integer.MAX_VALUE);
        // A client takes its outcomes as final if the room's close ends a welcomed connection.
        finishFanOut();
        sendOutcomes();
        roster.listMembers().stream().limit(environment.getStepPlayerCount()).forEach(member -> {
            member.getAttachments().stream()
                    .filter(attachment -> attachment.replayed && !attachment.admitted)
                    .forEach(attachment -> replay.appendLastRuling(member, attachment));
            roster.removePlayer(member, reason);
        });
        return !roster.isEmpty();
    }

    /** Returns the player of the new connection, or null after refusing it. */
    public @Nullable Player joinPlayer(
            Attachment attachment, GatewayMessage.Join join, @Nullable Seat committedSeat, long now) {
        recoverSeat(join.identity().playerId());
        Player seated = join.identity().spectator()
                ? null
                : roster.findPlayer(join.identity().playerId());
        long openedAt = now - Math.max(0, join.connectionAgeMicros());
        DisconnectReason refusal = TokenExpiries.admitsJoin(join, driver == null ? null : driver.round, now)
                        || tokenExpiries.awaitsRuling(join, publisher.findWithheldRuling())
                ? JoinAdmission.findRefusal(attachment, join, seated, committedSeat, openedAt, environment)
                : DisconnectReason.TOKEN_EXPIRED;
        attachment.startsSession = !join.welcomed()
                && (seated == null || seated.sessionHash != join.identity().sessionHash());
        attachment.joinedWithoutSeat = seated == null && !join.identity().spectator();
        if (refusal != null) {
            boolean mayRetry = refusal == DisconnectReason.DRAINING
                    || (refusal == DisconnectReason.TOKEN_EXPIRED
                            && !attachment.startsSession
                            && TokenExpiries.hasJustExpired(join));
            if (mayRetry && seated != null && !seated.away && !attachment.isStandby()) {
                roster.policy.awaitRetry(seated.wait, now);
                roster.refreshPresence(seated, now);
            }
            pipeline.runAfterCommit(() -> attachment.sendDisconnect(refusal));
            deactivateIfIdle();
            return null;
        }
        Player player = roster.seatPlayer(join.identity(), now);
        if (attachment.startsSession || seated == null || openedAt < player.sessionOpenedAt) {
            player.sessionOpenedAt = openedAt;
        }
        if (driver != null && !player.spectator) {
            driver.recordJoin(player, seated == null || !(join.welcomed() || attachment.isStandby()));
        }
        if (!join.welcomed() && !attachment.isStandby()) {
            hedger.recordMainJoin(player);
        }
        roster.attachConnection(player, attachment, now);
        pipeline.runAfterCommit(() -> queueWelcome(player, attachment));
        pipeline.requestPacedCommit();
        return player;
    }

    public void receiveMessage(Player player, Attachment attachment, GatewayMessage message, long now) {
        if (heldInputs != null && holdSubmission(heldInputs, player, attachment, message, now)) {
            return;
        }
        switch (message) {
            case GatewayMessage.SubmitAnswer answer -> {
                RoundDriver collecting = findCollectingRound(answer.question());
                if (collecting != null) {
                    collecting.receiveAnswer(player, attachment, answer, now);
                } else {
                    pipeline.runAfterCommit(() -> closedQuestions.receiveAnswer(player.id, attachment, answer, now));
                }
            }
            case GatewayMessage.SubmitPass pass -> {
                RoundDriver collecting = findCollectingRound(pass.question());
                if (collecting != null) {
                    collecting.receivePass(player, now);
                }
                pipeline.runAfterCommit(() -> attachment.sendReply(pass.submissionId(), null));
            }
            case GatewayMessage.ReportExpiry expiry -> receiveExpiry(player, attachment, expiry, now);
            case GatewayMessage.ReportAway report -> {
                roster.policy.recordAway(attachment, report.away());
                if (report.away()) {
                    roster.policy.recordFrame(player.wait, now - report.silenceMicros());
                }
                roster.refreshPresence(player, now);
            }
            case GatewayMessage.ReportLiveness report -> {
                player.confirmedRuling = Math.max(player.confirmedRuling, report.confirmedRuling());
                roster.policy.recordLiveness(player.wait, attachment, report.liveness(), now);
                roster.refreshPresence(player, now);
            }
            case GatewayMessage.Promote _ -> promoteStandby(player, attachment, now);
            case GatewayMessage.ReportRoundTrip report -> attachment.roundTripMicros = report.roundTripMicros();
            case GatewayMessage.ReportScriptRoundTrip report ->
                attachment.scriptRoundTripMicros = report.roundTripMicros();
            case GatewayMessage.ReportQuestionAge report -> {
                if (inheritedAges != null && findCollectingRound(report.question()) != null) {
                    inheritedAges.addGatewayBounds(roster.roomId, report, now);
                    refreshAge(false);
                }
            }
            case GatewayMessage.ReportFirstPrompt report -> {
                RoundDriver collecting = findCollectingRound(report.question());
                if (collecting != null) {
                    collecting.promptedGateways.recordFirstPrompt(attachment.stream, report.sentEarliest());
                }
            }
            case GatewayMessage.ReportFanOut report -> {
                RoundDriver collecting = findCollectingRound(report.question());
                if (collecting != null) {
                    collecting.recordInheritedFanOut(report.startedEarliest());
                }
            }
            case GatewayMessage.ReportDisplay report -> {
                RoundDriver collecting = findCollectingRound(report.question());
                if (collecting != null && !player.spectator) {
                    collecting.recordDisplay(player, report.ageMicros(), now);
                }
            }
            case GatewayMessage.ReportMediaLoaded report -> attachment.loadedMediaRevision = report.revision();
            case GatewayMessage.ReportTokenExpiry _ -> {
                attachment.tokenExpired = true;
                checkToken(player, attachment);
            }
            case GatewayMessage.ReportPlannedClose end ->
                attachment.closeCause = end.moved() ? CloseCause.MOVE : CloseCause.SESSION_END;
            case GatewayMessage.ReportAmbiguousClose _ -> attachment.closeCause = CloseCause.AMBIGUOUS;
            case GatewayMessage.ReportPageUnload _ -> attachment.closeCause = CloseCause.UNLOAD;
            case GatewayMessage.ReportTimeout _ -> attachment.closeCause = CloseCause.TIMEOUT;
            case GatewayMessage.Detach detach -> roster.detachConnection(player, attachment, detach.leaving(), now);
            case GatewayMessage.Join _, GatewayMessage.JoinStandby _, GatewayMessage.ReportActivity _ ->
                throw new IllegalStateException("the stream already has the handle of " + message);
        }
    }

    private void promoteStandby(Player player, Attachment attachment, long now) {
        roster.policy.promoteConnection(player.wait, attachment);
        attachment.promotedAfterWelcome = attachment.admitted;
        if (attachment.welcomed) {
            announcements.addRecipient(attachment);
        } else if (attachment.admitted) {
            queueWelcome(player, attachment);
        }
        roster.refreshPresence(player, now);
    }

    private void queueWelcome(Player player, Attachment attachment) {
        pendingWelcomes.add(new PendingWelcome(player, attachment));
        stepTimer.scheduleNoLaterThan(TimerQueue.IMMEDIATELY);
    }

    private boolean holdSubmission(
            HeldInputs held, Player player, Attachment attachment, GatewayMessage message, long now) {
        Runnable handler = () -> receiveMessage(player, attachment, message, now);
        if (message instanceof GatewayMessage.SubmitAnswer answer) {
            RoundDriver collecting = findCollectingRound(answer.question());
            return collecting != null
                    && held.holdInput(
                            player.id, collecting.round.needsAge(player.id, answer.answer(), answer.timing()), handler);
        }
        return message instanceof GatewayMessage.SubmitPass && held.holdInput(player.id, false, handler);
    }

    private void receiveExpiry(Player player, Attachment attachment, GatewayMessage.ReportExpiry expiry, long now) {
        RoundDriver collecting = findCollectingRound(expiry.question());
        if (collecting == null) {
            return;
        }
        collecting.round.recordAllowance(expiry.allowanceMicros());
        roster.policy.recordExpiry(attachment, expiry.expired() ? expiry.question() : 0);
        if (expiry.expired()) {
            roster.policy.recordFrame(player.wait, expiry.isSilent() ? now - expiry.silenceMicros() : Timeouts.NEVER);
        }
        roster.refreshPresence(player, now);
    }

    private @Nullable RoundDriver findCollectingRound(int question) {
        return driver != null && driver.number == question && driver.getProposedRanking() == null ? driver : null;
    }

    /** A ruling's fan-out ends before the next opening starts, and the prompts' fan-out before the round can close. */
    private void runStep() {
        int stepCount = environment.getStepPlayerCount();
        for (int count = Math.ceilDiv(stepCount, WELCOME_COST); count > 0 && !pendingWelcomes.isEmpty(); count--) {
            PendingWelcome welcome = pendingWelcomes.remove();
            if (!holdWelcome(welcome)) {
                sendWelcome(welcome.player(), welcome.attachment());
            }
        }
        if (!continueRecovery(stepCount)) {
            return;
        }
        if (fanOut == null) {
            sendDeferredMessages();
        }
        if (fanOut == null && driver != null && !driver.isPrompted() && driver.round.continueOpening(stepCount)) {
            fanOut = driver.createPromptFanOut();
        }
        if (fanOut != null && fanOut.runStep(stepCount)) {
            fanOut = null;
        }
        boolean sending = fanOut != null || (driver != null && !driver.isPrompted());
        if (fanOut == null) {
            sendDeferredMessages();
        }
        if (sending || !pendingWelcomes.isEmpty()) {
            stepTimer.scheduleNoLaterThan(TimerQueue.IMMEDIATELY);
        }
        if (!sending && driver != null && (heldInputs == null || heldInputs.isEmpty())) {
            long now = clock.readClock();
            stepTimer.scheduleNoLaterThan(driver.runStep(now));
        }
    }

    private void recoverSeat(String playerId) {
        if (recovery != null) {
            recovery.recoverSeat(playerId);
        }
    }

    /** Returns whether the roster has every inherited seat. */
    private boolean continueRecovery(int maxSeatCount) {
        if (recovery != null && recovery.runStep(maxSeatCount)) {
            recovery = null;
            deactivateIfIdle();
        } else if (recovery != null) {
            stepTimer.scheduleNoLaterThan(TimerQueue.IMMEDIATELY);
        }
        return recovery == null;
    }

    /** Sends what must not overtake a ruling. Requires that no fan-out is running. */
    private void sendDeferredMessages() {
        sendOutcomes();
        standings.sendDueStandings();
        if ((driver == null || !driver.isPrompted()) && publisher.findWithheldRuling() == 0) {
            tokenExpiries.closeConnections(clock.readClock());
        }
    }

    private void sendOutcomes() {
        if (judgedQuestions.isEmpty()) {
            return;
        }
        int withheld = publisher.findWithheldRuling();
        boolean deferred = judgedQuestions.remove(withheld);
        if (!roster.isEmpty()) {
            for (int question : judgedQuestions) {
                replay.sendOutcome(question, roster);
                standings.observePublication(question);
            }
        }
        judgedQuestions.clear();
        if (deferred) {
            judgedQuestions.add(withheld);
        }
    }

    private void finishFanOut() {
        if (fanOut != null) {
            fanOut.runStep(Integer.MAX_VALUE);
            fanOut = null;
        }
    }

    private void checkToken(Player player, Attachment attachment) {
        if (attachment.tokenExpired && attachment.admitted) {
            tokenExpiries.addConnection(player, attachment);
            stepTimer.scheduleNoLaterThan(TimerQueue.IMMEDIATELY);
        }
    }

    private boolean holdWelcome(PendingWelcome welcome) {
        return heldInputs != null
                && driver != null
                && !welcome.attachment().replayed
                && driver.isTimedFromOpening(welcome.player())
                && heldInputs.holdInput(welcome.player().id, true, () -> pendingWelcomes.add(welcome));
    }

    /** Sends the welcome, the last ruling and the open question, all in one batch. An idle standby gets only the welcome. */
    private void sendWelcome(Player player, Attachment attachment) {
        if (attachment.detached || attachment.welcomed) {
            return;
        }
        if (fanOut != null) {
            // The older connections get the message first, as in a fan-out without steps, and this one gets it once.
            fanOut.sendNow(player);
        }
        attachment.stream.flushIfFull();
        boolean isNew = !attachment.admitted;
        if (isNew) {
            attachment.admitted = true;
            attachment.stream.appendMessage(new PrimaryMessage.Welcome(
                    attachment.handle, roster.settings, storedRoster.readEvictionCount(roster.roomId)));
            checkToken(player, attachment);
        }
        if (attachment.isStandby() && !player.wait.isHedging()) {
            return;
        }
        attachment.welcomed = true;
        if (attachment.joinedAsStandby) {
            attachment.confirmedRuling = player.confirmedRuling;
        }
        publisher.recordWelcome(attachment);
        replay.appendLastRuling(player, attachment);
        standings.observeWelcome(player);
        announcements.addRecipient(attachment);
        if (driver != null) {
            driver.resumeConnection(player, attachment);
        }
        if (isNew && attachment.isStandby()) {
            hedger.sendDueProbes(player, true);
        }
    }

    /** Only a voided question can end during a fan-out or a recovery. */
    private void endRound(Ranking ranking) {
        continueRecovery(Integer.MAX_VALUE);
        finishFanOut();
        int question = ranking.getShared().summary().question();
        if (replay.wasJudgedWhileOpen(question)) {
            judgedQuestions.add(question);
        }
        closedQuestions.recordRuling(requireNonNull(driver).round);
        driver = null;
        roster.wallTimeLimit = null;
        roster.windowEndsAt = Long.MIN_VALUE;
        inheritedAges = null;
        releaseHeldInputs();
        fanOut = publisher.publishRuling(ranking, roster.listMembers());
        if (fanOut != null) {
            standings.observePublication(question);
        }
        runStep();
        deactivateIfIdle();
    }

    private void onDetached(Player player, Attachment attachment) {
        if (driver != null) {
            driver.promptedConnections.recordClose(player, attachment);
        }
    }

    private void onPresenceChanged(Player player) {
        hedger.sendDueProbes(player, false);
        if (driver != null) {
            driver.refreshAwaited(player);
        }
        deactivateIfIdle();
    }

    private void deactivateIfIdle() {
        if (driver == null && recovery == null && roster.isEmpty()) {
            onIdle.run();
        }
    }
}
