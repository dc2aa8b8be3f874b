package io.fairbuzz.loadtest.generator;

import io.fairbuzz.client.player.Connection;
import io.fairbuzz.client.player.Connector;
import io.fairbuzz.client.player.PlayerListener;
import io.fairbuzz.client.player.PlayerSession;
import io.fairbuzz.client.player.Scheduler;
import io.fairbuzz.client.player.StandbyMode;
import io.fairbuzz.loadtest.check.ServiceFaults;
import io.fairbuzz.loadtest.faults.Fault;
import io.fairbuzz.loadtest.faults.ProxyFault;
import io.fairbuzz.loadtest.history.Interruption;
import io.fairbuzz.loadtest.history.PlayerRecord;
import io.fairbuzz.loadtest.history.RoundRecord;
import io.fairbuzz.loadtest.link.DelayedConnection;
import io.fairbuzz.loadtest.link.DelayedConnector;
import io.fairbuzz.loadtest.link.PlayerLink;
import io.fairbuzz.loadtest.workload.Departure;
import io.fairbuzz.loadtest.workload.Draws;
import io.fairbuzz.loadtest.workload.PlayerPlan;
import io.fairbuzz.loadtest.workload.Workload;
import io.fairbuzz.protocol.host.PlayerGrant;
import io.fairbuzz.protocol.player.ClientMessage;
import io.fairbuzz.protocol.player.CloseCodes;
import io.fairbuzz.protocol.player.ServerMessage;
import java.util.HexFormat;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The behavior of one player. Only its {@link PlayerLoop} calls it, except where a method says otherwise. */
final class SimulatedPlayer implements PlayerListener, Connector {
    static final long LAST_DUPLICATE_MICROS = 1_500_000;
    private static final long FIRST_DUPLICATE_MICROS = 50_000;
    private static final long OVER_REPORT_MICROS = 150_000;

    /** With this one-way delay, a handshake still counts as slow for {@link StandbyMode#SLOW_LINKS}. */
    private static final long MAX_INITIAL_JOIN_DELAY_MICROS = 110_000;

    private final PlayerPlan plan;
    private final Draws draws;
    private final Draws.Traits traits;
    private final PlayerLoop loop;
    private final Progress progress;
    private final PlayerRecord record = new PlayerRecord();
    private final PlayerRecorder recorder;
    private final PlayerLink link;
    private final PlayerNetwork network;
    private final PlayerDepartures departures;
    private final Scheduler ownClock;
    private final PlayerGrant grant;
    private final StandbyMode standbyMode;
    private PlayerSession session;
    private int reloadCount;
    private volatile @Nullable String endpoint;
    private boolean welcomed;
    private boolean expectsStandby;
    private boolean joinCancelled;

    SimulatedPlayer(
            PlayerPlan plan,
            PlayerGrant grant,
            Draws draws,
            PlayerLoop loop,
            RoomHost room,
            Progress progress,
            StandbyMode standbyMode) {
        this.grant = grant;
        this.standbyMode = standbyMode;
        this.plan = plan;
        this.draws = draws;
        this.traits = draws.drawTraits(plan.key());
        this.loop = loop;
        this.progress = progress;
        this.link = new PlayerLink(draws, plan.key());
        this.recorder = new PlayerRecorder(record, loop, round -> {
            room.handleRulingRead(round);
            progress.rulingCount().increment();
        });
        this.network =
                new PlayerNetwork(new DelayedConnector(loop.getPoller(), loop, this::drawOneWayMicros, recorder));
        this.departures = new PlayerDepartures(this, network, recorder, loop);
        this.ownClock = new DriftingClock(loop, RunClock.getTimeMicros(), traits.clockRate(), recorder::postponeHedge);
        this.session = createSession();
        record.playerId = plan.playerId();
        record.playerKey = plan.key();
        record.link = link.getLinkClass().name();
        record.jitterUs = link.getLinkClass().jitterMicros();
        record.honesty = traits.honesty();
        record.initial = plan.joinMicros() == PlayerPlan.INITIAL;
    }

    PlayerRecord getRecord() {
        return record;
    }

    /** Returns the endpoint in use, for players of room 0. Any thread may call it. */
    @Nullable
    String getEndpoint() {
        return endpoint;
    }

    void joinRoom() {
        if (!joinCancelled && record.leftAt == 0) {
            record.joinStartedAt = loop.getTimeMicros();
            session.start();
        }
    }

    /** Cancels a join by churn that has not started. */
    void cancelJoin() {
        joinCancelled = plan.generation() > 0 && record.joinStartedAt == 0;
    }

    /** Schedules the events whose times count from the start of round 1. */
    void scheduleEvents() {
        long startAt = loop.getStartAt();
        if (!record.initial) {
            loop.scheduleAt(startAt + plan.joinMicros(), this::joinRoom);
        }
        if (plan.leaveMicros() != PlayerPlan.NEVER) {
            scheduleIfActive(startAt + plan.leaveMicros(), () -> {
                recorder.recordLeave();
                session.leaveRoom();
            });
        }
        if (traits.stopReadingRound() != 0) {
            // A player who joins after the drawn round stops at the start of the next one.
            for (int round = traits.stopReadingRound();
                    round <= draws.workload().roundCount();
                    round++) {
                scheduleIfActive(startAt + draws.workload().getRoundStartMicros(round), this::goSilent);
            }
        }
        long runEndAt = startAt + draws.workload().getLastWindowEndMicros();
        for (Departure departure : draws.drawDepartures(plan.key())) {
            scheduleIfActive(startAt + departure.startMicros(), () -> departures.applyDeparture(departure, runEndAt));
        }
        for (Workload.LinkEvent event : link.getEvents()) {
            if (event.disconnect()) {
                scheduleIfActive(startAt + event.startMicros(), () -> {
                    network.silenceConnections();
                    injectReconnection(Interruption.Cause.SILENT_LOSS);
                });
            } else if (event.reset()) {
                scheduleIfActive(startAt + event.startMicros(), () -> injectReconnection(Interruption.Cause.CLOSE));
            }
        }
    }

    void applyProxyFault(ProxyFault proxyFault, Predicate<String> isBehindProxy, long endAt) {
        Fault fault = proxyFault.fault();
        boolean stalls = fault.action() != Fault.Action.RESET_CLIENTS;
        SplittableRandom random = draws.createRandom(Draws.Purpose.PROXY_FAULT, plan.key(), proxyFault.index());
        double share = fault.share();
        if (fault.action() == Fault.Action.STALL_PLAYERS) {
            share = random.nextDouble() < share ? 1 : 0;
        }
        if (stalls && share == 1) {
            network.stallNewConnections(isBehindProxy, endAt);
        }
        for (DelayedConnection connection : network.getConnections()) {
            if (random.nextDouble() < share && isBehindProxy.test(connection.getEndpoint())) {
                long nowMicros = loop.getTimeMicros();
                if (!stalls && !ServiceFaults.includesReset(fault.share())) {
                    record.recordProxyReset(nowMicros, connection.getPeakSetupRttMicros() - record.jitterUs);
                }
                if (stalls) {
                    connection.stallUntil(endAt);
                } else {
                    connection.reset();
                }
            }
        }
    }

    boolean hasJoinedIfInitial() {
        return welcomed || !record.initial || recorder.isSeatRefused();
    }

    /** A second dial shows that a node has refused the standby. */
    boolean isAwaitingStandby() {
        return expectsStandby && record.standbyDialCount <= 1 && network.countJoinedConnections() < 2;
    }

    /** Returns whether the player expects no further welcome, reply or ruling. */
    boolean isSettled() {
        if (!isActive() || recorder.isSeatRefused()) {
            return true;
        }
        int lastRound = draws.workload().roundCount();
        RoundRecord last = record.findRound(lastRound);
        boolean expectsRuling =
                record.wasWelcomedBefore(loop.getStartAt() + draws.drawQuestionMicros(plan.roomIndex(), lastRound))
                        || (last != null && last.hasReceipt());
        return welcomed
                && (!expectsRuling || (last != null && last.rulingDeliveredAt != 0))
                && record.rounds.stream()
                        .noneMatch(round -> round.answered && round.reply == null && !round.replyAbandoned);
    }

    /** Ends the run for this player: gives up the seat without delay, and records nothing more. */
    void closeSockets() {
        joinCancelled = true;
        session.halt();
        network.getConnections().forEach(connection -> connection.closeSocket(CloseCodes.NORMAL));
    }

    @Override
    public void onWelcome(PlayerSession source, ServerMessage.Welcome welcome) {
        publishEndpoint();
        departures.handleWelcome();
        if (!welcomed) {
            welcomed = true;
            expectsStandby = standbyMode == StandbyMode.ALWAYS
                    && !welcome.standbyEndpoints().isEmpty();
            progress.joinCount().increment();
            loop.joinNextPlayer();
        }
    }

    @Override
    public void onPrompt(PlayerSession source, ServerMessage.Prompt prompt) {
        Draws.RoundDraw draw = draws.drawRound(plan.key(), prompt.question());
        RoundRecord round = record.getOrCreateRound(prompt.question());
        if (round.answered) {
            round.replyAbandoned &= !source.submitAnswer(round.round, round.reportedUs, round.choice);
            return;
        }
        round.newSession |= reloadCount > 0 && round.displayedAt != 0;
        round.displayedAt = loop.getTimeMicros();
        round.elapsedUs = prompt.elapsedMicros();
        round.promptIneligible = !prompt.eligible();
        round.trueReactionUs = draw.reactionMicros() + prompt.elapsedMicros();
        if (draw.vanish()) {
            goSilent();
        } else if (!draw.noAnswer() && round.trueReactionUs <= prompt.answerWindowMillis() * 1000L) {
            // The answer is sent even if the ruling comes first, so that an early close shows as a refusal.
            ownClock.scheduleAfter(draw.reactionMicros(), () -> submitAnswer(source, round, draw));
        }
    }

    @Override
    public void onPass(int question) {
        RoundRecord round = record.getOrCreateRound(question);
        if (round.inputAt == 0) {
            round.inputAt = loop.getTimeMicros();
        }
    }

    @Override
    public void onRuling(ServerMessage.Ruling ruling) {
        RoundRecord round = record.getOrCreateRound(ruling.question());
        if (round.rulingDeliveredAt == 0) {
            round.rulingDeliveredAt = loop.getTimeMicros();
        }
        publishEndpoint();
    }

    @Override
    public void onSessionEnd(int closeCode) {
        record.protocolErrors.add("close code " + closeCode);
        recorder.recordLeave();
    }

    private void submitAnswer(PlayerSession source, RoundRecord round, Draws.RoundDraw draw) {
        long reportedMicros = draws.workload().reaction().quantizeMicros(distortReaction(round.trueReactionUs));
        if (departures.isLocked() || !source.submitAnswer(round.round, reportedMicros, draw.choice())) {
            return;
        }
        round.answered = true;
        round.inputAt = loop.getTimeMicros();
        round.reportedUs = reportedMicros;
        round.choice = draw.choice();
        progress.answerCount().increment();
        if (draw.duplicate()) {
            ownClock.scheduleAfter(FIRST_DUPLICATE_MICROS, () -> source.resendSubmission(round.round));
            ownClock.scheduleAfter(LAST_DUPLICATE_MICROS, () -> source.resendSubmission(round.round));
        }
        if (draw.reconnect()) {
            injectReconnection(Interruption.Cause.CLOSE);
        }
    }

    private long distortReaction(long reactionMicros) {
        return switch (traits.honesty()) {
            case HONEST -> reactionMicros;
            case UNDER_REPORT, INFLATE_RTT -> reactionMicros / 2;
            case OVER_REPORT ->
                reactionMicros + getRttMicros() + link.getLinkClass().jitterMicros() + OVER_REPORT_MICROS;
        };
    }

    /** The initial joins precede the measurement, so a stalled link must not postpone round 1. */
    private long drawOneWayMicros(long time) {
        long delayMicros = link.drawOneWayMicros(time - loop.getStartAt());
        return (record.initial && record.welcomeReadAt == 0)
                ? Math.min(delayMicros, MAX_INITIAL_JOIN_DELAY_MICROS)
                : delayMicros;
    }

    @Override
    public Connection openConnection(String url, Connection.Listener listener) {
        if (departures.isLocked()) {
            // A locked page runs no script. This dial is held until the unlock, which replaces it.
            return dialEndpoint(url, listener);
        }
        if (session.isConnected()) {
            // A move is no interruption.
            record.connectionCount++;
        } else {
            recorder.recordConnectionAttempt();
        }
        departures.handleDial();
        return dialEndpoint(url, listener);
    }

    @Override
    public Connection openStandbyConnection(String url, Connection.Listener listener) {
        record.standbyDialCount++;
        return dialEndpoint(url, listener);
    }

    private Connection dialEndpoint(String url, Connection.Listener listener) {
        return network.openConnection(
                url, reloadCount == 0 ? listener : new ReloadedPage(listener, record, loop, traits.clockRate()));
    }

    long getRttMicros() {
        return link.getRttMicros(loop.getTimeMicros() - loop.getStartAt());
    }

    void injectReconnection(Interruption.Cause cause) {
        recorder.recordInjectedDisconnect(cause);
        session.reconnect();
    }

    /** Ends the player's part in the run, and leaves the connections as they are. */
    void endPlay() {
        recorder.recordLeave();
        session.halt();
    }

    void goSilent() {
        endPlay();
        network.silenceConnections();
    }

    /** Ends the session before a reload. The next one resends an answer only if its question is still open. */
    void unloadSession() {
        session.halt();
        record.rounds.forEach(round -> round.replyAbandoned |= round.answered && round.reply == null);
    }

    void startNewSession() {
        reloadCount++;
        session = createSession();
        session.startRejoin();
    }

    private PlayerSession createSession() {
        SplittableRandom random = draws.createRandom(Draws.Purpose.SESSION, plan.key(), reloadCount);
        ClientMessage.Join join = new ClientMessage.Join(
                        grant.token(), HexFormat.of().toHexDigits(random.nextLong()))
                .withAcceptedTimeouts();
        PlayerSession created = new PlayerSession(join, grant.endpoints(), this, ownClock, random, this);
        created.setStandbyMode(standbyMode);
        return created;
    }

    private boolean isActive() {
        return record.joinStartedAt != 0 && record.leftAt == 0 && !joinCancelled;
    }

    void scheduleIfActive(long dueAt, Runnable task) {
        loop.scheduleAt(dueAt, () -> {
            if (isActive()) {
                task.run();
            }
        });
    }

    private void publishEndpoint() {
        if (plan.roomIndex() == 0) {
            endpoint = session.getCurrentEndpoint();
        }
    }
}
