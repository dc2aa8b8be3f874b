package io.fairbuzz.server.cluster.map;

import io.fairbuzz.core.model.ResetEpochs;
import io.fairbuzz.server.config.ClusterConfig;
import io.fairbuzz.server.transport.ProtocolVersions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The newest committed map that this node has seen, with the recent changes that led to it. Only committed changes
 * leave the control group, so a node may take them from any other node. Thread-safe.
 */
public final class MapCache implements ClusterView {
    public static final int MAX_RECENT_CHANGE_COUNT = 128;

    /** A lost player dials every endpoint, so each further one adds to a mass reconnect. */
    private static final int MAX_CONTROL_ENDPOINT_COUNT = 3;

    /** A lease outlasts its token by a tenth of the lifetime, or by this, so that few tokens cause a map change. */
    private static final long MIN_LEASE_MARGIN_SECONDS = 10;

    public final DowntimeTracker downtimes = new DowntimeTracker();
    public final ZoneDistances distances = new ZoneDistances(() -> System.nanoTime() / 1000);

    private final Object leaseLock = new Object();
    private final Deque<MapChange> recentChanges = new ArrayDeque<>();
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private final int firstShardId;
    private final List<String> configuredFallbackEndpoints;
    private volatile ClusterMap map = ClusterMap.EMPTY;
    private volatile long firstVersion;
    private volatile List<EndpointLease> localLeases = List.of();
    private Consumer<String> clusterIdListener = _ -> {};

    /** See {@link ClusterConfig} for the parameters. */
    public MapCache(int firstShardId, List<String> fallbackUrls) {
        this.firstShardId = firstShardId;
        this.configuredFallbackEndpoints =
                fallbackUrls.stream().map(Member::toPlayUrl).toList();
    }

    public ClusterMap getMap() {
        return map;
    }

    /** Returns the version of the first accepted map, or 0. */
    public long getFirstVersion() {
        return firstVersion;
    }

    /** {@code listener} receives the cluster ID before the first map becomes visible. It may block. */
    public synchronized void setClusterIdListener(Consumer<String> listener) {
        clusterIdListener = listener;
    }

    /** Applies those of {@code changes} that extend the cached map, and ignores the others. */
    public void acceptChanges(List<MapChange> changes) {
        if (extendMap(changes)) {
            listeners.forEach(Runnable::run);
        }
    }

    /** Accepts {@code newMap}, which {@code change} has led to. The first change after a recovery may be based on an older map than the cached one. */
    public void acceptMap(ClusterMap newMap, MapChange change) {
        acceptChanges(List.of(change));
        if (map.version < newMap.version) {
            acceptChanges(List.of(newMap.toSnapshot()));
        }
    }

    /** Returns what a node at {@code version} lacks: changes if they are still held, otherwise the whole map. */
    public synchronized List<MapChange> getChangesAfter(long version) {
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
    public boolean isPermanent(int shard) {
        Assignment assignment = map.findAssignment(shard);
        return assignment != null && assignment.isPermanent();
    }

    @Override
    public boolean isReadOnly(int shard) {
        ClusterMap current = map;
        return shard < (current.version == 0 ? firstShardId : current.firstWritableShardId);
    }

    @Override
    public String getClusterId() {
        return map.clusterId;
    }

    @Override
    public Map<String, String> getRevokedKeys() {
        return map.revokedKeys;
    }

    @Override
    public boolean hasMap() {
        return map.version > 0;
    }

    @Override
    public boolean mayHaveLostShards() {
        return ResetEpochs.getEpoch(map.version) > 0;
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
    public long getZoneRoundTripMicros() {
        return distances.getMaxRoundTripMicros();
    }

    @Override
    public List<String> getFallbackEndpoints(long rotation) {
        if (!configuredFallbackEndpoints.isEmpty()) {
            return configuredFallbackEndpoints;
        }
        ClusterMap current = map;
        List<String> controlEndpoints = new ArrayList<>(current.controlEndpoints);
        Collections.rotate(controlEndpoints, (int) rotation);
        return Stream.concat(
                        controlEndpoints.stream().limit(MAX_CONTROL_ENDPOINT_COUNT), current.spareEndpoints.stream())
                .toList();
    }

    /** Leases only the fallback endpoints, which few lists differ in. Configured ones do not depend on a node. */
    @Override
    public void leaseEndpoints(List<String> endpoints, Duration tokenLifetime) {
        if (!configuredFallbackEndpoints.isEmpty()) {
            return;
        }
        ClusterMap current = map;
        List<String> fallbackEndpoints = Stream.concat(
                        current.getHosts(Assignment.CONTROL_GROUP).stream()
                                .flatMap(nodeId -> Stream.ofNullable(current.findMember(nodeId)))
                                .map(Member::getPlayUrl),
                        current.spareEndpoints.stream())
                .filter(endpoints::contains)
                .sorted()
                .toList();
        long nowSeconds = Instant.now().getEpochSecond();
        long expirySeconds = nowSeconds + tokenLifetime.toSeconds();
        if (!new EndpointLease(fallbackEndpoints, expirySeconds).isCoveredBy(localLeases)) {
            long marginSeconds = Math.max(MIN_LEASE_MARGIN_SECONDS, tokenLifetime.toSeconds() / 10);
            List<EndpointLease> added = List.of(new EndpointLease(fallbackEndpoints, expirySeconds + marginSeconds));
            synchronized (leaseLock) {
                localLeases = EndpointLease.mergeLeases(localLeases, added, nowSeconds);
            }
        }
    }

    /** Returns the unexpired leases of this process that the map lacks. */
    public List<EndpointLease> listUncommittedLeases() {
        return EndpointLease.mergeLeases(localLeases, List.of(), Instant.now().getEpochSecond()).stream()
                .filter(lease -> !lease.isCoveredBy(map.endpointLeases))
                .toList();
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
