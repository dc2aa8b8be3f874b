package io.fairbuzz.server.replication.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import io.fairbuzz.server.replication.ReplicatedLog;
import io.fairbuzz.server.replication.ReplicationException;
import io.fairbuzz.server.replication.ReplicationOptions;
import io.fairbuzz.server.replication.storage.LogSegment;
import io.fairbuzz.server.storage.Directories;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicatedLogTest {
    private static final List<String> MEMBERS = List.of("a", "b", "c");

    @TempDir
    Path directory;

    private TestGroup group;

    @AfterEach
    void closeGroup() {
        group.close();
    }

    private void startGroup(ReplicationOptions options) {
        group = new TestGroup(directory, options);
        group.startNodes(MEMBERS);
        MEMBERS.forEach(group::readEntries);
    }

    private String findFollower() {
        return group.waitForLeader().getNodeId().equals("c") ? "b" : "c";
    }

    @Test
    void confirmedReadOnAnyReplicaSeesEveryCommittedEntry() {
        startGroup(ReplicationOptions.createDefault());
        TestGroup.Replica leader = group.waitForLeader();
        leader.log().append(leader.stateMachine().leaderTerm + 100, new byte[] {'x'});

        List<String> expected = new ArrayList<>();
        for (int index = 0; index < 30; index++) {
            expected.add("entry " + index);
            group.commitEntry(expected.getLast());
            assertThat(group.readEntries(MEMBERS.get(index % 3))).isEqualTo(expected);
        }
    }

    @Test
    void everyEntryOfABurstIsSentToBothFollowersAtOnce() {
        startGroup(ReplicationOptions.createDefault());
        Map<Long, Map<String, Long>> sendTimesByIndex = new ConcurrentHashMap<>();
        group.interceptor = (nodeId, request) -> {
            if (request instanceof AppendEntriesRequest append) {
                for (int offset = 1; offset <= append.getEntriesCount(); offset++) {
                    sendTimesByIndex
                            .computeIfAbsent(append.getPrevLogIndex() + offset, _ -> new ConcurrentHashMap<>())
                            .putIfAbsent(nodeId, System.nanoTime());
                }
            }
            return null;
        };

        for (int index = 0; index < 50; index++) {
            group.commitEntry(index + "x".repeat(64 * 1024));
        }
        MEMBERS.forEach(group::readEntries);

        List<Duration> lags = sendTimesByIndex.values().stream()
                .map(Map::values)
                .filter(times -> times.size() > 1)
                .map(times -> Duration.ofNanos(Collections.max(times) - Collections.min(times)))
                .sorted()
                .toList();
        assertThat(lags).hasSizeGreaterThanOrEqualTo(50);
        assertThat(lags.get(lags.size() / 2)).as("the median lag").isLessThan(Duration.ofMillis(25));
    }

    @Test
    void singleMemberGroupCommitsAndRestarts() {
        group = new TestGroup(directory, ReplicationOptions.createDefault());
        group.startNodes(List.of("a"));
        group.commitEntry("first");
        group.killNodes("a");
        group.startNodes(List.of("a"));

        assertThat(group.readEntries("a")).containsExactly("first");
    }

    @Test
    void killedLeaderIsReplacedWithoutWaitingForTheElectionTimeout() {
        startGroup(new ReplicationOptions(5_000, 1 << 20, 1 << 20));
        long startNanos = System.nanoTime();

        group.killNodes(group.waitForLeader().getNodeId());
        group.commitEntry("after the kill");

        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(Duration.ofSeconds(4));
    }

    @Test
    void leaderWithoutQuorumCommitsNothingAndConfirmsNoRead() {
        startGroup(ReplicationOptions.createDefault());
        TestGroup.Replica leader = group.waitForLeader();
        group.killNodes(MEMBERS.stream()
                .filter(nodeId -> !nodeId.equals(leader.getNodeId()))
                .toArray(String[]::new));

        leader.log().append(leader.stateMachine().leaderTerm, new byte[] {'x'});

        assertThat(leader.log().confirmRead())
                .failsWithin(TestGroup.TIMEOUT)
                .withThrowableThat()
                .withCauseInstanceOf(ReplicationException.class);
        assertThat(leader.stateMachine().getEntries()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void overloadOrTransferLeavesAPrefixWithoutGaps(boolean transfer) {
        // With the default timeout, a stalled fsync could let the third member win the election.
        startGroup(new ReplicationOptions(5_000, 8 << 20, 32 << 20));
        TestGroup.Replica leader = group.waitForLeader();
        long term = leader.stateMachine().leaderTerm;
        String follower = findFollower();

        for (int index = 0; leader.stateMachine().leaderTerm == term; index++) {
            leader.log().append(term, String.valueOf(index).getBytes(StandardCharsets.UTF_8));
            if (transfer) {
                LockSupport.parkNanos(2_000_000);
            }
            if (transfer && index == 10) {
                leader.log().transferLeadership(follower);
            }
        }

        List<String> entries = group.readEntries(follower);
        assertThat(entries)
                .isEqualTo(IntStream.range(0, entries.size())
                        .mapToObj(String::valueOf)
                        .toList());
        if (transfer) {
            assertThat(entries).hasSizeGreaterThan(10);
            assertThat(group.waitForLeader().getNodeId()).isEqualTo(follower);
        }
    }

    @Test
    void growingLogIsTruncatedAndAnAddedMemberCopiesTheSnapshot() {
        startGroup(new ReplicationOptions(750, 100_000, 32 << 20));
        Path firstSegment = Path.of("log", "0000000000000000001" + LogSegment.FILE_SUFFIX);
        List<String> expected = new ArrayList<>();
        TestGroup.waitUntil("every log is truncated", () -> {
            expected.add(expected.size() + "x".repeat(60_000));
            group.commitEntry(expected.getLast());
            return expected.size() > 10
                    && MEMBERS.stream()
                            .noneMatch(nodeId ->
                                    Files.exists(group.getDirectory(nodeId).resolve(firstSegment)));
        });

        group.startNode("d", MEMBERS);
        group.changeMembers(List.of("b", "c", "d"));

        assertThat(group.readEntries("d")).isEqualTo(expected);
        assertThat(group.getReplica("d").stateMachine().loadedSnapshot).isTrue();
        assertThat(group.getReplica("d").log().getStatus().members()).containsExactly("b", "c", "d");

        group.killNodes("a", "b", "c", "d");
        List.of("b", "c", "d").forEach(nodeId -> group.startNode(nodeId, MEMBERS));
        assertThat(group.readEntries("d"))
                .as("after a full restart with outdated initial members")
                .isEqualTo(expected);
    }

    @Test
    void corruptSnapshotIsFatal() throws IOException {
        startGroup(ReplicationOptions.createDefault());
        group.commitEntry("first");
        group.readEntries("c");
        group.getReplica("c").log().takeSnapshot().join();
        group.killNodes("c");
        corruptSnapshot("c");

        assertThatThrownBy(() -> group.startNode("c", MEMBERS)).hasMessageContaining("cannot start");
        assertThat(group.fatalErrors.getFirst()).contains("entries is corrupt");
        // The library reports the same failure again on another thread, possibly later.
        group.expectFatalErrors("entries is corrupt", "cannot start in", "onSnapshotLoad failed");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2 << 20})
    void corruptSnapshotStopsItsSenderAndNotItsReceiver(int paddingBytes) throws IOException {
        group = new TestGroup(directory, ReplicationOptions.createDefault());
        group.startNodes(List.of("a"));
        ReplicatedLog log = group.waitForLeader().log();
        // The second snapshot truncates the log, so that an added member needs a copy.
        for (String entry : List.of("first", "second" + "x".repeat(paddingBytes))) {
            group.commitEntry(entry);
            TestGroup.retryUntilSuccess("a snapshot is saved", log::takeSnapshot);
        }
        corruptSnapshot("a");

        group.startNode("b", List.of("a"));
        log.changeMembers(List.of("a", "b"));
        TestGroup.waitUntil("the error is reported", () -> !group.fatalErrors.isEmpty());

        assertThat(group.fatalErrors)
                .allMatch(message -> message.contains("/a/snapshots/") && message.contains("is corrupt"));
        group.expectFatalErrors("cannot send its snapshot");
    }

    private void corruptSnapshot(String nodeId) throws IOException {
        Path file = Directories.listFiles(group.getDirectory(nodeId).resolve("snapshots"))
                .getFirst()
                .resolve(RecordingStateMachine.SNAPSHOT_FILE);
        Files.writeString(file, Files.readString(file).replace("first", "First"));
    }

    @Test
    void stateMachineExceptionIsFatal() {
        group = new TestGroup(directory, ReplicationOptions.createDefault());
        group.startNodes(List.of("a"));
        TestGroup.Replica leader = group.waitForLeader();

        leader.log()
                .append(
                        leader.stateMachine().leaderTerm,
                        RecordingStateMachine.FAILING_ENTRY.getBytes(StandardCharsets.UTF_8));

        TestGroup.waitUntil("the error is reported", () -> !group.fatalErrors.isEmpty());
        group.killNodes("a");
        assertThat(group.fatalErrors.getFirst()).contains("cannot apply an entry");
        group.fatalErrors.clear();
    }
}
