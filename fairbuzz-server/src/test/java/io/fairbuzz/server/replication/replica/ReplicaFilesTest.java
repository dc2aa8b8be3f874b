package io.fairbuzz.server.replication.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import io.fairbuzz.server.replication.ReplicatedLog;
import io.fairbuzz.server.replication.ReplicationOptions;
import io.fairbuzz.server.replication.raft.CommitFile;
import io.fairbuzz.server.replication.recovery.WatermarkFile;
import io.fairbuzz.server.replication.recovery.WatermarkStore;
import io.fairbuzz.server.replication.storage.OwnerTag;
import io.fairbuzz.server.replication.storage.ReplicaDirectory;
import io.fairbuzz.server.storage.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicaFilesTest {
    @TempDir
    Path directory;

    private TestGroup group;

    @BeforeEach
    void createGroup() {
        group = new TestGroup(directory, new ReplicationOptions(250, 1 << 20, 32 << 20));
    }

    @AfterEach
    void closeGroup() {
        group.close();
    }

    private ReplicatedLog startSingleMember(String nodeId, String clusterId) throws IOException {
        new ReplicaDirectory(group.getDirectory(nodeId))
                .claimFiles(new ReplicaDirectory.Owner(clusterId, nodeId, "test"));
        group.startNode(nodeId, List.of(nodeId));
        group.commitEntry("first");
        return group.getReplica(nodeId).log();
    }

    private void assertStartFails(String expectedText) {
        assertThatThrownBy(() -> group.startNode("a", List.of("a"))).hasMessageContaining("cannot start");
        assertThat(group.fatalErrors.getFirst()).contains(expectedText);
        group.expectFatalErrors(expectedText, "cannot start", "cannot continue");
    }

    @ParameterizedTest
    @ValueSource(strings = {"log", "snapshots"})
    void fileOfAnotherClusterIsFatal(String directoryName) throws IOException {
        for (String nodeId : List.of("a", "b")) {
            TestGroup.retryUntilSuccess(
                    "a snapshot is saved", startSingleMember(nodeId, "cluster-" + nodeId)::takeSnapshot);
            group.killNodes(nodeId);
        }
        group.replaceDirectory("a/" + directoryName, "b/" + directoryName);
        new ReplicaDirectory(group.getDirectory("a")).writeOwner(new ReplicaDirectory.Owner("cluster-a", "a", "test"));

        assertStartFails("belongs to another cluster or group");
    }

    @Test
    void untaggedSnapshotIsAcceptedOnlyAtTheFirstStart() throws IOException {
        ReplicaDirectory replica = new ReplicaDirectory(group.getDirectory("a"));
        replica.claimFiles(new ReplicaDirectory.Owner("cluster", "a", "test"));
        OwnerTag tag = new OwnerTag(replica.getLogDirectory());
        Path ownSnapshot = Files.createDirectories(group.getDirectory("a/snapshots/own"));
        Path foreignSnapshot = Files.createDirectories(group.getDirectory("a/snapshots/foreign"));

        tag.verifyStoredSnapshot(ownSnapshot);
        tag.verifyStoredSnapshot(ownSnapshot);

        assertThatThrownBy(() -> tag.verifyStoredSnapshot(foreignSnapshot)).hasMessageContaining("before 0.4.0");
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void gapBetweenSnapshotAndLogIsFatal() throws IOException {
        ReplicatedLog log = startSingleMember("a", "cluster");
        TestGroup.retryUntilSuccess("a snapshot is saved", log::takeSnapshot);
        group.commitEntry("second");
        log.startNewSegment();
        group.commitEntry("third");
        group.killNodes("a");
        Files.delete(Directories.listFiles(group.getDirectory("a/log")).getFirst());

        assertStartFails("are missing");
    }

    @Test
    void diskErrorAtTheEndOfASnapshotCopyIsFatal() throws IOException {
        ReplicatedLog log = startSingleMember("a", "cluster");
        // The second snapshot truncates the log, so that an added member needs a copy.
        for (String entry : List.of("second", "third")) {
            group.commitEntry(entry);
            TestGroup.retryUntilSuccess("a snapshot is saved", log::takeSnapshot);
        }
        group.interceptor = (_, request) -> {
            if (request instanceof GetFileRequest) {
                // A directory in place of the temporary metadata file makes its write fail.
                group.getDirectory("b/snapshots/temp/__raft_snapshot_meta.tmp")
                        .toFile()
                        .mkdirs();
            }
            return null;
        };
        group.expectFatalErrors("cannot store a copied snapshot");
        group.startNode("b", List.of("a"));

        log.changeMembers(List.of("a", "b"));

        TestGroup.waitUntil("the error is reported", () -> !group.fatalErrors.isEmpty());
        assertThat(group.getReplica("b").stateMachine().loadedSnapshot).isFalse();
    }

    @Test
    void startWithAnEmptyDiskKeepsTheWatermarksOfTheNodesOtherReplicas() throws IOException {
        Path replicaDirectory = Files.createDirectory(directory.resolve("shard"));
        List<Path> paths =
                List.of(WatermarkFile.findPath("a", replicaDirectory), WatermarkFile.findPath("b", replicaDirectory));
        for (String nodeId : List.of("a", "b")) {
            WatermarkFile file = new WatermarkFile(nodeId, replicaDirectory);
            file.writeContent(WatermarkStore.Content.EMPTY);
            file.close();
        }
        Files.delete(replicaDirectory);

        assertThat(WatermarkFile.isOrphan(paths.getFirst(), "a")).isFalse();
        assertThat(WatermarkFile.isOrphan(paths.getLast(), "a")).isTrue();
    }

    /** The fixture is a survivor's directory after a recovery that skipped one entry. Never regenerate it. */
    @Test
    void storedRecoveryOfFormat4StillSkipsItsUnpublishedEntry() throws IOException {
        FileUtils.copyDirectory(
                Path.of("src/test/resources/recovered-replica").toFile(),
                group.getDirectory("a").toFile());
        ReplicaDirectory replica = new ReplicaDirectory(group.getDirectory("a"));
        assertThat(new CommitFile(replica.getCommitFile(), Runnable::run)
                        .readPosition()
                        .index())
                .isPositive();

        group.startNode("a", List.of("a"));

        assertThat(group.readEntries("a")).containsExactly("question", "next question");
    }
}
