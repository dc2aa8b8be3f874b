package io.fairbuzz.server.replication.recovery;

import io.fairbuzz.core.model.ResetEpochs;
import io.fairbuzz.core.recovery.RecoveryPlan;
import io.fairbuzz.core.recovery.ReplicaReport;
import io.fairbuzz.core.recovery.Stage;
import io.fairbuzz.server.replication.ReplicationException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** The operator and the control group of a {@link GroupSimulation}. The operator states only what is true. */
final class SimulatedOperator {
    private final GroupSimulation simulation;
    private final Set<Long> usedEpochs = new HashSet<>();

    SimulatedOperator(GroupSimulation simulation) {
        this.simulation = simulation;
    }

    /** Starts a move that replaces each lost replica, or {@code node} if none is lost. */
    void replaceMember(SimulatedNode node) {
        boolean hasLostReplica =
                simulation.targetReplicas.stream().anyMatch(nodeId -> simulation.nodes.get(nodeId).lost);
        if (!hasLostReplica && !simulation.targetReplicas.equals(simulation.mappedReplicas)) {
            return;
        }
        List<String> target = new ArrayList<>(simulation.targetReplicas);
        target.replaceAll(nodeId ->
                (hasLostReplica ? simulation.nodes.get(nodeId).lost : nodeId.equals(node.id)) ? addNode() : nodeId);
        simulation.targetReplicas = List.copyOf(target);
        simulation.trace(() -> "the target is " + target);
    }

    private String addNode() {
        SimulatedNode node = new SimulatedNode("n" + simulation.nodes.size(), simulation.mappedReplicas);
        simulation.nodes.put(node.id, node);
        simulation.startNode(node);
        return node.id;
    }

    /** Retires the nodes that the map no longer lists, while the group serves. */
    void deleteRemovedReplicas() {
        if (simulation.mappedReplicas.equals(simulation.targetReplicas) && simulation.isServing()) {
            simulation.nodes.values().stream()
                    .filter(node -> !simulation.mappedReplicas.contains(node.id))
                    .forEach(node -> {
                        node.replica = null;
                        node.lost = true;
                    });
        }
    }

    /** Runs {@code recover} after starting every survivor. If {@code interrupted}, some of them miss the plan. */
    void recoverGroup(boolean interrupted, boolean disksMayBeOld) {
        List<SimulatedReplica> replicas = simulation.listReplicas();
        if (replicas.isEmpty()
                || simulation.nodes.values().stream().anyMatch(node -> !node.lost && node.replica == null)) {
            return;
        }
        List<String> lostNodes = simulation.nodes.values().stream()
                .filter(node -> node.lost)
                .map(node -> node.id)
                .toList();
        replicas.forEach(replica -> waitForLease(replica, lostNodes));
        List<ReplicaReport> reports = replicas.stream()
                .map(replica -> replica.admission.createReport())
                .toList();
        RecoveryPlan plan = RecoveryPlan.createPlan(
                reports,
                lostNodes,
                reports.stream().map(ReplicaReport::nodeId).collect(Collectors.toSet()),
                simulation.mappedReplicas,
                disksMayBeOld,
                simulation.random);
        if (!disksMayBeOld && plan.reset() != null) {
            simulation.invariants.checkUnrequestedReset(reports, lostNodes);
        }
        simulation.countEvent(
                !plan.feasible()
                        ? "recover refuses"
                        : plan.reset() == null ? "recover keeps the history" : "recover resets the history",
                () -> plan + " lost=" + lostNodes
                        + reports.stream().map(report -> "\n    " + report).collect(Collectors.joining()));
        // The invariants tell histories apart by their epochs. EpochCollisionTest covers two with one epoch.
        if (!plan.feasible()
                || (plan.reset() != null
                        && !usedEpochs.add(ResetEpochs.getEpoch(plan.reset().term())))) {
            return;
        }
        if (plan.reset() != null) {
            simulation.invariants.recordReset(plan.reset());
        }
        for (SimulatedReplica replica : replicas) {
            try {
                if (!interrupted || simulation.random.nextBoolean()) {
                    simulation.trace(() -> replica.nodeId + " applies the plan");
                    replica.admission.applyPlan(plan, reports, lostNodes);
                }
            } catch (ReplicationException e) {
                simulation.countEvent("recover fails", e::getMessage);
            }
        }
    }

    /** Runs {@code confirm-disk} if the disk is current. A node that is only cut off could confirm a former machine, so none may exist then. */
    void confirmDisk(SimulatedNode node) {
        SimulatedReplica replica = node.replica;
        if (replica == null
                || node.diskOld
                || replica.admission.getExclusionReason() != null
                || replica.admission.getStage() == Stage.RECOVERED) {
            return;
        }
        waitForLease(replica, List.of());
        List<String> runningNodes =
                simulation.listReplicas().stream().map(other -> other.nodeId).toList();
        List<ReplicaReport> reports = replica.requestReports(runningNodes, replica.watermark.getIncarnation());
        List<String> stoppedNodes = simulation.nodes.keySet().stream()
                .filter(nodeId -> !runningNodes.contains(nodeId))
                .toList();
        if ((reports.size() == runningNodes.size() || node.formerMachines.isEmpty())
                && replica.admission
                        .getEvidence()
                        .listAbsentWitnesses(reports, stoppedNodes)
                        .isEmpty()) {
            String evidence = replica.admission.getStage() != Stage.COLLECTING
                    ? null
                    : replica.admission.getEvidence().findOldDiskEvidence(replica.admission.createReport(), reports);
            boolean confirmed = evidence == null && replica.admission.declareDiskCurrent();
            simulation.countEvent(
                    confirmed ? "confirm-disk succeeds" : "confirm-disk refuses", () -> node.id + " " + evidence);
        }
    }

    private void waitForLease(SimulatedReplica replica, List<String> lostNodes) {
        while (replica.admission.computeStatementDelayMillis(lostNodes) > 0) {
            simulation.runSteps(1);
        }
    }

    private boolean holdsDiscardedHistory(SimulatedReplica replica) {
        ReplicaReport report = replica.admission.createReport();
        return report.wiped()
                || simulation.listReplicas().stream()
                        .map(other -> other.admission.createReport())
                        .anyMatch(other -> !other.wiped()
                                && (report.hasEntriesDiscardedBy(other)
                                        || (report.lastLogPosition().compareTo(other.lastLogPosition()) > 0
                                                && report.lacksCommittedEntryOf(other))));
    }

    /**
     * Applies the remedies of docs/failures.md once, and restarts each replica that has an old map with the current one. With {@code
     * selectsHistory}, it also empties each disk that may know of a history which a recovery gave up.
     */
    void repairGroup(boolean selectsHistory) {
        for (SimulatedNode node : simulation.nodes.values()) {
            if (node.replica != null
                    && (node.replica.admission.getExclusionReason() != null
                            || (selectsHistory && holdsDiscardedHistory(node.replica)))) {
                simulation.countEvent("operator empties a disk", () -> node.id);
                node.replica = null;
                node.disk = new SimulatedNode.Disk(simulation.mappedReplicas);
                node.diskOld = true;
            }
            if (!node.disk.cachedReplicas.equals(simulation.mappedReplicas)) {
                node.replica = null;
                node.disk.cachedReplicas = simulation.mappedReplicas;
            }
            simulation.startNode(node);
        }
        simulation.runSteps(100);
        if (!simulation.isServing()) {
            recoverGroup(false, true);
            simulation.runSteps(50);
        }
    }
}
