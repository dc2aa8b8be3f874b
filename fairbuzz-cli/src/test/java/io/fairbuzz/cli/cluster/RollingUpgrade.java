package io.fairbuzz.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.cli.Main;
import io.fairbuzz.cli.launcher.JavaCommand;
import io.fairbuzz.client.host.HostClient;
import io.fairbuzz.client.host.HostClientOptions;
import io.fairbuzz.client.host.HostResponse;
import io.fairbuzz.core.codec.NodeProtocol;
import io.fairbuzz.loadtest.faults.Polling;
import io.fairbuzz.protocol.cluster.ClusterManifest;
import io.fairbuzz.protocol.cluster.ClusterManifest.NodeEntry;
import io.fairbuzz.protocol.host.HostJson;
import io.fairbuzz.protocol.host.QuestionBody;
import io.fairbuzz.protocol.host.RoomSettings;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Replaces the nodes of an earlier release under load. */
@Tag("slow")
@Timeout(480)
abstract class RollingUpgrade {
    /** The load must outlast the upgrade, which takes about 190 s with the starts of all processes on a busy machine. */
    private static final int ROUND_COUNT = 65;

    private static final Duration TIMEOUT = Duration.ofSeconds(90);
    private static final Duration UPGRADED_LOAD_DURATION = Duration.ofSeconds(30);
    private static final byte[] ALLOWLIST_BODY =
            HostJson.encode(QuestionBody.of("?").withAllowedPlayers(List.of("a")));
    private static final String ORDINARY_WORKLOAD = """
        {"rooms": 12, "players": 400, "churn_per_round": 0.01, "judgement_share": 0.5}
        """;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private final List<Process> processes = new ArrayList<>();
    private final String launcherVariable;
    private final int previousVersion;

    /** The environment variable {@code launcherVariable} names the launcher of the release with protocol {@code previousVersion}. */
    RollingUpgrade(String launcherVariable, int previousVersion) {
        this.launcherVariable = launcherVariable;
        this.previousVersion = previousVersion;
    }

    /** Returns the {@link BackgroundClients} that play throughout the upgrade. */
    Map<String, List<String>> buildClientCommands() throws IOException {
        return Map.of();
    }

    @AfterEach
    void stopProcesses() throws InterruptedException {
        // descendants and onExit use the PID, which another process may have received since an earlier exit.
        processes.stream()
                .filter(Process::isAlive)
                .flatMap(process -> Stream.concat(process.descendants(), Stream.of(process.toHandle())))
                .toList()
                .forEach(ProcessHandle::destroyForcibly);
        for (Process process : processes) {
            process.waitFor();
        }
    }

    @Test
    void upgradesOneNodeAtATimeAndLosesNoAnswerOrWrite() throws Exception {
        Path manifestFile = directory.resolve(ClusterManifest.FILE_NAME);
        // With four nodes, each shard also has a gateway that is none of its replicas.
        startProcess(
                "launcher",
                List.of(
                        System.getenv(launcherVariable),
                        "cluster",
                        "start",
                        "--nodes=4",
                        "--base-port=0",
                        "--data-dir=" + directory,
                        "--set=node.warm_up_ms=0"));
        Polling.waitUntil(() -> Files.exists(manifestFile), "cluster.json", TIMEOUT);
        ClusterManifest manifest = ClusterManifest.readFile(manifestFile);
        HostClientOptions options = HostClientOptions.of(
                manifest.nodes().stream()
                        .map(node -> URI.create(node.httpUrl()))
                        .toList(),
                manifest.apiKey());

        try (var admin = new AdminClient(options);
                var host = new HostClient(options);
                var ordinaryLoad = BackgroundLoad.startLoad(manifestFile, ROUND_COUNT, ORDINARY_WORKLOAD);
                var buzzerLoad = BackgroundLoad.startLoad(manifestFile, ROUND_COUNT, formatBuzzerWorkload(0));
                var moderator = new BackgroundModerator(host);
                var clients = new BackgroundClients(buildClientCommands(), manifest, directory)) {
            for (NodeEntry node : manifest.nodes()) {
                moderator.waitForFurtherRooms(8);
                clients.waitForFurtherGames();
                assertThat(admin.getStatus().protocolVersion()).isEqualTo(previousVersion);
                upgradeNode(node);
                int nodeIndex = manifest.nodes().indexOf(node);
                Polling.waitUntil(
                        () -> host.sendOnce(nodeIndex, "GET", "/readyz", null)
                                        .handle((response, _) -> response != null && response.status() == 200)
                                        .join()
                                && admin.getStatus().risks().isEmpty(),
                        "no risk after the upgrade of " + node.nodeId(),
                        TIMEOUT);
                assertThat(sendRoomRequest(host, nodeIndex, "/questions/1", ALLOWLIST_BODY)
                                .status())
                        .isIn(200, 201);
                if (nodeIndex < manifest.nodes().size() - 1) {
                    assertNewFeaturesAreRefused(host, nodeIndex);
                }
            }
            Polling.waitUntil(
                    () -> admin.getStatus().protocolVersion() == NodeProtocol.VERSION_6, "protocol_version=6", TIMEOUT);
            try (var judgedLoad = BackgroundLoad.startLoad(manifestFile, 8, formatBuzzerWorkload(1))) {
                Thread.sleep(UPGRADED_LOAD_DURATION);
                moderator.waitForFurtherRooms(1);
                ordinaryLoad.assertStillPlaying();
                buzzerLoad.assertStillPlaying();
                judgedLoad.assertPassed();
                clients.waitForFurtherGames();
            }

            moderator.assertWritesAreStored(manifest.nodes().size());
            clients.assertPassed();
            ordinaryLoad.assertPassed();
            buzzerLoad.assertPassed();
            assertThat(processes).allMatch(Process::isAlive);
            assertThat(Main.createCommandLine().execute("status", "--cluster=" + manifestFile))
                    .isZero();
        }
    }

    private static void assertNewFeaturesAreRefused(HostClient host, int nodeIndex) {
        Map.of(
                        "/questions/1", Map.of("prompt", "?", "points", Map.of("win", 1)),
                        "/message", Map.of("message", "hello"),
                        "/join-code", Map.of())
                .forEach((pathSuffix, body) -> assertThat(
                                sendRoomRequest(host, nodeIndex, pathSuffix, HostJson.encode(body))
                                        .body())
                        .asString()
                        .as(pathSuffix)
                        .contains("upgrade_incomplete"));
    }

    /** Sends a PUT about a new room. */
    private static HostResponse sendRoomRequest(HostClient host, int nodeIndex, String pathSuffix, byte[] body) {
        String path = "/v1/rooms/" + host.createRoom(RoomSettings.DEFAULT).join() + pathSuffix;
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        // A shard that is changing its primary says nothing about the request.
        return Stream.generate(() -> host.sendOnce(nodeIndex, "PUT", path, body).join())
                .dropWhile(response -> response.isRetryable() && deadlineNanos - System.nanoTime() > 0)
                .findFirst()
                .orElseThrow();
    }

    private static String formatBuzzerWorkload(double judgementShare) {
        return """
        {"seed": 62, "rooms": 20, "players": 200, "churn_per_round": 0.01, "judgement_share": %s,
         "question": {"answer_window_ms": 1500, "close_after": {"answer_count": 1, "trailing_ms": 100}},
         "reaction_ms": {"distribution": "uniform", "min": 150, "max": 1200}}
        """.formatted(judgementShare);
    }

    private void upgradeNode(NodeEntry node) throws IOException {
        ProcessHandle previousProcess = ProcessHandle.of(node.pid()).orElseThrow();
        previousProcess.destroy();
        previousProcess.onExit().join();
        List<String> jvmOptions = new ArrayList<>(List.of("-Xmx1g", "-XX:ActiveProcessorCount=2"));
        jvmOptions.addAll(JavaCommand.readNodeJvmOptions());
        List<String> arguments = List.of("node", "--config", node.command().getLast());
        startProcess(node.nodeId(), JavaCommand.buildCommand(List.of(), jvmOptions, arguments));
    }

    private void startProcess(String logName, List<String> command) throws IOException {
        processes.add(new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve(logName + ".log").toFile())
                .start());
    }
}
