package io.fairbuzz.cli.backup;

import static io.fairbuzz.cli.backup.BackupIT.runCommand;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.cli.launcher.JavaCommand;
import io.fairbuzz.cli.launcher.LocalCluster;
import io.fairbuzz.cli.launcher.LocalClusterOptions;
import io.fairbuzz.cli.quiz.ScriptedConnection;
import io.fairbuzz.client.host.FeedConsumer;
import io.fairbuzz.client.host.HostClient;
import io.fairbuzz.client.host.HostClientOptions;
import io.fairbuzz.core.model.RoomIds;
import io.fairbuzz.loadtest.faults.Polling;
import io.fairbuzz.protocol.host.FeedEvent;
import io.fairbuzz.protocol.host.FeedEventPage;
import io.fairbuzz.protocol.host.PlayerGrant;
import io.fairbuzz.protocol.host.RoomSettings;
import io.fairbuzz.protocol.show.ShowRequest;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
@Timeout(400)
class ContinuousBackupIT {
    private static final Duration TIMEOUT = Duration.ofSeconds(90);

    private record Command(Process process, Path logFile) {
        void awaitOutput(String text) throws Exception {
            Polling.waitUntil(() -> Files.readString(logFile).contains(text), text + " in " + logFile, TIMEOUT);
        }

        void assertExit(int expectedCode, String expectedText) throws Exception {
            int code = process.waitFor();
            assertThat(Files.readString(logFile)).contains(expectedText);
            assertThat(code).isEqualTo(expectedCode);
        }

        void killProcess() {
            process.destroyForcibly().onExit().join();
        }
    }

    @TempDir
    Path directory;

    private final List<Command> commands = new ArrayList<>();
    private final Set<FeedEvent> archivedEvents = ConcurrentHashMap.newKeySet();
    private final HttpClient playerClient = HttpClient.newHttpClient();
    private final Map<String, String> environment = new HashMap<>();

    @AfterEach
    void stopClients() {
        commands.forEach(Command::killProcess);
        playerClient.shutdownNow();
    }

    @Test
    void directorySurvivesFailuresOfTheFollowerOfANodeAndOfEveryDisk() throws Exception {
        String archive = directory.resolve("archive").toString();
        List<String> paths = new ArrayList<>();
        Map<String, String> expectedBodies;
        String deletedRoomId;
        Instant beforeDeletion;
        try (var cluster = LocalCluster.start(LocalClusterOptions.of(directory.resolve("original"), 3));
                var client = connectClient(cluster);
                var _ = startConsumer(client)) {
            deletedRoomId = playRoom(client, paths);
            assertThat(readFeed(client, deletedRoomId).archivedPosition()).isNull();
            String openRoomId = client.createRoom(new RoomSettings(1200, 3000)).get();
            joinPlayers(client.createTokens(openRoomId, List.of("silent")).get());
            client.openQuestion(openRoomId, 1, ShowBackupIT.QUESTION).get();
            paths.add("/v1/rooms/" + openRoomId + "/questions/1");
            Command follower = startFollower(cluster, archive);
            awaitArchive(client);

            follower.killProcess();
            String roomId = playRoom(client, paths);
            FeedEventPage page = readFeed(client, roomId);
            assertThat(page.archivedPosition())
                    .isLessThan(page.events().getLast().position());
            assertThat(client.readArchivedFeedEvents(getPartition(roomId), null, 0, 1000)
                            .get()
                            .events())
                    .noneMatch(event -> event.roomId().equals(roomId));
            Polling.waitUntil(() -> readLagSeconds(client) > 0, "a lag", TIMEOUT);

            playShow(client, paths);
            cluster.killNode("n2");
            follower = startFollower(cluster, archive);
            client.voidQuestion(openRoomId, 1, "test").get();
            client.closeRoom(openRoomId).get();
            awaitArchive(client);
            assertThat(Files.readString(follower.logFile())).doesNotContain("again");
            Polling.waitUntil(() -> readLagSeconds(client) == 0, "no lag", TIMEOUT);

            beforeDeletion = Instant.now();
            paths.removeIf(path -> path.contains(deletedRoomId));
            client.deleteRoom(deletedRoomId).get();
            awaitArchive(client);
            expectedBodies = readBodies(client, paths);
        }
        commands.forEach(Command::killProcess);

        try (var cluster = restoreArchive("newest", archive);
                var client = connectClient(cluster)) {
            assertThat(readBodies(client, paths)).isEqualTo(expectedBodies);
            assertThat(client.sendWithRetry("GET", "/v1/rooms/" + deletedRoomId, null)
                            .get()
                            .status())
                    .isEqualTo(410);
            startFollower(cluster, archive).assertExit(2, "A new or restored cluster needs a new archive");

            Command follower =
                    startFollower(cluster, directory.resolve("second").toString());
            follower.awaitOutput("the archive is current");
            follower.killProcess();
            assertThat(readFeed(client, deletedRoomId).archivedPosition()).isPositive();
            assertThat(runCommand("backup", "--cluster", cluster.getManifestFile(), "--unfollow"))
                    .isZero();
            assertThat(readFeed(client, deletedRoomId).archivedPosition()).isNull();
        }
        try (var cluster = restoreArchive("earlier", archive, "--until", beforeDeletion);
                var client = connectClient(cluster)) {
            assertThat(client.getOutcome(deletedRoomId, 1).get().winner()).isEqualTo("second");
        }
    }

    @Test
    void twoFollowersShareABucket() throws Exception {
        String archive = "s3://" + SeaweedProcess.BUCKET + "/quiz/";
        try (var store = new SeaweedProcess(directory.resolve("seaweed"))) {
            environment.putAll(store.getEnvironment());
            List<String> paths = new ArrayList<>();
            Map<String, String> expectedBodies;
            try (var cluster = LocalCluster.start(LocalClusterOptions.of(directory.resolve("original"), 1));
                    var client = connectClient(cluster);
                    var _ = startConsumer(client)) {
                startFollower(cluster, "s3://absent-bucket/quiz").assertExit(1, "s3://absent-bucket/quiz/");
                Command first = startFollower(cluster, archive, "--history-s", 2);
                first.awaitOutput("the archive is current");
                Command second = startFollower(cluster, archive, "--history-s", 2);
                while (!(Files.readString(first.logFile()) + Files.readString(second.logFile()))
                        .contains("standing by")) {
                    playRoom(client, paths);
                }
                (Files.readString(first.logFile()).contains("standing by") ? second : first).killProcess();
                playRoom(client, paths);
                awaitArchive(client);
                expectedBodies = readBodies(client, paths);
            }
            commands.forEach(Command::killProcess);

            try (var cluster = restoreArchive("restored", archive);
                    var client = connectClient(cluster)) {
                assertThat(readBodies(client, paths)).isEqualTo(expectedBodies);
            }
        }
    }

    /** Plays, judges and closes a room, and adds the paths that a restore must answer alike. */
    private String playRoom(HostClient client, List<String> paths) throws Exception {
        String roomId = client.createRoom(new RoomSettings(1200, 3000)).get();
        List<ScriptedConnection> players = joinPlayers(
                client.createTokens(roomId, List.of("first", "second")).get());
        client.openQuestion(roomId, 1, ShowBackupIT.QUESTION).get();
        sendAnswers(players);
        client.awaitRuling(roomId, 1).get();
        client.disqualifyPlayer(roomId, 1, "first", "test").get();
        client.closeRoom(roomId).get();
        Stream.of("", "/ruling", "/outcome", "/answers")
                .forEach(suffix -> paths.add("/v1/rooms/" + roomId + "/questions/1" + suffix));
        return roomId;
    }

    private void playShow(HostClient client, List<String> paths) throws Exception {
        String showId = client.shows()
                .createShow(ShowRequest.ofExpectedPlayers(100_000))
                .get();
        List<ScriptedConnection> players = joinPlayers(
                client.shows().createTokens(showId, List.of("a", "b", "c", "d")).get());
        client.shows().openQuestion(showId, 1, ShowBackupIT.QUESTION).get();
        sendAnswers(players);
        client.shows().awaitWholeRuling(showId, 1).get();
        Stream.of("/ruling", "/answers/d")
                .forEach(suffix -> paths.add("/v1/shows/" + showId + "/questions/1" + suffix));
    }

    private List<ScriptedConnection> joinPlayers(List<PlayerGrant> grants) throws InterruptedException {
        List<ScriptedConnection> players = new ArrayList<>();
        for (PlayerGrant grant : grants) {
            players.add(ScriptedConnection.joinRoom(playerClient, grant, 0, "session"));
        }
        return players;
    }

    private static void sendAnswers(List<ScriptedConnection> players) throws InterruptedException {
        for (int index = 0; index < players.size(); index++) {
            players.get(index).sendAnswer(1, 1_000 + index, "a");
        }
    }

    private FeedConsumer startConsumer(HostClient client) {
        return FeedConsumer.startArchivedEvents(
                client, _ -> null, (_, _, page) -> archivedEvents.addAll(page.events()));
    }

    /** Waits until the consumer has had the last event of every partition. */
    private void awaitArchive(HostClient client) throws Exception {
        for (String partition : client.listFeedPartitions().get()) {
            List<FeedEvent> events =
                    client.readFeedEvents(partition, null, 0, 1000).get().events();
            Polling.waitUntil(
                    () -> events.isEmpty() || archivedEvents.contains(events.getLast()),
                    "the archive of partition=" + partition,
                    TIMEOUT);
        }
    }

    private LocalCluster restoreArchive(String name, String archive, Object... options) throws Exception {
        Path backup = directory.resolve(name + ".backup");
        startBackup(List.of("--from", archive, "--output", backup), options).assertExit(0, "Saved");
        LocalCluster.initializeDirectory(directory.resolve(name), 1, BackupFile.readClusterSettings(backup));
        LocalCluster cluster = LocalCluster.start(LocalClusterOptions.of(directory.resolve(name), 1));
        runCommand("restore", "--cluster", cluster.getManifestFile(), "--backup", backup);
        return cluster;
    }

    private Command startFollower(LocalCluster cluster, String archive, Object... options) throws IOException {
        return startBackup(List.of("--follow", archive, "--cluster", cluster.getManifestFile()), options);
    }

    private Command startBackup(List<Object> arguments, Object... options) throws IOException {
        Path logFile = directory.resolve("backup-" + commands.size() + ".log");
        ProcessBuilder builder = new ProcessBuilder(JavaCommand.buildCommand(
                        List.of(),
                        List.of("-Xmx256m", "--enable-native-access=ALL-UNNAMED"),
                        Stream.of(Stream.of("backup"), arguments.stream(), Stream.of(options))
                                .flatMap(words -> words.map(String::valueOf))
                                .toList()))
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile());
        builder.environment().keySet().removeIf(name -> name.startsWith("AWS_"));
        builder.environment().putAll(environment);
        commands.add(new Command(builder.start(), logFile));
        return commands.getLast();
    }

    private static HostClient connectClient(LocalCluster cluster) throws IOException {
        var manifest = cluster.getManifest();
        return new HostClient(HostClientOptions.of(
                manifest.nodes().stream()
                        .map(node -> URI.create(node.httpUrl()))
                        .toList(),
                manifest.apiKey()));
    }

    private static String getPartition(String roomId) {
        return Integer.toString(RoomIds.parseShard(roomId));
    }

    private static FeedEventPage readFeed(HostClient client, String roomId) {
        return client.readFeedEvents(getPartition(roomId), null, 0, 1000).join();
    }

    /** Returns the highest lag of the nodes that respond. */
    private static double readLagSeconds(HostClient client) {
        return Stream.of(0, 1, 2)
                .flatMap(node -> client.sendOnce(node, "GET", "/metrics", null)
                        .handle((response, failure) -> failure == null ? new String(response.body(), UTF_8) : "")
                        .join()
                        .lines())
                .filter(line -> line.startsWith("fairbuzz_archive_lag_seconds "))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.indexOf(' '))))
                .max()
                .orElseThrow();
    }

    private static Map<String, String> readBodies(HostClient client, List<String> paths) {
        Map<String, String> bodies = new HashMap<>();
        for (String path : paths) {
            byte[] body = client.sendWithRetry("GET", path, null)
                    .join()
                    .requireSuccess()
                    .body();
            bodies.put(path, new String(body, UTF_8));
        }
        return bodies;
    }
}
