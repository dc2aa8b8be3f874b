package io.fairbuzz.cli.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.cli.Main;
import io.fairbuzz.cli.launcher.LocalCluster;
import io.fairbuzz.cli.launcher.LocalClusterOptions;
import io.fairbuzz.cli.launcher.NodeSlot;
import io.fairbuzz.client.host.HostClient;
import io.fairbuzz.client.host.HostClientOptions;
import io.fairbuzz.client.player.PlayerClient;
import io.fairbuzz.client.player.PlayerListener;
import io.fairbuzz.client.player.PlayerSession;
import io.fairbuzz.loadtest.faults.Polling;
import io.fairbuzz.protocol.cluster.ClusterStatus;
import io.fairbuzz.protocol.host.HostJson;
import io.fairbuzz.protocol.player.ServerMessage;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One cluster for each test class, which hosts, players and operators reach only through a load balancer. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(180)
abstract class BalancedClusterFixture {
    /** The balancer also lists the nodes that a test may add. */
    private static final int LISTED_NODE_COUNT = 6;

    /** Exceeds the timeout of a test, which therefore fails if a stopping node cannot hand over its players. */
    private static final String UNLIMITED_SHUTDOWN_MS = "600000";

    LocalCluster cluster;
    HostClient host;
    PlayerClient players;
    String balancerAddress;

    private Path directory;
    private BalancerProcess proxy;

    abstract BalancerProcess startProxy(Path directory, int port, List<String> nodeAddresses) throws Exception;

    int getNodeCount() {
        return 4;
    }

    String getClientUrl(String nodeId) {
        return "http://" + balancerAddress;
    }

    @BeforeAll
    void startCluster(@TempDir Path temporaryDirectory) throws Exception {
        directory = temporaryDirectory;
        // Another process could take the port while the nodes start.
        Socket reservation = new Socket();
        reservation.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        int port = reservation.getLocalPort();
        balancerAddress = "127.0.0.1:" + port;
        cluster = LocalCluster.start(LocalClusterOptions.of(directory, getNodeCount())
                .withNodeSettings(slot -> Map.of(
                        "client.url",
                        getClientUrl(slot.getNodeId()),
                        "node.shutdown_timeout_ms",
                        UNLIMITED_SHUTDOWN_MS)));
        int basePort =
                URI.create(cluster.getManifest().nodes().getFirst().httpUrl()).getPort();
        reservation.close();
        proxy = startProxy(
                directory,
                port,
                IntStream.range(0, LISTED_NODE_COUNT)
                        .mapToObj(index -> NodeSlot.HOST + ":" + new NodeSlot(index, basePort).getClientPort())
                        .toList());
        host = new HostClient(HostClientOptions.of(
                List.of(URI.create("http://" + balancerAddress)),
                cluster.getManifest().apiKey()));
    }

    @BeforeEach
    void startPlayers() throws Exception {
        players = new PlayerClient();
        waitUntilHealthy();
    }

    @AfterEach
    void stopPlayers() {
        players.close();
    }

    @AfterAll
    void stopCluster() throws Exception {
        for (AutoCloseable component : new AutoCloseable[] {host, proxy, cluster}) {
            if (component != null) {
                component.close();
            }
        }
    }

    List<String> getBalancerEndpoints() {
        return List.of("ws://" + balancerAddress + "/v1/play");
    }

    /** Joins a player who answers every prompt after {@code reactionMicros}. The result is the first welcome. */
    CompletableFuture<ServerMessage.Welcome> joinPlayer(String token, List<String> endpoints, long reactionMicros) {
        CompletableFuture<ServerMessage.Welcome> firstWelcome = new CompletableFuture<>();
        PlayerClient client = players;
        client.joinRoomFirstTime(token, endpoints, new PlayerListener() {
            @Override
            public void onWelcome(PlayerSession session, ServerMessage.Welcome welcome) {
                firstWelcome.complete(welcome);
            }

            @Override
            public void onPrompt(PlayerSession session, ServerMessage.Prompt prompt) {
                client.scheduleAfter(
                        reactionMicros, () -> session.submitAnswer(prompt.question(), reactionMicros, null));
            }
        });
        return firstWelcome.orTimeout(60, TimeUnit.SECONDS);
    }

    void runCommand(String... arguments) {
        Stream<String> access = Stream.of(
                "--url=http://" + balancerAddress, "--keys-file=" + directory.resolve("keys/client-keys.json"));
        assertThat(Main.createCommandLine()
                        .execute(Stream.concat(Stream.of(arguments), access).toArray(String[]::new)))
                .as("exit code of %s", List.of(arguments))
                .isZero();
    }

    void waitUntilHealthy() throws Exception {
        waitForStatus(
                "every shard to have its preferred leader",
                status -> status.risks().isEmpty()
                        && status.shards().stream()
                                .allMatch(shard -> shard.state().equals("healthy")
                                        && shard.replicas().getFirst().nodeId().equals(shard.leader())));
    }

    void waitForStatus(String description, Predicate<ClusterStatus> condition) throws Exception {
        try {
            Polling.waitUntil(() -> condition.test(getStatus()), description, Duration.ofSeconds(90));
        } catch (IOException timeout) {
            throw new AssertionError(getStatus().toString(), timeout);
        }
    }

    private ClusterStatus getStatus() {
        return HostJson.decode(
                host.sendWithRetry("GET", "/v1/cluster", null)
                        .join()
                        .requireSuccess()
                        .body(),
                ClusterStatus.class);
    }
}
