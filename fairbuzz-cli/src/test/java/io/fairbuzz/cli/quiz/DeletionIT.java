package io.fairbuzz.cli.quiz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.loadtest.faults.Polling;
import io.fairbuzz.protocol.host.FeedEvent;
import io.fairbuzz.protocol.host.QuestionBody;
import io.fairbuzz.protocol.host.RoomRequest;
import io.fairbuzz.protocol.host.RoomSettings;
import io.fairbuzz.protocol.host.Ruling;
import io.fairbuzz.server.storage.Directories;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Searches the nodes' data directories for the bytes of deleted rooms and erased players. */
@Tag("slow")
class DeletionIT extends QuizFixture {
    private final SplittableRandom random = new SplittableRandom(1);

    @Override
    Map<String, String> getNodeSettings() {
        return Map.of("storage.erasure_interval_s", "1", "storage.retention_s", "86400");
    }

    @Test
    void deletedDataLeavesEveryDiskAndStaysDeletedWhenAnOldDiskReturns(@TempDir Path oldDisk) throws Exception {
        String keptRoomId = roomId;
        String keptMarker = playQuestion();
        Ruling keptRuling = awaitRuling(1);
        createRoom();
        String storedRoomId = roomId;
        String storedMarker = playQuestion();

        // This room is only in the logs. Its erasure moves the others into table files and snapshots.
        createRoom();
        String loggedMarker = playQuestion();
        assertThat(findFiles(loggedMarker)).anyMatch(file -> file.contains("/log/"));
        host.deleteRoom(roomId).get();
        waitUntilErased(loggedMarker);
        assertThat(findFiles(storedMarker)).anyMatch(file -> file.contains("/snapshots/"));

        String primary = host.getRoom(storedRoomId).get().primary();
        Path dataDirectory = Path.of(manifest.nodes().stream()
                .filter(node -> node.nodeId().equals(primary))
                .findFirst()
                .orElseThrow()
                .dataDir());
        cluster.killNode(primary);
        copyDirectory(dataDirectory, oldDisk);
        cluster.restartNode(primary);
        cluster.waitUntilReady(primary);
        host.deleteRoom(storedRoomId).get();
        assertGone(storedRoomId);
        waitUntilErased(storedMarker);

        cluster.killNode(primary);
        Directories.deleteRecursively(dataDirectory);
        copyDirectory(oldDisk, dataDirectory);
        assertThat(findFiles(storedMarker)).isNotEmpty();
        cluster.restartNode(primary);
        cluster.waitUntilReady(primary);
        assertGone(storedRoomId);
        waitUntilErased(storedMarker);

        assertThat(findFiles(keptMarker)).isNotEmpty();
        assertThat(host.awaitRuling(keptRoomId, 1).get()).isEqualTo(keptRuling);
        List<FeedEvent> events =
                host.readFeedEvents(getPartition(), null, 0, 100).get().events();
        assertThat(events.getLast().position()).isEqualTo(events.size());
        assertThat(events)
                .filteredOn(event -> event.roomId().equals(storedRoomId))
                .extracting(FeedEvent::type)
                .containsExactly("erased", "erased", "room_closed", "room_deleted");
    }

    @Test
    void anInstalledSnapshotIsErasedAndTheGaugeIsPositiveUntilThen() throws Exception {
        String storedRoomId = roomId;
        String storedMarker = playQuestion();
        // This erasure truncates the logs, so that an empty replica has to install a snapshot.
        createRoom();
        String loggedMarker = playQuestion();
        host.deleteRoom(roomId).get();
        waitUntilErased(loggedMarker);
        cluster.killNode("n3");
        Directories.deleteRecursively(Path.of(manifest.nodes().getLast().dataDir()));
        cluster.restartNode("n3");
        cluster.waitUntilReady("n3");
        assertThat(findFiles(storedMarker)).anyMatch(file -> file.contains("/n3/") && file.contains("/snapshots/"));

        host.deleteRoom(storedRoomId).get();
        assertGone(storedRoomId);
        waitUntilGaugesAreZero();
        assertThat(findFiles(storedMarker)).isEmpty();
    }

    @Test
    void aFollowerThatHasNotAppliedTheDeletionReportsAPendingErasure() throws Exception {
        String marker = playQuestion();
        host.deleteRoom(roomId).get();
        for (int nodeIndex = 0; nodeIndex < 3; nodeIndex++) {
            String directory = "/" + manifest.nodes().get(nodeIndex).nodeId() + "/";
            assertThat(isGaugeZero(nodeIndex) ? findFiles(marker) : List.<String>of())
                    .noneMatch(file -> file.contains(directory));
        }
        waitUntilErased(marker);
    }

    @Test
    void anErasedPlayerLeavesEveryDiskAndChangesNoRuling() throws Exception {
        String marker = createMarker();
        String reason = createMarker();
        var erased = joinRoom(marker, 0);
        var disqualified = joinRoom("disqualified", 1);
        var winner = joinRoom("winner", 2);
        host.openQuestion(
                        roomId,
                        1,
                        QUESTION.withExcludedPlayers(List.of(marker))
                                .withAllowedPlayers(List.of(marker, "disqualified", "winner")))
                .get();
        erased.sendAnswer(1, 1_000, marker);
        erased.awaitFrame("refusal", 1);
        disqualified.sendAnswer(1, 1_000, "a");
        winner.sendAnswer(1, 2_000, "a");
        Ruling expectedRuling = awaitRuling(1);
        host.disqualifyPlayer(roomId, 1, "disqualified", reason).get();
        host.banPlayer(roomId, "disqualified", reason).get();
        // This erasure moves the room into table files and snapshots.
        host.erasePlayer(roomId, "unknown").get();
        waitUntilGaugesAreZero();
        assertThat(findFiles(marker)).anyMatch(file -> file.contains("/snapshots/"));
        assertThat(findFiles(reason)).anyMatch(file -> file.contains("/snapshots/"));

        String primary = host.getRoom(roomId).get().primary();
        cluster.killNode(primary);
        host.erasePlayer(roomId, marker).get();
        host.closeRoom(roomId).get();
        host.erasePlayer(roomId, "disqualified").get();
        cluster.restartNode(primary);
        cluster.waitUntilReady(primary);
        waitUntilGaugesAreZero();

        assertThat(findFiles(marker)).isEmpty();
        assertThat(findFiles(reason)).isEmpty();
        assertThat(awaitRuling(1)).isEqualTo(expectedRuling);
        assertThat(host.getOutcome(roomId, 1).get().winner()).isEqualTo("winner");
        assertThat(host.listAnswers(roomId, 1, null, 9).get().answers())
                .map(answer -> answer.playerId() + " " + answer.evidence().has("erased") + " "
                        + answer.evidence().has("round_trip_us"))
                .containsExactly("disqualified true false", "winner false true");
    }

    private void waitUntilGaugesAreZero() throws Exception {
        Polling.waitUntil(
                () -> IntStream.range(0, 3).allMatch(this::isGaugeZero), "no pending erasure", Duration.ofSeconds(60));
    }

    private String createMarker() {
        return Long.toUnsignedString(random.nextLong(), 36);
    }

    private boolean isGaugeZero(int nodeIndex) {
        return new String(
                        host.sendOnce(nodeIndex, "GET", "/metrics", null).join().body(), UTF_8)
                .contains("\nfairbuzz_erasure_pending_replicas 0");
    }

    @Test
    void retentionDeletesAnIdleRoom() throws Exception {
        assertThat(host.getRoom(roomId).get().retentionS()).isEqualTo(86_400);
        roomId = host.createRoom(RoomRequest.of(RoomSettings.DEFAULT).withRetentionS(10))
                .get();
        String marker = playQuestion();
        long closedAt = System.nanoTime();
        host.closeRoom(roomId).get();
        waitUntilErased(marker);
        assertThat(Duration.ofNanos(System.nanoTime() - closedAt)).isGreaterThan(Duration.ofSeconds(10));
        assertGone(roomId);
    }

    /** Puts every room into shard 0, so that they share its files. */
    @BeforeEach
    @Override
    void createRoom() throws Exception {
        do {
            super.createRoom();
        } while (!getPartition().equals("0"));
    }

    /** Returns incompressible text that is in the player ID, prompt, choice and reasons of the room. */
    private String playQuestion() throws Exception {
        String marker = createMarker();
        var player = joinRoom(marker, 0);
        host.openQuestion(roomId, 1, QuestionBody.of(marker).withMinReactionMs(0))
                .get();
        player.sendAnswer(1, 1_000, marker);
        awaitRuling(1);
        host.disqualifyPlayer(roomId, 1, marker, marker).get();
        host.banPlayer(roomId, "z" + marker, marker).get();
        return marker;
    }

    private void assertGone(String deletedRoomId) throws Exception {
        // The ruling is first, because any other read makes a replica catch up.
        for (String suffix : List.of(
                "/questions/1/ruling",
                "",
                "/players",
                "/questions",
                "/questions/1",
                "/questions/9/ruling",
                "/questions/1/outcome",
                "/questions/1/certificate",
                "/questions/1/answers",
                "/questions/1/answers/a")) {
            for (int nodeIndex = 0; nodeIndex < manifest.nodes().size(); nodeIndex++) {
                assertThat(host.sendWithRetry(nodeIndex, "GET", "/v1/rooms/" + deletedRoomId + suffix, null)
                                .get()
                                .status())
                        .as(suffix)
                        .isEqualTo(410);
            }
        }
        assertProblem(host.createTokens(deletedRoomId, List.of("a")), "room_deleted");
        assertProblem(host.openQuestion(deletedRoomId, 2, QUESTION), "room_deleted");
    }

    private void waitUntilErased(String marker) throws Exception {
        long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(60);
        while (!findFiles(marker).isEmpty() && System.nanoTime() < deadline) {
            Thread.sleep(500);
        }
        assertThat(findFiles(marker)).isEmpty();
    }

    private List<String> findFiles(String marker) throws IOException {
        List<String> command = new ArrayList<>(List.of("grep", "-rlsF", marker));
        manifest.nodes().forEach(node -> command.add(node.dataDir()));
        try (var output = new ProcessBuilder(command).start().inputReader(UTF_8)) {
            return output.lines().toList();
        }
    }

    private static void copyDirectory(Path source, Path target) throws Exception {
        assertThat(new ProcessBuilder("cp", "-a", source + "/.", target.toString())
                        .start()
                        .waitFor())
                .isZero();
    }
}
