package io.fairbuzz.cli.backup;

import static io.fairbuzz.cli.backup.BackupIT.connectClient;
import static io.fairbuzz.cli.backup.BackupIT.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fairbuzz.cli.backup.RestoreHistory.RestoredRoom;
import io.fairbuzz.cli.cluster.AdminClient;
import io.fairbuzz.cli.launcher.LocalCluster;
import io.fairbuzz.cli.launcher.LocalClusterOptions;
import io.fairbuzz.client.host.FeedConsumer;
import io.fairbuzz.client.host.HostClient;
import io.fairbuzz.client.host.HostClientOptions;
import io.fairbuzz.loadtest.faults.Polling;
import io.fairbuzz.protocol.host.FeedEvent;
import io.fairbuzz.protocol.host.HostJson;
import io.fairbuzz.protocol.host.Outcome;
import io.fairbuzz.protocol.host.QuestionBody;
import io.fairbuzz.protocol.host.RoomPage;
import io.fairbuzz.protocol.host.RoomRequest;
import io.fairbuzz.protocol.host.RoomSettings;
import io.fairbuzz.protocol.host.RoomSummary;
import io.fairbuzz.protocol.signing.Certificate;
import io.fairbuzz.protocol.signing.SigningKeySet;
import io.fairbuzz.server.auth.KeyFile;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Backs up a cluster while players answer and hosts judge, close and delete rooms, and restores it across a crash. */
@Tag("slow")
@Timeout(300)
class RestoreHistoryIT {
    private static final int HOST_COUNT = 8;
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private final Map<String, RoomRequest> requestsByRoom = new ConcurrentHashMap<>();
    private final AtomicInteger roomCount = new AtomicInteger();
    private volatile boolean playing = true;
    private Map<String, List<FeedEvent>> feedsBefore;
    private Map<String, List<FeedEvent>> feedsAfter;
    private SigningKeySet signingKeys;

    @Test
    void restoresOneMomentOfEachShardAndDeliversEveryClosing() throws Exception {
        Path backup = directory.resolve("rulings.backup");
        saveBackupUnderLoad(backup);

        Path restoredDirectory = directory.resolve("restored");
        LocalCluster.initializeDirectory(
                restoredDirectory,
                3,
                BackupFile.readClusterSettings(backup),
                KeyFile.read(directory.resolve("original/keys/client-keys.json")));
        try (var cluster = LocalCluster.start(LocalClusterOptions.of(restoredDirectory, 3));
                var host = connectClient(cluster)) {
            restoreWithInterruption(cluster, host, backup);
            var history = new RestoreHistory(feedsBefore, feedsAfter, readFeeds(host), readRooms(host));
            assertThat(history.findViolations()).isEmpty();
            assertThat(host.getSigningKeys().join()).isEqualTo(signingKeys);
            assertThat(countEvents(history.restoredFeeds()))
                    .isStrictlyBetween(countEvents(feedsBefore), countEvents(feedsAfter));
            System.out.printf(
                    "rooms=%d events_before=%d events_restored=%d events_after=%d%n",
                    history.rooms().size(),
                    countEvents(feedsBefore),
                    countEvents(history.restoredFeeds()),
                    countEvents(feedsAfter));

            List<String> openRoomIds = history.rooms().keySet().stream()
                    .filter(roomId -> !history.rooms().get(roomId).closed())
                    .toList();
            Outcome outcome = history.rooms().values().stream()
                    .flatMap(room -> room.outcomes().stream())
                    .filter(candidate -> candidate.winner() != null)
                    .findFirst()
                    .orElseThrow();
            host.disqualifyPlayer(outcome.roomId(), outcome.question(), outcome.winner(), "repeated")
                    .join();
            openRoomIds.forEach(roomId -> host.closeRoom(roomId).join());
            assertThat(runCommand("restore", "--cluster", cluster.getManifestFile(), "--backup", backup))
                    .isZero();
            assertThat(readRooms(host).values()).allMatch(RestoredRoom::closed);
            Certificate certificate = host.getCertificate(outcome.roomId(), outcome.question())
                    .join()
                    .orElseThrow()
                    .verify(signingKeys);
            assertThat(certificate.judgementsMayBeMissing()).isTrue();
            assertThat(certificate.winner()).isNotEqualTo(outcome.winner());
            assertConsumerGetsClosings(host, openRoomIds);
            assertCheckDetectsDefects(history);
        }
    }

    private void saveBackupUnderLoad(Path backup) throws Exception {
        try (var cluster = LocalCluster.start(LocalClusterOptions.of(directory.resolve("original"), 3));
                var host = connectClient(cluster);
                var executor = Executors.newCachedThreadPool()) {
            Path workload = Files.writeString(
                    directory.resolve("workload.json"),
                    BackupIT.WORKLOAD.replace("\"rounds\": 4", "\"rounds\": 8, \"judgement_share\": 0.5"));
            var load = executor.submit(() -> BackupIT.runLoad(cluster, workload, directory.resolve("load")));
            Polling.waitUntil(
                    () -> readFeeds(host).values().stream()
                                    .flatMap(List::stream)
                                    .filter(event -> event.winner() != null)
                                    .count()
                            >= 24,
                    "rulings with winners",
                    TIMEOUT);
            var hosts = IntStream.range(0, HOST_COUNT)
                    .mapToObj(_ -> CompletableFuture.runAsync(() -> playRooms(host), executor))
                    .toList();
            try {
                waitForFurtherRooms();
                feedsBefore = readFeeds(host);
                assertThat(runCommand("backup", "--cluster", cluster.getManifestFile(), "--output", backup))
                        .isZero();
                waitForFurtherRooms();
            } finally {
                playing = false;
            }
            hosts.forEach(CompletableFuture::join);
            assertThat(load.get()).isZero();
            feedsAfter = readFeeds(host);
            signingKeys = host.getSigningKeys().join();
        }
    }

    private void waitForFurtherRooms() throws Exception {
        int expectedCount = roomCount.get() + 100;
        Polling.waitUntil(() -> roomCount.get() >= expectedCount, expectedCount + " rooms", TIMEOUT);
    }

    private void playRooms(HostClient host) {
        while (playing) {
            int index = roomCount.incrementAndGet();
            RoomRequest request = RoomRequest.of(RoomSettings.DEFAULT).withIdempotencyKey("room-" + index);
            String roomId = host.createRoom(request).join();
            requestsByRoom.put(roomId, request);
            // The prompts make each shard's backup several pages long.
            host.openQuestion(roomId, 1, QuestionBody.of("a".repeat(16_000))).join();
            host.awaitRuling(roomId, 1).join();
            if (index % 2 == 0) {
                host.voidQuestion(roomId, 1, "test").join();
            }
            if (index % 3 > 0) {
                host.closeRoom(roomId).join();
            }
            if (index % 5 == 0) {
                host.deleteRoom(roomId).join();
            }
        }
    }

    private static void restoreWithInterruption(LocalCluster cluster, HostClient host, Path backup) throws Exception {
        var manifest = cluster.getManifest();
        try (var file = new BackupFile(backup);
                var admin = new AdminClient(HostClientOptions.of(
                        List.of(URI.create(manifest.nodes().getFirst().httpUrl())), manifest.apiKey()))) {
            byte[] page = file.readPage(0, file.getPageCounts().get(0) - 1).encode();
            admin.importPage(0, file.computeId(), 0, false, page);
            assertThatThrownBy(() -> admin.importPage(0, "0", 1, true, page))
                    .hasMessageContaining("holds another backup");
            restartNode(cluster, "n1");
            assertThat(admin.getStatus().risks()).anyMatch(risk -> risk.contains("restore"));
            assertThat(host.sendOnce(0, "GET", "/v1/feeds/0/events", null)
                            .join()
                            .status())
                    .isEqualTo(503);

            assertThat(runCommand("restore", "--cluster", cluster.getManifestFile(), "--backup", backup))
                    .isZero();
            assertThat(admin.getStatus().risks()).noneMatch(risk -> risk.contains("restore"));

            long checkpointId = admin.createCheckpoint(0);
            // Any replica may hold the checkpoint.
            for (String nodeId : List.of("n1", "n2", "n3")) {
                restartNode(cluster, nodeId);
            }
            assertThatThrownBy(() -> admin.exportPage(0, checkpointId, new byte[0]))
                    .hasMessageContaining("holds checkpoint_id");
        }
    }

    private static void restartNode(LocalCluster cluster, String nodeId) throws Exception {
        cluster.killNode(nodeId);
        cluster.restartNode(nodeId);
        cluster.waitUntilReady(nodeId);
    }

    /** The consumer has processed everything that the original cluster published. */
    private void assertConsumerGetsClosings(HostClient host, List<String> expectedRoomIds) throws Exception {
        List<FeedEvent> events = new CopyOnWriteArrayList<>();
        try (var _ = FeedConsumer.startEvents(
                host,
                partition -> String.valueOf(
                        feedsAfter.getOrDefault(partition, List.of()).size()),
                (_, _, page) -> events.addAll(page.events()))) {
            Polling.waitUntil(() -> events.size() > expectedRoomIds.size(), "one judgement and each closing", TIMEOUT);
        }
        assertThat(events)
                .allMatch(FeedEvent::judgementsMayBeMissing)
                .filteredOn(event -> event.type().equals("room_closed"))
                .map(FeedEvent::roomId)
                .containsExactlyInAnyOrderElementsOf(expectedRoomIds);
    }

    /** Modifies {@code history}. */
    private static void assertCheckDetectsDefects(RestoreHistory history) {
        RestoredRoom room = history.rooms().values().stream()
                .filter(candidate -> !candidate.closed()
                        && candidate.outcomes().size() == 1
                        && candidate.outcomes().getFirst().voided())
                .findFirst()
                .orElseThrow();
        String roomId = room.retriedRoomId();
        Map.of(
                        "wrong closed",
                        new RestoredRoom(true, room.outcomes(), roomId),
                        "wrong rulings",
                        new RestoredRoom(false, List.of(), roomId),
                        "wrong judgements",
                        replaceOutcomeField(room, "judgements", List.of()),
                        "wrong judgements_may_be_missing",
                        replaceOutcomeField(room, "judgements_may_be_missing", false),
                        "lost idempotency_key",
                        new RestoredRoom(false, room.outcomes(), "other"))
                .forEach((expectedKind, defectiveRoom) -> {
                    history.rooms().put(roomId, defectiveRoom);
                    assertThat(history.findViolations())
                            .singleElement()
                            .asString()
                            .startsWith(expectedKind + ":");
                });
        history.rooms().remove(roomId);
        assertThat(history.findViolations()).singleElement().asString().startsWith("wrong existence");
        history.restoredFeeds().put("0", history.restoredFeeds().get("0").subList(1, 2));
        assertThat(history.findViolations())
                .anyMatch(text -> text.startsWith("lost events"))
                .anyMatch(text -> text.startsWith("changed event"));
    }

    private static RestoredRoom replaceOutcomeField(RestoredRoom room, String field, Object value) {
        ObjectNode outcome = HostJson.MAPPER.valueToTree(room.outcomes().getFirst());
        return new RestoredRoom(
                room.closed(),
                List.of(HostJson.decode(HostJson.encode(outcome.putPOJO(field, value)), Outcome.class)),
                room.retriedRoomId());
    }

    private Map<String, RestoredRoom> readRooms(HostClient host) {
        Map<String, RestoredRoom> rooms = new HashMap<>();
        String after = null;
        do {
            RoomPage page = host.listRooms(after, 1000).join();
            for (RoomSummary room : page.rooms()) {
                RoomRequest request = requestsByRoom.get(room.roomId());
                rooms.put(
                        room.roomId(),
                        new RestoredRoom(
                                room.closed(),
                                IntStream.rangeClosed(1, room.lastQuestion())
                                        .mapToObj(question -> host.getOutcome(room.roomId(), question)
                                                .join())
                                        .toList(),
                                request == null
                                        ? room.roomId()
                                        : host.createRoom(request).join()));
            }
            after = page.next();
        } while (after != null);
        return rooms;
    }

    private static Map<String, List<FeedEvent>> readFeeds(HostClient host) {
        return host.listFeedPartitions().join().stream()
                .collect(Collectors.toMap(
                        partition -> partition,
                        partition -> host.readFeedEvents(partition, null, 0, 10_000)
                                .join()
                                .events()));
    }

    private static int countEvents(Map<String, List<FeedEvent>> feeds) {
        return feeds.values().stream().mapToInt(List::size).sum();
    }
}
