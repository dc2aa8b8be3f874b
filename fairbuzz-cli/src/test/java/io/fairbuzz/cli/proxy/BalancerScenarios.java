package io.fairbuzz.cli.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.protocol.cluster.ClusterStatus;
import io.fairbuzz.protocol.host.PlayerGrant;
import io.fairbuzz.protocol.host.QuestionBody;
import io.fairbuzz.protocol.host.RoomSettings;
import io.fairbuzz.protocol.host.Ruling;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What must hold behind every load balancer: the faster player wins each question, whatever happens to one node. */
abstract class BalancerScenarios extends BalancedClusterFixture {
    private static final int ROOM_COUNT = 12;

    private final List<String> roomIds = new ArrayList<>();
    private int question;

    /** Returns what the faster players dial first. The slower ones dial the balancer's own URL, as /play does. */
    List<String> selectEndpoints(PlayerGrant grant) {
        return grant.endpoints();
    }

    @Test
    void fasterPlayersWinWhenANodeIsKilled() throws Exception {
        seatPlayers();

        cluster.killNode("n1");
        try {
            playQuestion();
        } finally {
            restartNode("n1");
        }
        playQuestion();
    }

    @Test
    void fasterPlayersWinWhileANodeIsPaused() throws Exception {
        seatPlayers();

        signalNode(1, "STOP");
        try {
            playQuestion();
            playQuestion();
        } finally {
            signalNode(1, "CONT");
        }
    }

    @Test
    void drainMovesEveryPlayerDuringPlay() throws Exception {
        seatPlayers();

        try {
            playDuring(() -> runCommand("drain", "n3", "--timeout-s=80"));
            waitForStatus(
                    "all players to be on other nodes",
                    status -> status.nodes().stream()
                                    .filter(node -> !node.nodeId().equals("n3"))
                                    .mapToInt(ClusterStatus.NodeStatus::playerCount)
                                    .sum()
                            >= 2 * ROOM_COUNT);
        } finally {
            runCommand("drain", "n3", "--cancel");
        }
    }

    @Test
    void rollingRestartHandsOverEveryPlayer() throws Exception {
        seatPlayers();

        for (int number = 1; number <= getNodeCount(); number++) {
            String nodeId = "n" + number;
            playDuring(() -> cluster.stopNode(nodeId));
            restartNode(nodeId);
        }
        playQuestion();
    }

    private void seatPlayers() {
        roomIds.clear();
        question = 0;
        List<CompletableFuture<?>> welcomes = new ArrayList<>();
        while (roomIds.size() < ROOM_COUNT) {
            roomIds.add(host.createRoom(RoomSettings.DEFAULT).join());
            List<PlayerGrant> grants = host.createTokens(roomIds.getLast(), List.of("fast", "slow"))
                    .join();
            welcomes.add(joinPlayer(grants.getFirst().token(), selectEndpoints(grants.getFirst()), 200_000));
            welcomes.add(joinPlayer(grants.getLast().token(), getBalancerEndpoints(), 600_000));
        }
        welcomes.forEach(CompletableFuture::join);
        playQuestion();
    }

    private void playDuring(Runnable operation) {
        CompletableFuture<Void> completion = CompletableFuture.runAsync(operation, Thread::startVirtualThread);
        do {
            playQuestion();
        } while (!completion.isDone());
        completion.join();
    }

    private void playQuestion() {
        int number = ++question;
        List<CompletableFuture<Ruling>> rulings = roomIds.stream()
                .map(roomId -> host.openQuestion(
                                roomId, number, QuestionBody.of("Buzz!").withCloseAfter(1, 0))
                        .thenCompose(_ -> host.awaitRuling(roomId, number)))
                .toList();
        assertThat(rulings.stream().map(CompletableFuture::join))
                .allSatisfy(ruling -> assertThat(ruling.winner()).isEqualTo("fast"));
    }

    private void restartNode(String nodeId) throws Exception {
        cluster.restartNode(nodeId);
        cluster.waitUntilReady(nodeId);
        waitUntilHealthy();
    }

    private void signalNode(int index, String signal) throws Exception {
        String command = "kill -" + signal + " "
                + cluster.getManifest().nodes().get(index).pid();
        assertThat(new ProcessBuilder("sh", "-c", command).start().waitFor()).isZero();
    }
}
