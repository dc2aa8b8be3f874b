package io.fairbuzz.cli.proxy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.client.host.HostClient;
import io.fairbuzz.client.host.HostClientOptions;
import io.fairbuzz.loadtest.faults.Polling;
import io.fairbuzz.protocol.cluster.ClusterManifest;
import io.fairbuzz.protocol.cluster.ClusterStatus;
import io.fairbuzz.protocol.host.PlayerGrant;
import io.fairbuzz.protocol.host.QuestionBody;
import io.fairbuzz.protocol.host.RoomSettings;
import io.fairbuzz.protocol.host.Ruling;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What must hold behind every load balancer: the faster player wins each question, whatever happens to one node. */
abstract class BalancerScenarios extends BalancedClusterFixture {
    private static final int ROOM_COUNT = 12;

    /** A cluster with under 256 players moves nobody. */
    private static final int MOVED_PLAYER_COUNT = 300;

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

    /** Joins a room's players through the balancer's own URL, and waits until {@code minPercent} are on the primary's node. */
    void assertPlayersMoveToTheirPrimary(int minPercent) throws Exception {
        String roomId = host.createRoom(RoomSettings.DEFAULT).join();
        String primary = host.getRoom(roomId).join().primary();
        List<String> playerIds = IntStream.range(0, MOVED_PLAYER_COUNT)
                .mapToObj(index -> "p" + index)
                .toList();

        host.createTokens(roomId, playerIds).join().stream()
                .map(grant -> joinPlayer(grant.token(), getBalancerEndpoints(), 200_000))
                .toList()
                .forEach(CompletableFuture::join);

        waitForStatus(
                minPercent + "% of the players to be on " + primary,
                status -> status.nodes().stream()
                        .anyMatch(node -> node.nodeId().equals(primary)
                                && 100 * node.playerCount() >= minPercent * MOVED_PLAYER_COUNT));
    }

    private void seatPlayers() throws Exception {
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
        Polling.waitUntil(() -> countStandbys() == 2 * ROOM_COUNT, "a standby of every player", Duration.ofSeconds(60));
        playQuestion();
    }

    /** Metrics describe one node, so they are read past the balancer. */
    private int countStandbys() throws IOException {
        ClusterManifest manifest = cluster.getManifest();
        List<URI> urls = manifest.nodes().stream()
                .map(node -> URI.create(node.httpUrl()))
                .toList();
        try (HostClient nodes = new HostClient(HostClientOptions.of(urls, manifest.apiKey()))) {
            return IntStream.range(0, urls.size())
                    .mapToObj(index -> nodes.sendOnce(index, "GET", "/metrics", null)
                            .join()
                            .body())
                    .flatMap(body -> new String(body, UTF_8).lines())
                    .filter(line -> line.startsWith("fairbuzz_gateway_standby_connections"))
                    .mapToInt(line -> (int) Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                    .sum();
        }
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
