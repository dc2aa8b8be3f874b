package io.fairbuzz.server.replication.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.model.ResetEpochs;
import io.fairbuzz.core.recovery.HistoryReset;
import io.fairbuzz.core.recovery.RecoveryPlan;
import io.fairbuzz.core.recovery.ReplicaReport;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two separate recoveries of one group have drawn the same epoch. */
class EpochCollisionTest {
    private static final long LOWER_TERM = 7 * ResetEpochs.LENGTH + 1_000;
    private static final long HIGHER_TERM = LOWER_TERM + 1_000;

    private final GroupSimulation simulation = new GroupSimulation(1, false);

    @BeforeEach
    void formGroup() {
        simulation.nodes.values().forEach(simulation::startNode);
        simulation.runSteps(30);
        simulation.nodes.values().stream().skip(2).forEach(node -> node.replica = null);
    }

    @Test
    void runningReplicaRefusesTheTermsOfTheOtherHistoryAndKeepsItsLog() {
        ReplicaAdmission lower = recoverAlone("n0", LOWER_TERM);
        simulation.runSteps(30);
        assertThat(lower.createReport().lastLogPosition().term()).isGreaterThan(LOWER_TERM);
        ReplicaAdmission higher = recoverAlone("n1", HIGHER_TERM);

        assertThat(lower.knowsHistoryOf(higher.createReport().term())).isFalse();
        assertThat(lower.adoptResets(List.of(higher.createReport()))).isFalse();
        assertThat(lower.getExclusionReason()).contains("Keep this data directory");
        assertThat(lower.knowsHistoryOf(higher.createReport().term())).isFalse();
    }

    @Test
    void distantTermOfTheSameHistoryIsKnownAfterOneReport() {
        ReplicaAdmission admission = recoverAlone("n0", LOWER_TERM);
        assertThat(admission.knowsHistoryOf(LOWER_TERM + 2)).isTrue();
        assertThat(admission.knowsHistoryOf(HIGHER_TERM)).isFalse();
        simulation.nodes.get("n0").replica.advanceTerm(HIGHER_TERM);

        assertThat(admission.adoptResets(List.of(admission.createReport()))).isTrue();

        assertThat(admission.knowsHistoryOf(HIGHER_TERM + 1)).isTrue();
    }

    /** Cuts the node off, and makes it the only member of a history that starts in {@code resetTerm}. */
    private ReplicaAdmission recoverAlone(String nodeId, long resetTerm) {
        List<String> survivors = List.of(nodeId);
        List<String> lostNodes = simulation.mappedReplicas.stream()
                .filter(otherId -> !otherId.equals(nodeId))
                .toList();
        lostNodes.forEach(
                otherId -> simulation.brokenLinks.addAll(List.of(List.of(nodeId, otherId), List.of(otherId, nodeId))));
        SimulatedReplica replica = simulation.nodes.get(nodeId).replica;
        ReplicaReport report = replica.admission.createReport();
        var reset = new HistoryReset(report.lastLogPosition(), report.commitIndex(), resetTerm, survivors);
        simulation.invariants.recordReset(reset);
        replica.admission.applyPlan(
                new RecoveryPlan(true, "test", survivors, survivors, reset), List.of(report), lostNodes);
        return replica.admission;
    }
}
