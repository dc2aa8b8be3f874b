package io.fairbuzz.cli.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.fairbuzz.cli.Main;
import io.fairbuzz.cli.backup.BackupFile;
import io.fairbuzz.cli.launcher.LocalCluster;
import io.fairbuzz.cli.launcher.LocalClusterOptions;
import io.fairbuzz.cli.launcher.NodeSlot;
import io.fairbuzz.cli.quiz.ScriptedConnection;
import io.fairbuzz.client.host.HostClient;
import io.fairbuzz.loadtest.faults.Polling;
import io.fairbuzz.loadtest.faults.TcpProxy;
import io.fairbuzz.protocol.cluster.ClusterManifest;
import io.fairbuzz.protocol.host.FeedEvent;
import io.fairbuzz.protocol.host.HostJson;
import io.fairbuzz.protocol.host.PlayerPage;
import io.fairbuzz.protocol.host.QuestionBody;
import io.fairbuzz.protocol.host.RoomRequest;
import io.fairbuzz.protocol.host.RoomSettings;
import io.fairbuzz.protocol.host.TokenResponse;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Opens what releases 0.1.0 and 0.2.0 have just stored, with all nodes stopped for the upgrade. */
@Tag("slow")
@Timeout(240)
@EnabledIfEnvironmentVariable(named = "FAIRBUZZ_0_1_BIN", matches = ".+")
@EnabledIfEnvironmentVariable(named = "FAIRBUZZ_0_2_BIN", matches = ".+")
class StoppedUpgradeIT {
    private static final QuestionBody LARGE_QUESTION = QuestionBody.of("a".repeat(16_000));
    private static final RoomRequest NAMED_ROOM =
            RoomRequest.of(RoomSettings.DEFAULT).withName("final").withRetentionS(3600);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private final HttpClient httpClient = HttpClient.newHttpClient();
    private ReleasedLauncher firstRelease;
    private ReleasedLauncher secondRelease;
    private Path clusterDirectory;

    private interface IndexedTask<T> {
        T runTask(int index) throws Exception;
    }

    @BeforeEach
    void resolvePaths() {
        firstRelease = new ReleasedLauncher("FAIRBUZZ_0_1_BIN", directory);
        secondRelease = new ReleasedLauncher("FAIRBUZZ_0_2_BIN", directory);
        clusterDirectory = directory.resolve("cluster");
    }

    @AfterEach
    void closeConnections() {
        httpClient.shutdownNow();
    }

    /** Release 0.1.0 stored no roster, and the large prompts give its replicas snapshots at different log indexes. */
    @Test
    void rosterMigrationKeepsEveryListedPlayerAndUndoesNoRemoval() throws Exception {
        List<String> roomIds;
        try (var cluster = firstRelease.startCluster(clusterDirectory, 3);
                var client = StoredFixture.connectClient(cluster.getManifest())) {
            roomIds = runConcurrently(600, _ -> {
                String roomId = HostJson.MAPPER
                        .readTree(client.sendWithRetry("POST", "/v1/rooms", HostJson.encode(Map.of()))
                                .join()
                                .body())
                        .get("room_id")
                        .asText();
                ScriptedConnection player = joinPlayer(client, roomId, "ana");
                for (int question = 1; question <= 3; question++) {
                    client.sendWithRetry(
                                    "PUT",
                                    "/v1/rooms/" + roomId + "/questions/" + question,
                                    HostJson.encode(LARGE_QUESTION))
                            .join();
                    player.awaitFrame("prompt", question);
                    player.sendFrame(Map.of("type", "pass", "question", question));
                    player.awaitFrame("ruling", question);
                }
                releaseSeat(client, roomId, player);
                return roomId;
            });
        }
        List<Boolean> wasListed;
        try (var cluster = secondRelease.startCluster(clusterDirectory, 3);
                var client = StoredFixture.connectClient(cluster.getManifest())) {
            runConcurrently(roomIds.size(), index -> {
                for (int question = 4; question <= 7; question++) {
                    publishRuling(client, roomIds.get(index), question, LARGE_QUESTION);
                }
                return index;
            });
            wasListed = runConcurrently(roomIds.size(), index -> isListedByAnyNode(client, roomIds.get(index), "ana"));
        }
        assertThat(wasListed).contains(true);

        try (var cluster = LocalCluster.start(LocalClusterOptions.of(clusterDirectory, 3));
                var client = StoredFixture.connectClient(cluster)) {
            // The migration runs in the first seconds.
            long endNanos = System.nanoTime() + 10_000_000_000L;
            runConcurrently(30, index -> {
                for (int count = 0; System.nanoTime() - endNanos < 0; count++) {
                    joinPlayer(client, roomIds.get(index), "removed" + count);
                    client.removePlayer(roomIds.get(index), "removed" + count).join();
                }
                return index;
            });

            runConcurrently(roomIds.size(), index -> {
                List<String> expectedIds = listPlayerIds(client, 0, roomIds.get(index));
                assertThat(expectedIds).isSubsetOf("ana").hasSizeGreaterThanOrEqualTo(wasListed.get(index) ? 1 : 0);
                assertThat(listPlayerIds(client, 1, roomIds.get(index))).isEqualTo(expectedIds);
                assertThat(listPlayerIds(client, 2, roomIds.get(index))).isEqualTo(expectedIds);
                return index;
            });
        }
    }

    /** The nodes are 16 ms apart, so that removals commit while a page of the roster is in flight. */
    @Test
    void rosterMigrationUndoesNoRemovalThatOverlapsIt() throws Exception {
        List<String> roomIds;
        ClusterManifest manifest;
        try (var cluster = secondRelease.startCluster(clusterDirectory, 3);
                var client = StoredFixture.connectClient(cluster.getManifest())) {
            manifest = cluster.getManifest();
            roomIds = runConcurrently(60, _ -> client.createRoom(NAMED_ROOM).join());
        }
        int basePort = URI.create(manifest.nodes().getFirst().httpUrl()).getPort();
        List<TcpProxy> proxies = new ArrayList<>();
        for (int index = 0; index < 3; index++) {
            proxies.add(new TcpProxy(new NodeSlot(index, basePort).getPeerPort(), _ -> Duration.ofMillis(8)));
        }
        var start = new FutureTask<>(() -> LocalCluster.start(LocalClusterOptions.of(clusterDirectory, 3)
                .withBasePort(basePort)
                .withNodeSettings(slot ->
                        Map.of("peer.advertise", proxies.get(slot.index()).getAddress()))));
        Thread.ofVirtual().start(start);
        try (var client = StoredFixture.connectClient(manifest)) {
            // The migration starts within 2 s of a shard's first leader, so the removals cannot wait for ready nodes.
            var end = new FutureTask<>(() -> {
                start.get();
                Thread.sleep(6000);
                return null;
            });
            Thread.ofVirtual().start(end);
            runConcurrently(roomIds.size(), roomIds.size(), index -> {
                String roomId = roomIds.get(index);
                Polling.waitUntil(() -> isServed(client, roomId), "the first read of the room", Duration.ofSeconds(90));
                for (int count = 0; !end.isDone(); count++) {
                    joinPlayer(client, roomId, "removed" + count);
                    // Otherwise all rooms' removals share a few log entries.
                    Thread.sleep((index + 7L * count) % 40);
                    client.removePlayer(roomId, "removed" + count).join();
                }
                return index;
            });

            assertThat(roomIds)
                    .allSatisfy(roomId -> IntStream.range(0, 3)
                            .forEach(nodeIndex -> assertThat(listPlayerIds(client, nodeIndex, roomId))
                                    .isEmpty()));
        } finally {
            start.get().close();
            for (TcpProxy proxy : proxies) {
                proxy.close();
            }
        }
    }

    /** Release 0.2.0 would delete such a room at once, without the event on which a backend pays. */
    @Test
    void retentionClosesEachRoomThatRelease2RestoredWithOneEvent() throws Exception {
        Path backup = directory.resolve("cluster.backup");
        List<String> roomIds;
        try (var cluster = secondRelease.startCluster(directory.resolve("original"), 3);
                var client = StoredFixture.connectClient(cluster.getManifest())) {
            roomIds = runConcurrently(12, _ -> {
                String roomId = client.createRoom(NAMED_ROOM.withRetentionS(60)).join();
                publishRuling(client, roomId, 1, QuestionBody.of("?"));
                return roomId;
            });
            secondRelease.runCommand(true, "backup", "--cluster=" + cluster.manifestFile(), "--output=" + backup);
        }
        try (var cluster = secondRelease.startCluster(clusterDirectory, 3, "--for-backup=" + backup)) {
            secondRelease.runCommand(true, "restore", "--cluster=" + cluster.manifestFile(), "--backup=" + backup);
        }

        try (var cluster = LocalCluster.start(LocalClusterOptions.of(clusterDirectory, 3));
                var client = StoredFixture.connectClient(cluster)) {
            for (String roomId : roomIds) {
                Polling.waitUntil(
                        () -> readJson(client, "/v1/rooms/" + roomId)
                                .path("closed")
                                .asBoolean(),
                        "the close by retention",
                        Duration.ofSeconds(90));
                client.closeRoom(roomId).join();
                assertThat(readJson(client, "/v1/rooms/" + roomId + "/questions/1/outcome")
                                .path("judgements_may_be_missing")
                                .asBoolean())
                        .isTrue();
            }
            assertThat(readEvents(client))
                    .filteredOn(event -> event.type().equals("room_closed"))
                    .allMatch(FeedEvent::judgementsMayBeMissing)
                    .extracting(FeedEvent::roomId)
                    .containsExactlyInAnyOrderElementsOf(roomIds);
        }
    }

    @Test
    void clusterThatRelease2RestoredServesItsBackupAndReportsThatJudgementsMayBeMissing() throws Exception {
        StoredFixture fixture = new StoredFixture("release-0.2.0");
        // Shard 3 stays empty, like one without rooms in its backup.
        LocalCluster.initializeDirectory(
                clusterDirectory, 1, Map.of("cluster.read_only_shards", "0,1,2,3", "cluster.first_shard_id", "100"));
        try (var cluster = secondRelease.startCluster(clusterDirectory, 1)) {
            secondRelease.runCommand(
                    true,
                    "restore",
                    "--cluster=" + cluster.manifestFile(),
                    "--backup=" + fixture.getFile("backup.zip"));
        }

        try (var cluster = LocalCluster.start(LocalClusterOptions.of(clusterDirectory, 1));
                var client = StoredFixture.connectClient(cluster)) {
            String roomId = fixture.listRoomIds().getFirst();
            client.closeRoom(roomId).join();

            assertThat(readEvents(client))
                    .filteredOn(event -> event.judgementsMayBeMissing()
                            || (event.type().equals("room_closed")
                                    && event.roomId().equals(roomId)))
                    .singleElement()
                    .returns(roomId, FeedEvent::roomId)
                    .returns(true, FeedEvent::judgementsMayBeMissing);
            fixture.assertRestoredResponses(client);
        }
    }

    /** Release 0.2.0 does not read the idempotency keys of a restored backup, so it binds the key to a second room. */
    @Test
    void idempotencyKeyKeepsTheRoomThatRelease2CreatedAfterARestore() throws Exception {
        RoomRequest request = NAMED_ROOM.withIdempotencyKey("final:0");
        Path backup = directory.resolve("cluster.backup");
        String restoredRoomId;
        try (var cluster = secondRelease.startCluster(directory.resolve("original"), 1);
                var client = StoredFixture.connectClient(cluster.getManifest())) {
            restoredRoomId = client.createRoom(request).join();
            secondRelease.runCommand(true, "backup", "--cluster=" + cluster.manifestFile(), "--output=" + backup);
        }
        String expectedRoomId;
        try (var cluster = secondRelease.startCluster(clusterDirectory, 1, "--for-backup=" + backup);
                var client = StoredFixture.connectClient(cluster.getManifest())) {
            secondRelease.runCommand(true, "restore", "--cluster=" + cluster.manifestFile(), "--backup=" + backup);
            expectedRoomId = client.createRoom(request).join();
        }
        assertThat(expectedRoomId).isNotEqualTo(restoredRoomId);

        try (var cluster = LocalCluster.start(LocalClusterOptions.of(clusterDirectory, 1));
                var client = StoredFixture.connectClient(cluster)) {
            // The migration of the keys runs in the first seconds.
            for (int attempt = 0; attempt < 10; attempt++, Thread.sleep(300)) {
                assertThat(client.createRoom(request).join()).isEqualTo(expectedRoomId);
            }
            assertThat(client.openQuestion(expectedRoomId, 1, QuestionBody.of("?"))
                            .join())
                    .isTrue();
        }
    }

    /** Release 0.2.0 reads a backup page by page, while the shard changes. */
    @Test
    void backupThatRelease2TookDuringPlayKeepsRoomSettingsAndFeedEvents() throws Exception {
        Path backup = directory.resolve("cluster.backup");
        List<String> earlierRoomIds;
        List<List<String>> laterRoomIds;
        try (var cluster = secondRelease.startCluster(directory.resolve("original"), 1);
                var client = StoredFixture.connectClient(cluster.getManifest())) {
            earlierRoomIds = runConcurrently(1500, _ -> playRoom(client, LARGE_QUESTION));
            var export = new FutureTask<>(() -> secondRelease.runCommand(
                    true, "backup", "--cluster=" + cluster.manifestFile(), "--output=" + backup));
            Thread.ofVirtual().start(export);
            laterRoomIds = runConcurrently(
                    6,
                    first -> IntStream.iterate(first, _ -> !export.isDone(), index -> index + 6)
                            .<String>mapToObj(index -> {
                                voidQuestion(client, earlierRoomIds.get(index % earlierRoomIds.size()));
                                return playRoom(client, QuestionBody.of("?"));
                            })
                            .toList());
            export.get();
        }

        LocalCluster.initializeDirectory(clusterDirectory, 1, BackupFile.readClusterSettings(backup));
        try (var cluster = LocalCluster.start(LocalClusterOptions.of(clusterDirectory, 1));
                var client = StoredFixture.connectClient(cluster)) {
            assertThat(Main.createCommandLine()
                            .execute("restore", "--cluster=" + cluster.getManifestFile(), "--backup=" + backup))
                    .isZero();
            runConcurrently(earlierRoomIds.size(), index -> voidQuestion(client, earlierRoomIds.get(index)));

            Map<String, List<String>> eventTypes = readEvents(client).stream()
                    .collect(Collectors.groupingBy(
                            FeedEvent::roomId, Collectors.mapping(FeedEvent::type, Collectors.toList())));
            assertThat(earlierRoomIds)
                    .allSatisfy(roomId -> assertThat(eventTypes.get(roomId)).containsExactly("ruling", "judgement"));
            assertThat(laterRoomIds.stream()
                            .flatMap(List::stream)
                            .map(roomId -> client.sendWithRetry("GET", "/v1/rooms/" + roomId, null)
                                    .join()))
                    .filteredOn(response -> response.status() == 200)
                    .isNotEmpty()
                    .allSatisfy(response -> assertThat(response.body())
                            .asString()
                            .contains("\"name\":\"final\"", "\"retention_s\":3600"));
        }
    }

    private ScriptedConnection joinPlayer(HostClient client, String roomId, String playerId) throws Exception {
        byte[] grants = client.sendWithRetry(
                        "POST",
                        "/v1/rooms/" + roomId + "/tokens",
                        HostJson.encode(Map.of("player_ids", List.of(playerId))))
                .join()
                .body();
        return ScriptedConnection.joinRoom(
                httpClient,
                HostJson.decode(grants, TokenResponse.class).tokens().getFirst(),
                0,
                "session");
    }

    /** Release 0.1.0 loses a leave during a change of its primary, and release 0.2.0 would then await the seat for 5 minutes. */
    private void releaseSeat(HostClient client, String roomId, ScriptedConnection player) throws Exception {
        for (ScriptedConnection connection = player; ; connection = joinPlayer(client, roomId, "ana")) {
            connection.sendClose(1000, "leave");
            connection.closeCode.join();
            for (int attempt = 0; attempt < 60; attempt++, Thread.sleep(50)) {
                if (readJson(client, "/v1/rooms/" + roomId).get("player_count").asInt() == 0) {
                    return;
                }
            }
        }
    }

    private static JsonNode readJson(HostClient client, String target) {
        return client.sendWithRetry("GET", target, null).join().decodeBody(JsonNode.class);
    }

    private static boolean isServed(HostClient client, String roomId) {
        return client.sendWithRetry("GET", "/v1/rooms/" + roomId, null)
                .orTimeout(200, TimeUnit.MILLISECONDS)
                .handle((response, _) -> response != null && response.status() == 200)
                .join();
    }

    private static String playRoom(HostClient client, QuestionBody body) {
        String roomId = client.createRoom(NAMED_ROOM).join();
        publishRuling(client, roomId, 1, body);
        return roomId;
    }

    private static void publishRuling(HostClient client, String roomId, int question, QuestionBody body) {
        client.sendWithRetry("PUT", "/v1/rooms/" + roomId + "/questions/" + question, HostJson.encode(body))
                .join();
        client.awaitRuling(roomId, question).join();
    }

    private static int voidQuestion(HostClient client, String roomId) {
        int status = client.sendWithRetry(
                        "PUT", "/v1/rooms/" + roomId + "/questions/1/void", HostJson.encode(Map.of("reason", "leaked")))
                .join()
                .status();
        assertThat(status).isIn(200, 201);
        return status;
    }

    private static boolean isListedByAnyNode(HostClient client, String roomId, String playerId) {
        return IntStream.range(0, 3)
                .anyMatch(nodeIndex -> listPlayerIds(client, nodeIndex, roomId).contains(playerId));
    }

    private static List<String> listPlayerIds(HostClient client, int nodeIndex, String roomId) {
        byte[] body = client.sendWithRetry(nodeIndex, "GET", "/v1/rooms/" + roomId + "/players", null)
                .join()
                .body();
        return HostJson.decode(body, PlayerPage.class).players().stream()
                .map(player -> player.playerId())
                .toList();
    }

    private static List<FeedEvent> readEvents(HostClient client) {
        List<FeedEvent> events = new ArrayList<>();
        for (String partition : client.listFeedPartitions().join()) {
            for (var page = client.readFeedEvents(partition, null, 0, 10_000).join();
                    !page.events().isEmpty();
                    page = client.readFeedEvents(partition, page.cursor(), 0, 10_000)
                            .join()) {
                events.addAll(page.events());
            }
        }
        return events;
    }

    private static <T> List<T> runConcurrently(int count, IndexedTask<T> task) throws Exception {
        return runConcurrently(count, 30, task);
    }

    private static <T> List<T> runConcurrently(int count, int threadCount, IndexedTask<T> task) throws Exception {
        List<T> results = new ArrayList<>();
        try (var executor = Executors.newFixedThreadPool(threadCount)) {
            for (Future<T> result : executor.invokeAll(IntStream.range(0, count)
                    .<Callable<T>>mapToObj(index -> () -> task.runTask(index))
                    .toList())) {
                results.add(result.get());
            }
        }
        return results;
    }
}
