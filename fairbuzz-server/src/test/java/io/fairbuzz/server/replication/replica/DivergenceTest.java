package io.fairbuzz.server.replication.replica;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fairbuzz.server.replication.ReplicationOptions;
import io.fairbuzz.server.replication.raft.RunningDigest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DivergenceTest {
    private static final List<String> MEMBERS = List.of("a", "b", "c");

    @TempDir
    Path directory;

    @Test
    void divergedLeaderStopsAloneAndRefusesToRestart() {
        try (TestGroup group = new TestGroup(directory, new ReplicationOptions(400, 8 << 20, 32 << 20))) {
            group.startNodes(MEMBERS);
            group.commitEntry("first");
            TestGroup.Replica leader = group.waitForLeader();
            leader.stateMachine().ignoredEntry = "ruling";
            List<String> others = MEMBERS.stream()
                    .filter(nodeId -> !nodeId.equals(leader.getNodeId()))
                    .toList();
            group.expectFatalErrors("differs from those of nodes " + others);

            TestGroup.waitUntil("the divergence is found", () -> {
                TestGroup.Replica current = group.waitForLeader();
                if (!group.getReplica(others.getFirst())
                        .stateMachine()
                        .getEntries()
                        .contains("ruling")) {
                    current.log().append(current.stateMachine().leaderTerm, "ruling".getBytes(UTF_8));
                }
                return !group.fatalErrors.isEmpty();
            });

            TestGroup.waitUntil(
                    "another member reports it",
                    () -> group.getReplica(others.getFirst())
                            .log()
                            .getStatus()
                            .disagreeingNodes()
                            .equals(List.of(leader.getNodeId())));
            group.killNodes(leader.getNodeId());
            assertThatThrownBy(() -> group.startNode(leader.getNodeId(), MEMBERS))
                    .hasMessageContaining("empty data directory");
        }
    }

    @Test
    @Tag("slow")
    void replicaWithEqualEntriesAndAnotherStoredValueStops() {
        try (TestGroup group = new TestGroup(directory, new ReplicationOptions(400, 8 << 20, 32 << 20))) {
            group.startNodes(MEMBERS);
            group.expectFatalErrors("differs from those of nodes [a, b]");
            group.getReplica("c").stateMachine().storedValue = 1;
            AtomicInteger entryCount = new AtomicInteger();
            TestGroup.waitUntil("the divergence is found", () -> {
                group.commitEntry("entry " + entryCount.incrementAndGet());
                return !group.fatalErrors.isEmpty();
            });
        }
    }

    @Test
    void digestCoversEachEntryAndItsIndex() {
        Map<Long, String> entries = Map.of(2L, "a", 3L, "b");

        assertThat(computeDigest(entries)).isEqualTo(computeDigest(entries));
        assertThat(Stream.of(
                                entries,
                                Map.of(2L, "a"),
                                Map.of(3L, "b"),
                                Map.of(2L, "a", 3L, "c"),
                                Map.of(2L, "b", 3L, "a"),
                                Map.of(2L, "a", 4L, "b"))
                        .map(DivergenceTest::computeDigest))
                .doesNotHaveDuplicates();
    }

    @Test
    void digestIsEqualWhereverAReplicaSavedItsSnapshot() throws IOException {
        RunningDigest saved = new RunningDigest();
        saved.addEntry(0, "before the first checkpoint".getBytes(UTF_8));
        addCheckpoint(saved, 1);
        saved.addEntry(2, "a".getBytes(UTF_8));
        saved.captureState().writeFile(directory);

        RunningDigest loaded = new RunningDigest();
        loaded.loadSnapshot(directory);
        assertThat(loaded.findLastCheckpoint()).isEqualTo(saved.findCheckpoint(1));
        loaded.addEntry(3, "b".getBytes(UTF_8));

        assertThat(addCheckpoint(loaded, 9)).isEqualTo(computeDigest(Map.of(2L, "a", 3L, "b")));
    }

    private static long computeDigest(Map<Long, String> entries) {
        RunningDigest digest = new RunningDigest();
        addCheckpoint(digest, 1);
        new TreeMap<>(entries).forEach((index, text) -> digest.addEntry(index, text.getBytes(UTF_8)));
        return addCheckpoint(digest, 9);
    }

    private static long addCheckpoint(RunningDigest digest, long index) {
        digest.addCheckpoint(index, CompletableFuture.completedFuture(0L)).join();
        return digest.findCheckpoint(index).digest();
    }
}
