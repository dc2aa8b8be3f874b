package io.fairbuzz.server.replication.recovery;

import io.fairbuzz.core.recovery.Stage;
import io.fairbuzz.server.replication.ReplicationOptions;
import io.fairbuzz.server.replication.raft.RunningDigest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** One replica group with its map, network and operator, on a virtual clock. Every choice derives from the seed. */
final class GroupSimulation {
    static final ReplicationOptions OPTIONS = new ReplicationOptions(300, 1, 1);
    static final int STEP_MILLIS = 100;

    private static final int FAULT_STEP_COUNT = 1200;
    private static final int MAX_REPAIR_COUNT = 8;

    final Random random;
    final RecoveryInvariants invariants = new RecoveryInvariants();
    final Map<String, SimulatedNode> nodes = new TreeMap<>();
    final Map<String, Long> counters = new TreeMap<>();
    final Set<List<String>> brokenLinks = new HashSet<>();
    final List<String> traceLines = new ArrayList<>();
    long nowMillis;
    boolean groupFormed;
    double lossProbability;

    /** The replicas in the cluster map. */
    List<String> mappedReplicas;

    /** The replicas after the move that is under way, otherwise {@link #mappedReplicas}. */
    List<String> targetReplicas;

    private final boolean tracing;
    private long lastEntryId;

    GroupSimulation(long seed, boolean tracing) {
        random = new Random(RunningDigest.mixValue(seed, 1));
        this.tracing = tracing;
        mappedReplicas = IntStream.range(0, random.nextInt(3) == 0 ? 5 : 3)
                .mapToObj(index -> "n" + index)
                .toList();
        targetReplicas = mappedReplicas;
        mappedReplicas.forEach(nodeId -> nodes.put(nodeId, new SimulatedNode(nodeId, mappedReplicas)));
    }

    /** Throws a {@link RecoveryInvariants.Violation}. */
    void run() {
        nodes.values().forEach(this::startNode);
        runSteps(30);
        groupFormed = true;
        SimulatedOperator operator = new SimulatedOperator(this);
        GroupFaults faults = new GroupFaults(this, operator);
        for (int step = 0; step < FAULT_STEP_COUNT; step++) {
            faults.injectFault();
            runSteps(1);
        }
        trace(() -> "the faults end");
        brokenLinks.clear();
        lossProbability = 0;
        for (int repairCount = 0; !isServing(); repairCount++) {
            if (repairCount == MAX_REPAIR_COUNT) {
                throw new RecoveryInvariants.Violation(RecoveryInvariants.Invariant.GROUP_RESUMES, "no replica serves");
            }
            operator.repairGroup(repairCount == MAX_REPAIR_COUNT / 2);
        }
    }

    boolean isServing() {
        return listReplicas().stream().anyMatch(SimulatedReplica::serveRead);
    }

    void runSteps(int stepCount) {
        for (int step = 0; step < stepCount; step++) {
            nowMillis += STEP_MILLIS;
            List<SimulatedReplica> replicas = new ArrayList<>(listReplicas());
            replicas.forEach(SimulatedReplica::expireTimers);
            Collections.shuffle(replicas, random);
            for (SimulatedReplica replica : replicas) {
                replica.runStep();
                reconcileMembers(replica);
                SimulatedNode node = nodes.get(replica.nodeId);
                node.diskOld &= replica.admission.getStage() != Stage.RECOVERED;
            }
        }
    }

    /** Moves the members toward the map's target, as {@code GroupReconciler} does. */
    private void reconcileMembers(SimulatedReplica replica) {
        if (!replica.isEstablishedLeader()) {
            return;
        }
        List<String> members = replica.readState().members();
        if (Set.copyOf(members).equals(Set.copyOf(targetReplicas))) {
            if (!mappedReplicas.equals(targetReplicas)) {
                countEvent("move completes", () -> targetReplicas.toString());
                mappedReplicas = targetReplicas;
            }
            members.stream()
                    .filter(nodeId -> findReachableReplica(replica.nodeId, nodeId) != null)
                    .forEach(nodeId -> nodes.get(nodeId).disk.cachedReplicas = mappedReplicas);
            return;
        }
        List<String> reachableTarget = targetReplicas.stream()
                .filter(nodeId -> members.contains(nodeId) || nodes.get(nodeId).replica != null)
                .toList();
        boolean grows = reachableTarget.size() > members.size() && reachableTarget.containsAll(members);
        replica.changeMembers(grows ? reachableTarget : targetReplicas);
    }

    void startNode(SimulatedNode node) {
        if (node.replica == null && !node.lost) {
            node.replica = new SimulatedReplica(this, node);
            trace(() -> "start " + node.replica.admission.createReport());
        }
    }

    void isolateNode(SimulatedNode node) {
        for (String peerId : nodes.keySet()) {
            brokenLinks.add(List.of(node.id, peerId));
            brokenLinks.add(List.of(peerId, node.id));
        }
    }

    List<SimulatedReplica> listReplicas() {
        return nodes.values().stream()
                .map(node -> node.replica)
                .filter(Objects::nonNull)
                .toList();
    }

    /** Returns null if a message from {@code senderId} is lost. */
    SimulatedReplica findReachableReplica(String senderId, String receiverId) {
        return deliversMessage(senderId, receiverId) ? nodes.get(receiverId).replica : null;
    }

    boolean deliversMessage(String senderId, String receiverId) {
        return !brokenLinks.contains(List.of(senderId, receiverId)) && random.nextDouble() >= lossProbability;
    }

    long createEntryId() {
        return ++lastEntryId;
    }

    void countEvent(String name, Supplier<String> detail) {
        counters.merge(name, 1L, Long::sum);
        trace(() -> name + ": " + detail.get());
    }

    void trace(Supplier<String> line) {
        if (tracing) {
            traceLines.add(nowMillis + " " + line.get());
        }
    }
}
