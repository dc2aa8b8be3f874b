package io.fairbuzz.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.cli.demo.PlayerHistory;
import io.fairbuzz.cli.demo.ScriptedQuestion;
import io.fairbuzz.cli.demo.SimulatedRoom;
import io.fairbuzz.loadtest.faults.DiskImage;
import io.fairbuzz.loadtest.faults.NodeProcess;
import io.fairbuzz.loadtest.faults.Polling;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts of more than one node. */
class RestartIT extends FaultFixture {
    /** Many election timeouts. */
    private static final Duration OBSERVATION_DURATION = Duration.ofSeconds(6);

    @Test
    void resumesAnOpenQuestionAfterAFullRestart() throws Exception {
        SimulatedRoom room = createRoom();
        ScriptedQuestion question = openQuestionAndAwaitReceipt(room);

        cluster.getNodes().forEach(NodeProcess::kill);
        assertThat(question.histories()).noneMatch(PlayerHistory::hasRuling);
        // Longer than the window plus max_link_delay_ms, and than the reconnect grace.
        Thread.sleep(Duration.ofSeconds(8));
        for (NodeProcess node : cluster.getNodes()) {
            node.restart();
        }

        assertPromisesHeld(room, question);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void keepsARulingWhoseOnlyIntactCopyIsDown(boolean emptyDisk) throws Exception {
        SimulatedRoom room = new SimulatedRoom(cluster);
        NodeProcess nodeA = room.getPrimary();
        NodeProcess nodeB = cluster.getNodesExcept(nodeA).getFirst();
        NodeProcess nodeC = cluster.getNodesExcept(nodeA).getLast();
        seatPlayers(room, List.of(nodeA, nodeB), cluster.players().getConnector());
        DiskImage oldDisk = nodeB.copyDisk(directory.resolve("old-disk"));
        // C stays up, so that only the recovery rule of B prevents an election between the two.
        network.isolateNode(nodeC);
        ScriptedQuestion question = openQuestion(room);
        room.awaitRuling(question);

        // Blocks the entries from A that the proxies hold for C.
        network.isolateNode(nodeA);
        nodeA.kill();
        nodeB.kill();
        nodeB.wipeDisk();
        if (!emptyDisk) {
            oldDisk.restore();
        }
        network.reconnectNode(nodeC);
        nodeB.restart();

        assertRulingStaysUnavailable(List.of(nodeB, nodeC), room.getRulingPath(question));
        network.reconnectNode(nodeA);
        nodeA.restart();
        cluster.processes().waitUntilReady(cluster.getNodes());
        assertPromisesHeld(room, question);
    }

    private void assertRulingStaysUnavailable(List<NodeProcess> nodes, String rulingPath) throws Exception {
        Polling.waitUntil(() -> nodes.stream().allMatch(this::isListening), "200 from /healthz on " + nodes, TIMEOUT);
        long startNanos = System.nanoTime();
        while (System.nanoTime() - startNanos < OBSERVATION_DURATION.toNanos()) {
            for (NodeProcess node : nodes) {
                for (String target : List.of(rulingPath, rulingPath + "?replica=local")) {
                    assertThat(cluster.sendGet(node, target).status())
                            .as("GET %s on %s", target, node)
                            .isEqualTo(503);
                }
            }
        }
    }

    private boolean isListening(NodeProcess node) {
        try {
            return cluster.sendGet(node, "/healthz").status() == 200;
        } catch (CompletionException connectionRefused) {
            return false;
        }
    }
}
