package io.fairbuzz.server.cluster;

import io.fairbuzz.server.config.ClusterConfig;
import io.fairbuzz.server.transport.ProtocolVersions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The newest committed map that this node has seen, with the recent changes that led to it. Only committed changes
 * leave the control group, so a node may take them from any other node. Thread-safe.
 */
public final class MapCache implements ClusterView {
    static final int MAX_RECENT_CHANGE_COUNT = 128;

    /**
     * An issued list stays usable after the removal of any nodes that include at most two control members. A lost player
     * dials every endpoint, so each further one adds to a mass reconnect.
     */
    private static final int MAX_CONTROL_ENDPOINT_COUNT = 3;

    private final Deque<MapChange> recentChanges = new ArrayDeque<>();
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private final int firstShardId;
    private final List<String> configuredFallbackEndpoints;
    private volatile ClusterMap map = ClusterMap.EMPTY;
    private volatile long firstVersion;
    private Consumer<String> clusterIdListener = _ -> {};

    /** See {@link ClusterConfig} for the parameters. */
    public MapCache(int firstShardId, List<String> fallbackUrls) {
        this.firstShardId = firstShardId;
        this.configuredFallbackEndpoints =
                fallbackUrls.stream().map(Member::toPlayUrl).toList();
    }

    ClusterMap getMap() {
        return map;
    }

    /** Returns the version of the first accepted map, or 0. */
    long getFirstVersion() {
        return firstVersion;
    }

    /** {@code listener} receives the cluster ID before the first map becomes visible. It may block. */
    synchronized void setClusterIdListener(Consumer<String> listener) {
        clusterIdListener = listener;
    }

    /** Applies those of {@code changes} that extend the cached map, and ignores the others. */
    void acceptChanges(List<MapChange> changes) {
        if (extendMap(changes)) {
            listeners.forEach(Runnable::run);
        }
    }

    /** Returns what a node at {@code version} lacks: changes if they are still held, otherwise the whole map. */
    synchronized List<MapChange> getChangesAfter(long version) {
        if (version >= map.version) {
            return List.of();
        }
        List<MapChange> changes = recentChanges.stream()
                .filter(change -> change.version() > version)
                .toList();
        return !changes.isEmpty() && changes.getFirst().baseVersion() == version ? changes : List.of(map.toSnapshot());
    }

    private synchronized boolean extendMap(List<MapChange> changes) {
        List<MapChange> accepted = new ArrayList<>();
        long version = map.version;
        for (MapChange change : changes) {
            if (change.version() <= version || (map.version > 0 && !map.clusterId.equals(change.clusterId()))) {
                continue;
            }
            if (change.baseVersion() == 0) {
                recentChanges.clear();
            } else if (change.baseVersion() == version) {
                recentChanges.addLast(change);
            } else {
                continue;
            }
            if (recentChanges.size() > MAX_RECENT_CHANGE_COUNT) {
                recentChanges.removeFirst();
            }
            accepted.add(change);
            version = change.version();
        }
        if (accepted.isEmpty()) {
            return false;
        }
        if (map.version == 0) {
            clusterIdListener.accept(accepted.getLast().clusterId());
            firstVersion = accepted.getLast().version();
        }
        map = map.applyChanges(accepted);
        return true;
    }

    @Override
    public List<Integer> getShardIds() {
        return map.shardIds;
    }

    @Override
    public List<Integer> getShardIdsForNewRooms() {
        return map.shardIdsForNewRooms;
    }

    @Override
    public boolean isReadOnly(int shard) {
        return shard < firstShardId;
    }

    @Override
    public List<String> getReplicas(int shard) {
        return shard == Assignment.CONTROL_GROUP ? List.of() : map.getHosts(shard);
    }

    @Override
    public List<Member> getMembers() {
        return map.members;
    }

    @Override
    public List<Member> getAvailableMembers() {
        return map.availableMembers;
    }

    @Override
    public @Nullable Member findMember(String nodeId) {
        return map.findMember(nodeId);
    }

    @Override
    public List<String> getFallbackEndpoints(long rotation) {
        if (!configuredFallbackEndpoints.isEmpty()) {
            return configuredFallbackEndpoints;
        }
        List<String> controlEndpoints = new ArrayList<>(map.controlEndpoints);
        Collections.rotate(controlEndpoints, (int) rotation);
        return controlEndpoints.subList(0, Math.min(controlEndpoints.size(), MAX_CONTROL_ENDPOINT_COUNT));
    }

    @Override
    public int getProtocolVersion() {
        return Math.max(map.protocolVersion, ProtocolVersions.SUPPORTED.min());
    }

    @Override
    public void addChangeListener(Runnable listener) {
        listeners.add(listener);
    }
}
