package io.fairbuzz.server.replication.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.model.ResetEpochs;
import io.fairbuzz.server.replication.NodeInventory;
import io.fairbuzz.server.replication.ReplicatedLog;
import io.fairbuzz.server.replication.ReplicationOptions;
import io.fairbuzz.server.replication.ReplicationService;
import io.fairbuzz.server.replication.storage.ReplicaDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node "a" is down, and "b" must show that its disk is current: with a {@code ShutdownToken} or a {@link DiskConfirmation}. */
@Tag("slow")
class CurrentDiskTest {
    private static final List<String> MEMBERS = List.of("a", "b", "c");

    @TempDir
    Path directory;

    private TestGroup group;

    @BeforeEach
    void startGroup() {
        group = new TestGroup(directory, new ReplicationOptions(250, 1 << 20, 32 << 20));
        group.startNodes(MEMBERS);
        group.commitEntry("question");
        MEMBERS.forEach(group::readEntries);
        group.killNodes("a");
    }

    @AfterEach
    void closeGroup() {
        group.close();
    }

    private void startAfterReboot(String nodeId) throws IOException {
        group.deleteWatermark(nodeId);
        group.startNode(nodeId, MEMBERS);
    }

    @Test
    void replicasRebootInTurnAfterPlannedStops() throws IOException {
        for (String nodeId : List.of("b", "c", "b")) {
            group.stopNode(nodeId);
            startAfterReboot(nodeId);
            List.of("b", "c").forEach(group::readEntries);
        }
        group.commitEntry("ruling");

        assertThat(group.readEntries("b")).containsExactly("question", "ruling");
    }

    @Test
    void processRestartNeedsNoTokenAfterAPlannedStop() throws IOException {
        group.stopNode("b");
        Files.delete(new ReplicaDirectory(group.getDirectory("b")).getShutdownTokenFile());

        group.startNode("b", MEMBERS);

        assertThat(group.readEntries("b")).containsExactly("question");
    }

    @Test
    void plannedStopDuringAStartLeavesAnotherToken() throws IOException {
        group.stopNode("b");
        startAfterReboot("b");
        group.stopNode("b");

        startAfterReboot("b");

        assertThat(group.readEntries("b")).containsExactly("question");
    }

    /** Leaves "b" stopped, with the copy of its disk from a planned stop before the ruling. */
    private void restoreCopyFromPlannedStop() throws IOException {
        group.stopNode("b");
        group.replaceDirectory("copy", "b");
        startAfterReboot("b");
        group.commitEntry("ruling");
        group.readEntries("c");
        group.killNodes("b");
        group.replaceDirectory("b", "copy");
    }

    @Test
    void tokenIsAcceptedOnlyOnce() throws Exception {
        restoreCopyFromPlannedStop();

        startAfterReboot("b");
        TestGroup.waitUntil("the leader steps down", () -> group.findLeader().isEmpty());
        group.assertUnavailable("b");

        group.stopNode("b");
        startAfterReboot("b");
        group.assertUnavailable("b");
    }

    @Test
    void tokenProvesNothingForAnEarlierLog() throws Exception {
        group.stopNode("b");
        group.replaceDirectory("copy", "b");
        startAfterReboot("b");
        group.commitEntry("ruling");
        group.stopNode("b");
        Path tokenFile = new ReplicaDirectory(group.getDirectory("b")).getShutdownTokenFile();
        byte[] token = Files.readAllBytes(tokenFile);
        group.replaceDirectory("b", "copy");
        Files.write(tokenFile, token);

        startAfterReboot("b");

        TestGroup.waitUntil("the leader steps down", () -> group.findLeader().isEmpty());
        group.assertUnavailable("b");
    }

    @ParameterizedTest
    @ValueSource(strings = {"b", "b,c"})
    void confirmedDisksServeAfterAPowerLoss(String nodeList) throws Exception {
        String[] nodeIds = nodeList.split(",", -1);
        group.commitEntry("ruling");
        group.killNodes(nodeIds);
        for (String nodeId : nodeIds) {
            startAfterReboot(nodeId);
        }
        TestGroup.waitUntil("the leader steps down", () -> group.findLeader().isEmpty());
        group.assertUnavailable(nodeIds);

        assertThat(group.confirmDisks(nodeIds)).hasSize(nodeIds.length).allMatch(DiskConfirmation.Outcome::succeeded);

        assertThat(group.readEntries("b")).containsExactly("question", "ruling");
        assertThat(group.waitForLeader().log().getLeaderTerm()).isLessThan(ResetEpochs.LENGTH);
        group.startNode("a", MEMBERS);
        assertThat(group.readEntries("a")).containsExactly("question", "ruling");
    }

    @ParameterizedTest
    @ValueSource(strings = {"an earlier process", "acknowledged to node c"})
    void confirmationOfAProvablyOldDiskIsRefused(String expectedEvidence) throws Exception {
        restoreCopyFromPlannedStop();
        if (expectedEvidence.contains("node c")) {
            group.deleteWatermark("b");
        }
        group.startNode("b", MEMBERS);

        assertThat(group.confirmDisks("b")).singleElement().satisfies(outcome -> {
            assertThat(outcome.succeeded()).isFalse();
            assertThat(outcome.description()).contains("its disk is old", expectedEvidence);
        });
        TestGroup.waitUntil("the leader steps down", () -> group.findLeader().isEmpty());
        group.assertUnavailable("b");
    }

    @Test
    void confirmationNeedsTheWitnessOfAnUnspentToken() throws IOException {
        group.stopNode("b");
        group.killNodes("c");
        group.startNode("a", MEMBERS);
        startAfterReboot("b");

        assertThat(group.confirmDisks("b")).singleElement().satisfies(outcome -> {
            assertThat(outcome.succeeded()).isFalse();
            assertThat(outcome.description()).endsWith("--stopped c");
        });
        assertThat(group.confirmDisks(List.of("c"), "a", "b")).hasSize(2).allMatch(DiskConfirmation.Outcome::succeeded);
        assertThat(group.readEntries("b")).containsExactly("question");
    }

    @Test
    void confirmationCoversAReplicaThatStartsAfterIt() {
        ReplicationService service = group.getReplica("b").service();
        CompletableFuture<Void> polled = new CompletableFuture<>();
        AtomicInteger pollCount = new AtomicInteger();
        service.setInventorySource(() -> {
            if (pollCount.incrementAndGet() > 2) {
                polled.complete(null);
            }
            return new NodeInventory(true, 1, Map.of("test", MEMBERS, "late", MEMBERS));
        });
        CompletableFuture<ReplicatedLog> lateLog = polled.thenApplyAsync(
                _ -> service.startGroup("late", directory.resolve("late"), MEMBERS, new RecordingStateMachine()));

        assertThat(group.confirmDisks("b"))
                .contains(new DiskConfirmation.Outcome(false, "late on b: unchanged, because its log is empty"));
        lateLog.join().close();
    }

    @Test
    void confirmationOfAnEmptyDiskIsRefusedWithoutAWitness() throws Exception {
        group.killNodes("b", "c");
        group.deleteWatermark("b");
        group.replaceDirectory("b", "empty");
        group.startNode("b", MEMBERS);
        group.startNode("c", MEMBERS);

        assertThat(group.confirmDisks("b"))
                .containsExactly(new DiskConfirmation.Outcome(false, "test on b: unchanged, because its log is empty"));
        group.assertUnavailable("b", "c");
    }
}
