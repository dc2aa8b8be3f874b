package io.fairbuzz.simulation;

import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.log.LogRecord;
import io.fairbuzz.core.partition.SortKeyRange;
import io.fairbuzz.core.show.PartRequest;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Aims faults at the steps of a show's question, most of which last for milliseconds. A step is the first proposal of a type of
 * record, or the first receipt of a type of request between shards, on the shard of the root or on another.
 */
final class StepFaults {
    private static final Pattern STEP_RECORD_PATTERN = Pattern.compile("OpenQuestion|.*(Show|Ruling|Rank|Verdict).*");
    private static final int MAX_STEP_COUNT = 22;
    private static final int MAX_PROPOSAL_COUNT = 10;
    private static final List<Fault.Kind> KINDS = List.of(
            Fault.Kind.KILL,
            Fault.Kind.POWER_LOSS,
            Fault.Kind.PROCESS_PAUSE,
            Fault.Kind.THREAD_PAUSE,
            Fault.Kind.PARTITION,
            Fault.Kind.ONE_WAY_PARTITION,
            Fault.Kind.LEADER_TRANSFER,
            Fault.Kind.FULL_RESTART);

    private final Cluster cluster;
    private final FaultInjector injector;
    private final int rootShard;
    private final Set<String> passedSteps = new HashSet<>();

    /** Whether each fault cuts off a leader at a proposal, which is then lost although the leader has acted on it. */
    private final boolean losesProposals;

    private int armedStepNumber;

    StepFaults(Cluster cluster, FaultInjector injector, int rootShard) {
        this.cluster = cluster;
        this.injector = injector;
        this.rootShard = rootShard;
        losesProposals = cluster.simulator.drawBoolean(0.5);
        cluster.stepListener = this::handleStep;
    }

    /** Call before each question. */
    void armFault() {
        passedSteps.clear();
        armedStepNumber = injector.profile == FaultInjector.Profile.NO_FAULTS && !losesProposals
                ? 0
                : cluster.simulator.random.nextInt(1, (losesProposals ? MAX_PROPOSAL_COUNT : MAX_STEP_COUNT) + 1);
    }

    /** The fault hits the replica that takes the step, or the root's leader. */
    private void handleStep(Object message, ShardDriver replica) {
        if (message instanceof HostRequest.CallPart(PartRequest.RankRange request)
                && !request.range().equals(SortKeyRange.ALL)) {
            cluster.simulator.incrementCounter("show.partial_range");
        }
        String step = nameStep(message);
        if (step == null
                || (losesProposals && !(message instanceof LogRecord))
                || !passedSteps.add(step + (replica.shard == rootShard))
                || passedSteps.size() != armedStepNumber) {
            return;
        }
        Simulator simulator = cluster.simulator;
        if (losesProposals) {
            startFault(step, Fault.Kind.PARTITION, replica);
            return;
        }
        ShardDriver target = cluster.listRunningReplicas(rootShard).stream()
                .filter(root -> root.raft.isLeader() && simulator.drawBoolean(0.5))
                .findFirst()
                .orElse(replica);
        simulator.scheduleAfter(
                simulator.drawMicros(0, simulator.drawElement(List.of(0, 3, 30))),
                () -> startFault(step, simulator.drawElement(KINDS), target));
    }

    private void startFault(String step, Fault.Kind kind, ShardDriver target) {
        if (injector.startFault(kind, target.process.node, target.thread)) {
            cluster.simulator.incrementCounter("step_fault." + step);
        }
    }

    /** Returns null unless {@code message} is part of a show's protocol. */
    private static String nameStep(Object message) {
        if (message instanceof HostRequest.CallPart call) {
            return call.request().getClass().getSimpleName();
        }
        String name = message.getClass().getSimpleName();
        return message instanceof LogRecord && STEP_RECORD_PATTERN.matcher(name).matches() ? "log." + name : null;
    }
}
