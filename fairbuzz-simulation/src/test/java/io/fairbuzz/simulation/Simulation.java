package io.fairbuzz.simulation;

import io.fairbuzz.core.host.HostRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** One run: rooms play under faults, the faults end, and then the service must finish everything that it owes. */
final class Simulation {
    static final long FAULT_PHASE_MICROS = 35_000_000;

    private static final long LIVENESS_TIMEOUT_MICROS = 60_000_000;
    private static final long STEP_MICROS = 500_000;

    /** Longer than any wait on a running clock, and shorter than the wall-time limit. */
    private static final long CLIENT_OUTAGE_MICROS = 30_000_000;

    /** Too short for the loss of a stream. */
    private static final long PROMPT_DELAY_MICROS = 1_200_000;

    /** Longer than a withheld answer or a retry is delayed, plus its reply. */
    private static final long DRAIN_MICROS = 13_000_000;

    /** {@code violation} is null if every check held. {@code trace} is empty unless it was requested. */
    record Result(long seed, Check.Violation violation, Map<String, Long> counters, List<String> trace) {}

    private final Simulator simulator;
    private final Cluster cluster;
    private final FaultInjector injector;
    private final Game game;

    /** Faults are drawn if {@code script} is null. */
    private Simulation(Simulator simulator, Game.Kind kind, Consumer<FaultInjector> script) {
        this.simulator = simulator;
        cluster = new Cluster(simulator, kind.getMaxShardCount());
        injector = new FaultInjector(cluster, FAULT_PHASE_MICROS, script != null);
        if (script != null) {
            script.accept(injector);
        }
        simulator.traceEvent(() -> injector.profile + " with members " + cluster.membersByShard);
        game = kind.startGame(cluster, injector);
    }

    static Result runSeed(long seed, boolean tracing) {
        return runSimulation(seed, tracing, null);
    }

    /** {@code kindName} names a {@link Game.Kind}. */
    static Result runGame(String kindName, long seed, boolean tracing) {
        return captureResult(
                seed, tracing, simulator -> new Simulation(simulator, Game.Kind.valueOf(kindName), null).runPhases());
    }

    /** Runs the players of {@code seed} under one fault, which only a stopped clock lets their answers survive. */
    static Result runClientOutage(long seed, boolean tracing) {
        return runSimulation(seed, tracing, injector -> injector.armClientOutage(CLIENT_OUTAGE_MICROS));
    }

    /** Runs the players of {@code seed} while prompts reach the gateways at different times. */
    static Result runPromptDelays(long seed, boolean tracing) {
        return runSimulation(seed, tracing, injector -> injector.armPromptDelays(PROMPT_DELAY_MICROS));
    }

    private static Result runSimulation(long seed, boolean tracing, Consumer<FaultInjector> script) {
        return captureResult(
                seed, tracing, simulator -> new Simulation(simulator, Game.Kind.ROOMS, script).runPhases());
    }

    static Result captureResult(long seed, boolean tracing, Consumer<Simulator> run) {
        Simulator simulator = new Simulator(seed, tracing);
        Check.Violation violation = null;
        try {
            run.accept(simulator);
        } catch (RuntimeException exception) {
            simulator.traceEvent(() -> exception + " at " + Arrays.toString(exception.getStackTrace()));
            violation = exception instanceof Check.Violation failed
                    ? failed
                    : new Check.Violation(Check.NO_EXCEPTION, exception.toString(), exception);
        }
        return new Result(seed, violation, simulator.counters, simulator.trace);
    }

    private void runPhases() {
        while (!injector.areFaultsOver()) {
            simulator.runUntil(simulator.getTime() + STEP_MICROS);
        }
        long timeoutAt = simulator.getTime() + LIVENESS_TIMEOUT_MICROS;
        while (!game.isFinished() && simulator.getTime() < timeoutAt) {
            simulator.runUntil(simulator.getTime() + STEP_MICROS);
        }
        cluster.logMonitor.checkAgreement();
        Check.LIVENESS.require(game.isFinished(), () -> "a room has not completed a round with all its players");
        simulator.runUntil(simulator.getTime() + DRAIN_MICROS);
        for (SimulatedRoom played : game.getRooms()) {
            RoomRecorder room = played.recorder();
            checkDeliveries(room);
            cluster.listRunningReplicas(room.shard).forEach(replica -> auditReplica(room, replica));
            room.checkHistory();
        }
        game.checkHistory();
    }

    private static void checkDeliveries(RoomRecorder room) {
        for (PlayerRecorder player : room.players) {
            AnswerRecorder answer = player.getAnswer(room.questions.size());
            Check.LIVENESS.require(answer.record.status != null, () -> answer + " got no ruling");
            for (ClientSocket socket : player.sockets) {
                Check.P3_EVERY_ANSWER_GETS_A_REPLY.require(
                        !socket.isOpen() || socket.isDeadStandby() || socket.missingReplyCount == 0,
                        () -> socket + " has missingReplyCount=" + socket.missingReplyCount);
            }
        }
    }

    /** Reads every result from the replica's own state, and checks it like any other reply. */
    private void auditReplica(RoomRecorder room, ShardDriver replica) {
        Check.LIVENESS.require(!replica.raft.recovery.isRecovering(), () -> replica + " has not recovered");
        List<HostRequest> requests = new ArrayList<>(List.of(RoomRecorder.FEED_REQUEST));
        for (QuestionRecorder question : room.questions) {
            requests.add(question.createRulingRequest());
            requests.add(new HostRequest.GetQuestion(room.id, question.number));
            room.players.forEach(
                    player -> requests.add(new HostRequest.GetAnswer(room.id, question.number, player.id)));
        }
        requests.forEach(request -> room.recordReply(request, simulator.getTime(), replica.readLocalState(request)));
    }
}
