package io.fairbuzz.server.cluster;

import io.fairbuzz.server.cluster.map.Assignment;
import io.fairbuzz.server.cluster.map.ClusterMap;
import io.fairbuzz.server.cluster.map.MapCache;
import io.fairbuzz.server.cluster.map.MapFile;
import io.fairbuzz.server.cluster.map.Member;
import io.fairbuzz.server.config.ClusterConfig;
import io.fairbuzz.server.config.NodeConfig;
import io.fairbuzz.server.replication.NodeInventory;
import io.fairbuzz.server.replication.ReplicatedLog;
import io.fairbuzz.server.replication.ReplicationService;
import io.fairbuzz.server.replication.storage.ReplicaDirectory;
import io.fairbuzz.server.shard.ShardHost;
import io.fairbuzz.server.storage.Directories;
import io.fairbuzz.server.transport.ProtocolVersions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts and deletes this node's replicas so that they match the cached map. One thread changes it; any may read. */
final class LocalReplicas {
    private static final Logger LOGGER = LoggerFactory.getLogger(LocalReplicas.class);

    private final NodeConfig node;
    private final ClusterConfig cluster;
    private final ClusterIdentity identity;
    private final MapCache cache;
    private final ReplicationService replication;
    private final NodeServices services;
    private final ScheduledExecutorService controlExecutor;
    private final Map<Integer, ReplicatedLog> logs = new ConcurrentHashMap<>();
    private volatile @Nullable ControlReplica controlReplica;
    private long reconciledVersion = -1;
    /** Whether this process has acted as its node: it has started a shard, or a map that the control leader confirmed has shown its address. */
    private boolean wasRegistered;

    private Map<Assignment, List<Member>> storedPeers = Map.of();
    private int storedProtocolVersion;
    private Map<String, String> storedRevokedKeys = Map.of();
    private long storedMapVersion;
    private Set<Integer> obsoleteShardIds = Set.of();

    LocalReplicas(
            NodeConfig node,
            ClusterConfig cluster,
            ClusterIdentity identity,
            MapCache cache,
            ReplicationService replication,
            NodeServices services,
            ScheduledExecutorService controlExecutor) {
        this.node = node;
        this.cluster = cluster;
        this.identity = identity;
        this.cache = cache;
        this.replication = replication;
        this.services = services;
        this.controlExecutor = controlExecutor;
    }

    /** Returns a live view of the running replicas by shard, the control group's included. */
    Map<Integer, ReplicatedLog> getLogs() {
        return logs;
    }

    @Nullable
    ControlReplica findControlReplica() {
        return controlReplica;
    }

    void reconcileReplicas() throws IOException {
        ClusterMap map = cache.getMap();
        if (map.version == reconciledVersion) {
            return;
        }
        reconciledVersion = map.version;
        if (map.version == 0) {
            if (cluster.founders().contains(node.nodeId())) {
                startReplica(Assignment.CONTROL_GROUP, cluster.founders());
            }
            return;
        }
        if (map.protocolVersion > ProtocolVersions.SUPPORTED.max()) {
            throw new IllegalStateException("the cluster writes protocol version " + map.protocolVersion
                    + ", but this release supports " + ProtocolVersions.SUPPORTED);
        }
        boolean isTakenOver = wasRegistered && !isRegistered(map) && map.findMember(node.nodeId()) != null;
        if (isTakenOver) {
            identity.recordTakeover();
        }
        // After a takeover, the stored map keeps the next process at this address from starting its shards.
        storeMapIfRelevant(map);
        if (isTakenOver) {
            // Two processes with one ID would have one vote each.
            throw new IllegalStateException("a node at another address has taken over node.id=" + node.nodeId());
        }

        Set<Integer> unassignedShardIds = listLocalShardIds();
        for (Assignment assignment : map.getAssignments()) {
            if (assignment.getHosts().contains(node.nodeId())) {
                unassignedShardIds.remove(assignment.shard());
                if (!logs.containsKey(assignment.shard()) && (assignment.isControlGroup() || isRegistered(map))) {
                    startReplica(assignment.shard(), assignment.replicas());
                    wasRegistered |= !assignment.isControlGroup();
                }
            }
        }
        obsoleteShardIds = unassignedShardIds;
    }

    /**
     * Deletes the replicas that the map no longer assigns to this node. An old map may lack an assignment, so it does
     * nothing unless the control leader has confirmed the reconciled version as {@code currentVersion}.
     */
    void deleteObsoleteReplicas(long currentVersion) throws IOException {
        if (currentVersion == reconciledVersion) {
            Set<Integer> retainedShardIds = new HashSet<>();
            for (int shard : obsoleteShardIds) {
                if (canDeleteReplica(shard)) {
                    deleteReplica(shard);
                } else {
                    retainedShardIds.add(shard);
                    startReplicaIfRecoveryMissedIt(shard);
                }
            }
            obsoleteShardIds = retainedShardIds;
            wasRegistered |= isRegistered(cache.getMap());
        }
    }

    /** See {@link ReplicatedLog#getExclusionReason}. */
    @Nullable
    String findExclusionReason() {
        return logs.values().stream()
                .map(ReplicatedLog::getExclusionReason)
                .filter(Objects::nonNull)
                .findAny()
                .orElse(null);
    }

    NodeInventory readInventory() {
        ClusterMap map = cache.getMap();
        Map<String, List<String>> replicasByGroup = map.getAssignments().stream()
                .filter(Assignment::formed)
                .collect(Collectors.toMap(assignment -> getGroupId(assignment.shard()), Assignment::replicas));
        try {
            return new NodeInventory(!listLocalShardIds().isEmpty(), map.version, replicasByGroup);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Returns the shards with a running or stored replica, the control group included. */
    private Set<Integer> listLocalShardIds() throws IOException {
        Set<Integer> shardIds = new HashSet<>(logs.keySet());
        shardIds.addAll(services.listStoredShardIds());
        if (Files.exists(getControlDirectory())) {
            shardIds.add(Assignment.CONTROL_GROUP);
        }
        return shardIds;
    }

    /** Returns false while the map gives this node's ID to a process at another address. */
    boolean isRegistered(ClusterMap map) {
        Member member = map.findMember(node.nodeId());
        return member != null && member.peerAddress().equals(node.peerAdvertise());
    }

    /**
     * Stores the map if the revoked keys, this node's groups, the control group or their addresses have changed. After a
     * restart, those nodes supply the rest. Storing every version would cost each node of a large cluster CPU during rounds.
     * Any thread may call it.
     */
    synchronized void storeMapIfRelevant(ClusterMap map) throws IOException {
        if (map.version <= storedMapVersion) {
            return;
        }
        Map<Assignment, List<Member>> peers = new HashMap<>();
        for (Assignment assignment : map.getAssignments()) {
            if (assignment.isControlGroup() || assignment.getHosts().contains(node.nodeId())) {
                peers.put(
                        assignment,
                        assignment.getHosts().stream().map(map::findMember).toList());
            }
        }
        if (!peers.equals(storedPeers)
                || map.protocolVersion != storedProtocolVersion
                || !map.revokedKeys.equals(storedRevokedKeys)) {
            MapFile.writeSnapshot(node.dataDirectory(), map);
            storedPeers = peers;
            storedProtocolVersion = map.protocolVersion;
            storedRevokedKeys = map.revokedKeys;
            storedMapVersion = map.version;
        }
    }

    private void startReplica(int shard, List<String> members) throws IOException {
        LOGGER.info("Starting the replica of {} with members {}", Assignment.describeGroup(shard), members);
        Path directory = identity.claimReplica(getGroupId(shard));
        Assignment assignment = cache.getMap().findAssignment(shard);
        if (assignment != null && assignment.formed()) {
            new ReplicaDirectory(directory).markGroupFormed();
        }
        if (shard == Assignment.CONTROL_GROUP) {
            ControlReplica replica = new ControlReplica(cluster, cache, computeFoundingDelay(), controlExecutor);
            logs.put(shard, replica.startGroup(replication, directory, members));
            controlReplica = replica;
        } else {
            logs.put(shard, services.startReplica(shard, members));
        }
    }

    private Duration computeFoundingDelay() throws IOException {
        Duration delay =
                cache.hasMap() ? Duration.ZERO : FoundingDelay.computeDelay(node.peerTlsDirectory(), Instant.now());
        if (delay.toSeconds() > 0) {
            LOGGER.info("Listening for an existing cluster for {} s before founding one", delay.toSeconds());
        }
        return delay;
    }

    /** After {@code recover}, the map may be of another history. The control group answers for a shard that it lacks. */
    private boolean canDeleteReplica(int shard) throws IOException {
        ClusterMap map = cache.getMap();
        int reportingShard = map.findAssignment(shard) == null ? Assignment.CONTROL_GROUP : shard;
        return replication.canDeleteReplica(
                getGroupId(reportingShard),
                identity.getDirectory(getGroupId(shard)).path(),
                map.getHosts(reportingShard));
    }

    /** Only a running replica can tell whether the recovery has discarded its entries. It then excludes this node, or becomes deletable. */
    private void startReplicaIfRecoveryMissedIt(int shard) throws IOException {
        Assignment assignment = cache.getMap().findAssignment(shard);
        if (assignment != null
                && !logs.containsKey(shard)
                && replication.hasMissedRecovery(
                        identity.getDirectory(getGroupId(shard)).path())) {
            startReplica(shard, assignment.replicas());
        }
    }

    private static String getGroupId(int shard) {
        return shard == Assignment.CONTROL_GROUP ? ControlReplica.GROUP_ID : ShardHost.getGroupId(shard);
    }

    private void deleteReplica(int shard) throws IOException {
        LOGGER.info("Deleting the replica of {}, which is assigned to other nodes", Assignment.describeGroup(shard));
        ReplicatedLog log = logs.remove(shard);
        if (shard != Assignment.CONTROL_GROUP) {
            services.deleteReplica(shard);
            return;
        }
        controlReplica = null;
        if (log != null) {
            log.close();
        }
        Directories.deleteAtomically(getControlDirectory());
    }

    private Path getControlDirectory() {
        return node.dataDirectory().resolve(ControlReplica.GROUP_ID);
    }
}
