package io.fairbuzz.server.replication.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.recovery.Stage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Whatever a group has been through, once all its members have caught up, the loss of a minority and the restart of another member's
 * process must leave it serving. {@code -Drestart.seed=N -Drestart.count=1} prints the trace of one seed.
 */
@Tag("slow")
class RestartSimulationTest {
    private static final long FIRST_SEED = Long.getLong("restart.seed", 1);
    private static final long SEED_COUNT = Long.getLong("restart.count", 300);
    private static final int ROUND_COUNT = 5;
    private static final int SETTLE_STEP_COUNT = 150;

    @Test
    void healthyGroupServesAfterAFailureAndARestart() {
        assertThat(LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT).filter(seed -> !runSeed(seed)))
                .as("seeds that stop the group")
                .isEmpty();
    }

    private static boolean runSeed(long seed) {
        GroupSimulation simulation = new GroupSimulation(seed, SEED_COUNT == 1);
        SimulatedOperator operator = new SimulatedOperator(simulation);
        healGroup(simulation);
        simulation.groupFormed = true;
        boolean serving = true;
        for (int round = 0; round < ROUND_COUNT && serving; round++) {
            for (int count = simulation.random.nextInt(12); count > 0; count--) {
                injectFault(simulation, operator);
                simulation.runSteps(simulation.random.nextInt(30));
            }
            healGroup(simulation);
            operator.deleteRemovedReplicas();
            assertThat(simulation.listReplicas())
                    .as("the replicas of seed=%d without a fault", seed)
                    .allMatch(replica -> replica.admission.getStage() == Stage.RECOVERED);
            serving = servesAfterRestart(simulation);
            healGroup(simulation);
        }
        simulation.traceLines.forEach(System.out::println);
        return serving;
    }

    private static void injectFault(GroupSimulation simulation, SimulatedOperator operator) {
        SimulatedNode node = listShuffledMembers(simulation).getFirst();
        int kind = simulation.random.nextInt(7);
        simulation.trace(() -> "fault " + kind + " on " + node.id);
        switch (kind) {
            case 0 -> simulation.isolateNode(node);
            case 1 -> simulation.brokenLinks.clear();
            case 2 -> operator.replaceMember(node);
            case 3 -> {
                // Another machine has another address, and no watermark.
                node.replica = null;
                node.memory = new SimulatedNode.Memory();
                simulation.startNode(node);
            }
            default -> restartProcess(simulation, node);
        }
    }

    /** Each start but the last is interrupted. A stop is a kill or a planned one. */
    private static void restartProcess(GroupSimulation simulation, SimulatedNode node) {
        do {
            if (simulation.random.nextBoolean()) {
                node.replica.storeShutdownToken();
            }
            node.replica = null;
            simulation.startNode(node);
            simulation.runSteps(simulation.random.nextInt(3));
        } while (simulation.random.nextBoolean());
    }

    private static void healGroup(GroupSimulation simulation) {
        simulation.brokenLinks.clear();
        simulation.nodes.values().forEach(simulation::startNode);
        simulation.runSteps(SETTLE_STEP_COUNT);
    }

    private static boolean servesAfterRestart(GroupSimulation simulation) {
        List<SimulatedNode> members = listShuffledMembers(simulation);
        members.subList(0, members.size() / 2).forEach(node -> node.replica = null);
        simulation.trace(() -> "a minority is down, and " + members.getLast().id + " restarts");
        restartProcess(simulation, members.getLast());
        simulation.runSteps(SETTLE_STEP_COUNT);
        return simulation.isServing();
    }

    private static List<SimulatedNode> listShuffledMembers(GroupSimulation simulation) {
        List<SimulatedNode> members = new ArrayList<>(
                simulation.mappedReplicas.stream().map(simulation.nodes::get).toList());
        Collections.shuffle(members, simulation.random);
        return members;
    }
}
