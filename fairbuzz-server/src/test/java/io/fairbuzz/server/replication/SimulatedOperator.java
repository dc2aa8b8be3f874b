package io.fairbuzz.server.replication;

import io.fairbuzz.core.recovery.RecoveryPlan;
import io.fairbuzz.core.recovery.ReplicaReport;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** The operator and the control group of a {@link GroupSimulation}. The operator states only what is true. */
final class SimulatedOperator {
    private final GroupSimulation simulation;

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
    void recoverGroup(boolean interrupted) {
        List<SimulatedReplica> replicas = simulation.listReplicas();
        if (replicas.isEmpty()
                || simulation.nodes.values().stream().anyMatch(node -> !node.lost && node.replica == null)) {
            return;
        }
        List<String> lostNodes = simulation.nodes.values().stream()
                .filter(node -> node.lost)
                .map(node -> node.id)
                .toList();
        List<ReplicaReport> reports = replicas.stream()
                .map(replica -> replica.admission.createReport())
                .toList();
        RecoveryPlan plan = RecoveryPlan.createPlan(
                reports,
                lostNodes,
                reports.stream().map(ReplicaReport::nodeId).collect(Collectors.toSet()),
                simulation.mappedReplicas,
                simulation.random);
        simulation.countEvent(
                !plan.feasible()
                        ? "recover refuses"
                        : plan.reset() == null ? "recover keeps the history" : "recover resets the history",
                () -> plan + " lost=" + lostNodes
                        + reports.stream().map(report -> "\n    " + report).collect(Collectors.joining()));
        if (!plan.feasible()) {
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

    /** Applies the remedies of docs/failures.md once. */
    void repairGroup() {
        for (SimulatedNode node : simulation.nodes.values()) {
            if (node.replica != null && node.replica.admission.getExclusionReason() != null) {
                simulation.countEvent("excluded replica", () -> node.id);
                node.replica = null;
                node.disk = new SimulatedNode.Disk(simulation.mappedReplicas);
                node.diskOld = true;
            }
            simulation.startNode(node);
        }
        simulation.runSteps(100);
        if (!simulation.isServing()) {
            recoverGroup(false);
            simulation.runSteps(50);
        }
    }
}
