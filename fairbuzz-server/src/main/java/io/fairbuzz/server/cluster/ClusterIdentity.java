package io.fairbuzz.server.cluster;

import io.fairbuzz.protocol.files.DurableFiles;
import io.fairbuzz.server.FatalError;
import io.fairbuzz.server.cluster.map.MapChange;
import io.fairbuzz.server.cluster.map.MapFile;
import io.fairbuzz.server.replication.storage.ReplicaDirectory;
import io.fairbuzz.server.replication.storage.ReplicaDirectory.Owner;
import io.fairbuzz.server.shard.ShardHost;
import io.fairbuzz.server.storage.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Binds a data directory to one cluster, and each replica in it to that cluster, this node and one group. Raft cannot
 * tell a foreign log from a newer one, and would copy it over the intact replicas. Thread-safe.
 */
public final class ClusterIdentity {
    private static final String TAKEOVER_FILE_NAME = "taken-over";

    private final Path dataDirectory;
    private final String nodeId;
    private final Consumer<String> onBound;

    /** Empty until the first cluster map arrives. */
    private String clusterId = "";

    /** {@code onBound} receives the cluster ID once, before this node acts as a member of that cluster. */
    public ClusterIdentity(Path dataDirectory, String nodeId, Consumer<String> onBound) {
        this.dataDirectory = dataDirectory;
        this.nodeId = nodeId;
        this.onBound = onBound;
    }

    /** Assigns the replicas of stored format 1 to the cluster of the stored map. May be repeated after a crash. */
    public void migrateFromFormat1() throws IOException {
        List<String> groupIds = listStoredGroupIds();
        // A node stores the map before it starts any shard.
        boolean hasJoined = Files.exists(dataDirectory.resolve(MapFile.NAME))
                || !List.of(ControlReplica.GROUP_ID).containsAll(groupIds);
        String storedClusterId = hasJoined ? MapFile.readSnapshot(dataDirectory).clusterId() : "";
        for (String groupId : groupIds) {
            getDirectory(groupId).migrateFromFormat1(new Owner(storedClusterId, nodeId, groupId));
        }
    }

    /** Reads the cluster ID, and fails unless the stored map and all stored replicas agree on it and on their owners. */
    public synchronized void verifyDirectory() throws IOException {
        Path takeoverFile = dataDirectory.resolve(TAKEOVER_FILE_NAME);
        if (Files.exists(takeoverFile)) {
            throw new IOException("another machine has taken over node.id=" + nodeId + ", so " + dataDirectory
                    + " is an old copy. Stop this service for good, or start it with an empty data directory."
                    + " Delete " + takeoverFile + " only if every other replica is intact, or this is the last copy");
        }
        Directories.finishDeletion(dataDirectory);
        Directories.finishDeletion(dataDirectory.resolve("shards"));
        MapChange map = MapFile.findSnapshot(dataDirectory);
        String storedClusterId = map == null ? "" : map.clusterId();
        for (String groupId : listStoredGroupIds()) {
            ReplicaDirectory directory = getDirectory(groupId);
            Owner owner = directory.findOwner();
            if (new Owner("", nodeId, groupId).equals(owner)) {
                // The control log of an interrupted founding of an unknown cluster. Whoever committed a map still has
                // it.
                Directories.deleteAtomically(directory.path());
            } else if (owner != null) {
                storedClusterId = storedClusterId.isEmpty() ? owner.clusterId() : storedClusterId;
                directory.verifyOwner(new Owner(storedClusterId, nodeId, groupId));
            }
        }
        if (!storedClusterId.isEmpty()) {
            clusterId = storedClusterId;
            onBound.accept(clusterId);
        }
    }

    /** Keeps later processes from taking the node ID back while its successor is down. Their replicas would pass as possibly current. */
    void recordTakeover() throws IOException {
        DurableFiles.replaceFile(dataDirectory.resolve(TAKEOVER_FILE_NAME), new byte[0]);
    }

    /** Binds a new directory to the cluster of the first map. Halts the process if it belongs to another. */
    synchronized void bindCluster(String mapClusterId) {
        if (clusterId.equals(mapClusterId)) {
            return;
        }
        try {
            if (!clusterId.isEmpty()) {
                throw new IOException("it belongs to cluster " + clusterId);
            }
            ReplicaDirectory control = getDirectory(ControlReplica.GROUP_ID);
            if (control.findOwner() != null) {
                control.writeOwner(new Owner(mapClusterId, nodeId, ControlReplica.GROUP_ID));
            }
            clusterId = mapClusterId;
            onBound.accept(clusterId);
        } catch (IOException exception) {
            FatalError.halt(dataDirectory + " cannot join cluster " + mapClusterId, exception);
        }
    }

    /** Must precede each start of a replica. Returns its Raft directory. */
    synchronized Path claimReplica(String groupId) throws IOException {
        ReplicaDirectory directory = getDirectory(groupId);
        directory.claimFiles(new Owner(clusterId, nodeId, groupId));
        return directory.path();
    }

    ReplicaDirectory getDirectory(String groupId) {
        return new ReplicaDirectory(
                groupId.equals(ControlReplica.GROUP_ID)
                        ? dataDirectory.resolve(groupId)
                        : dataDirectory.resolve("shards", groupId, "raft"));
    }

    private List<String> listStoredGroupIds() throws IOException {
        return Stream.concat(
                        Stream.of(ControlReplica.GROUP_ID),
                        ShardHost.listStoredShards(dataDirectory.resolve("shards")).stream()
                                .sorted()
                                .map(ShardHost::getGroupId))
                .filter(groupId -> Files.exists(getDirectory(groupId).path()))
                .toList();
    }
}
