package io.fairbuzz.server.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import io.fairbuzz.server.replication.ReplicationOptions;
import io.fairbuzz.server.replication.replica.RecordingStateMachine;
import io.fairbuzz.server.replication.replica.TestGroup;
import io.fairbuzz.server.transport.MessageType;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each test starts with an InstallSnapshot request that is never answered. */
@Tag("slow")
class SnapshotInstallsTest {
    private static final List<String> MEMBERS = List.of("a", "b", "c");
    private static final ReplicationOptions OPTIONS = ReplicationOptions.createDefault();
    private static final int OBSERVATION_MILLIS = OPTIONS.getCopyIdleTimeoutMillis() + 1000;

    private final AtomicInteger installCount = new AtomicInteger();
    private volatile boolean dropsHeartbeats;

    @AutoClose
    private TestGroup group;

    private TestGroup.Replica leader;
    private String followerId;

    @BeforeEach
    void startInstall(@TempDir Path directory) {
        group = new TestGroup(directory, OPTIONS);
        group.startNodes(MEMBERS);
        group.commitEntry("first");
        MEMBERS.forEach(group::readEntries);
        leader = group.waitForLeader();
        followerId = leader.getNodeId().equals("c") ? "b" : "c";
        group.killNodes(followerId);
        // The second snapshot truncates the log up to the first.
        List.of("second", "third").forEach(this::commitAndSaveSnapshot);
        group.interceptor = (nodeId, request) -> {
            if (request instanceof InstallSnapshotRequest) {
                installCount.incrementAndGet();
                return new CompletableFuture<>();
            }
            return dropsHeartbeats && nodeId.equals(followerId) ? new CompletableFuture<>() : null;
        };
        group.startNode(followerId, MEMBERS);
        TestGroup.waitUntil("the leader sends its snapshot", () -> installCount.get() > 0);
    }

    @Test
    void idleFollowerPinsNoSnapshotAndCatchesUpLater() throws InterruptedException {
        dropsHeartbeats = true;
        commitAndSaveSnapshot("fourth");
        Thread.sleep(4L * OPTIONS.getHeartbeatIntervalMillis());

        assertThat(installCount).hasValue(1);
        Path snapshotDirectory = group.getDirectory(leader.getNodeId()).resolve("snapshots");
        TestGroup.waitUntil(
                "the previous snapshot is deleted",
                () -> snapshotDirectory.toFile().list().length == 1);

        group.interceptor = null;
        assertThat(group.readEntries(followerId)).containsExactly("first", "second", "third", "fourth");
    }

    @Test
    void followerThatAnswersHeartbeatsKeepsItsCopy() throws InterruptedException {
        Thread.sleep(OBSERVATION_MILLIS);

        assertCopyContinues();
    }

    @Test
    void followerThatRequestsChunksKeepsItsCopy() throws InterruptedException {
        dropsHeartbeats = true;
        GetFileRequest request = GetFileRequest.newBuilder()
                .setReaderId(0)
                .setFilename(RecordingStateMachine.SNAPSHOT_FILE)
                .setOffset(1)
                .setCount(1)
                .build();
        for (int elapsedMillis = 0; elapsedMillis < OBSERVATION_MILLIS; elapsedMillis += 500) {
            group.getReplica(followerId)
                    .transport()
                    .request(
                            leader.getNodeId(),
                            MessageType.RAFT_SNAPSHOT,
                            new RaftRpc("test", request).encode(),
                            Duration.ofSeconds(10))
                    .join();
            Thread.sleep(500);
        }

        assertCopyContinues();
    }

    private void commitAndSaveSnapshot(String entry) {
        group.commitEntry(entry);
        TestGroup.retryUntilSuccess("a snapshot is saved", leader.log()::takeSnapshot);
    }

    private void assertCopyContinues() {
        assertThat(installCount).hasValue(1);
        assertThatThrownBy(leader.log().takeSnapshot()::join).hasMessageContaining("a follower is copying");
    }
}
