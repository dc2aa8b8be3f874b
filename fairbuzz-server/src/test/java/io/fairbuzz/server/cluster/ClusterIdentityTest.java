package io.fairbuzz.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fairbuzz.server.storage.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterIdentityTest {
    private final List<String> boundClusterIds = new ArrayList<>();

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({
        "two, n1, shards/shard-0, shards/shard-0, shard-0 of node n1 in cluster two",
        "one, n2, shards/shard-0, shards/shard-0, shard-0 of node n2 in cluster one",
        "one, n1, shards/shard-1, shards/shard-0, shard-1 of node n1 in cluster one",
        "one, n1, shards/shard-1, shards/shard-7, shard-1 of node n1 in cluster one",
        "two, n1, shards/shard-0/raft/log, shards/shard-0/raft/log, shard-0 of node n1 in cluster two",
        "two, n1, shards/shard-0/raft/snapshots, shards/shard-0/raft/snapshots, shard-0 of node n1 in cluster two",
        "two, n1, control, control, of node n1 in cluster two"
    })
    void copiedReplicaIsRefused(String clusterId, String nodeId, String source, String target, String expectedOwner)
            throws IOException {
        Path own = createDataDirectory("own", "one", "n1");
        Path other = createDataDirectory("other", clusterId, nodeId);
        Directories.deleteRecursively(own.resolve(target));
        Files.move(other.resolve(source), own.resolve(target));

        assertThatThrownBy(createIdentity(own, "n1")::verifyDirectory)
                .hasMessageContainingAll(own.toString(), expectedOwner);
    }

    @Test
    void copyUnderAnotherNameAndHiddenFilesAreIgnored() throws IOException {
        Path own = createDataDirectory("own", "one", "n1");
        Files.move(own.resolve("shards/shard-0"), own.resolve("shards/shard-0.bak"));
        Files.createFile(
                Files.createDirectories(own.resolve("shards/shard-0/raft/log")).resolve(".DS_Store"));
        ClusterIdentity identity = createIdentity(own, "n1");

        identity.verifyDirectory();

        assertThat(identity.claimReplica("shard-0").resolve("log/owner")).exists();
    }

    @Test
    void directoryWhoseNodeIdWasTakenOverIsRefusedUntilItsMarkerIsDeleted() throws IOException {
        Path own = createDataDirectory("own", "one", "n1");
        createIdentity(own, "n1").recordTakeover();

        assertThatThrownBy(createIdentity(own, "n1")::verifyDirectory)
                .hasMessageContaining("has taken over node.id=n1");

        Files.delete(own.resolve("taken-over"));
        createIdentity(own, "n1").verifyDirectory();
    }

    @Test
    void replicaWithoutAnOwnerIsRefused() throws IOException {
        Path own = createDataDirectory("own", "one", "n1");
        Path log = own.resolve("shards/shard-0/raft/log");
        Files.move(log.resolve("owner"), log.resolve("0000000000000000001.log1"));
        ClusterIdentity identity = createIdentity(own, "n1");
        identity.verifyDirectory();

        assertThatThrownBy(() -> identity.claimReplica("shard-0")).hasMessageContaining("log/owner is missing");
    }

    @Test
    void replicasSupplyTheClusterIdWithoutAStoredMap() throws IOException {
        Path own = createDataDirectory("own", "one", "n1");
        boundClusterIds.clear();

        createIdentity(own, "n1").verifyDirectory();

        assertThat(boundClusterIds).containsExactly("one");
    }

    @Test
    void controlLogOfAnInterruptedFoundingIsDiscarded() throws IOException {
        Path control = createIdentity(directory, "n1").claimReplica("control");

        createIdentity(directory, "n1").verifyDirectory();

        assertThat(control).doesNotExist();
        assertThat(boundClusterIds).isEmpty();
    }

    @Test
    void interruptedDeletionLeavesNoPartOfAReplicaAndEndsAtTheNextStart() throws Exception {
        Path own = createDataDirectory("own", "one", "n1");
        Path replica = own.resolve("shards/shard-0");
        List<Path> files = new ArrayList<>();
        for (int index = 0; index < 500; index++) {
            files.add(Files.createFile(replica.resolve("file-" + index)));
        }
        FutureTask<Void> deletion = new FutureTask<>(() -> {
            Directories.deleteAtomically(replica);
            return null;
        });
        Thread.ofPlatform().start(deletion);
        while (!deletion.isDone()) {
            assertThat(files.stream().allMatch(Files::exists) || Files.notExists(replica))
                    .as("whole or absent")
                    .isTrue();
        }
        deletion.get();
        Files.createDirectories(own.resolve("shards/pending-deletion/shard-0/raft"));

        createIdentity(own, "n1").verifyDirectory();

        assertThat(Directories.listFiles(own.resolve("shards"))).containsExactly(own.resolve("shards/shard-1"));
    }

    private ClusterIdentity createIdentity(Path dataDirectory, String nodeId) {
        return new ClusterIdentity(dataDirectory, nodeId, boundClusterIds::add);
    }

    private Path createDataDirectory(String name, String clusterId, String nodeId) throws IOException {
        ClusterIdentity identity = createIdentity(directory.resolve(name), nodeId);
        identity.claimReplica("control");
        identity.bindCluster(clusterId);
        identity.claimReplica("shard-0");
        identity.claimReplica("shard-1");
        return directory.resolve(name);
    }
}
