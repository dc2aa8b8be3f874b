package io.fairbuzz.server.cluster;

import io.fairbuzz.core.host.FencingToken;
import io.fairbuzz.protocol.cluster.ClusterStatus;
import io.fairbuzz.server.cluster.heartbeat.RoomUpdate;
import io.fairbuzz.server.cluster.map.Assignment;
import io.fairbuzz.server.cluster.map.ClusterView;
import io.fairbuzz.server.cluster.map.MapCache;
import io.fairbuzz.server.cluster.map.MapEditor;
import io.fairbuzz.server.cluster.map.Member;
import io.fairbuzz.server.transport.ProtocolVersions;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A cluster without a control group, whose map is set by its owner. */
public class StaticCluster implements ClusterAdmin {
    private final MapCache view = new MapCache(0, List.of());

    public final ClusterView getView() {
        return view;
    }

    /** Records that every member runs this release. */
    public final void raiseProtocolVersion() {
        editMap(map -> map.protocolVersion = ProtocolVersions.SUPPORTED.max());
    }

    /** Adds or replaces a member. */
    public final void putMember(Member member) {
        editMap(map -> map.putMember(member));
    }

    /** Adds a shard that takes new rooms. {@code replicas} starts with its preferred leader. */
    public final void addShard(int shard, List<String> replicas) {
        editMap(map -> map.putAssignment(
                Assignment.createUnformed(shard, replicas, false).withFormed()));
    }

    /** Adds a shard that has not had a leader yet. */
    public final void addUnformedShard(int shard, List<String> replicas) {
        editMap(map -> map.putAssignment(Assignment.createUnformed(shard, replicas, false)));
    }

    @Override
    public CompletableFuture<Void> confirmMap() {
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public CompletableFuture<ClusterStatus> getStatus() {
        return CompletableFuture.failedFuture(new UnsupportedOperationException());
    }

    @Override
    public CompletableFuture<Boolean> setDraining(
            String nodeId, boolean draining, @Nullable FencingToken token, @Nullable String idempotencyKey) {
        Member member = view.findMember(nodeId);
        if (member == null) {
            return CompletableFuture.failedFuture(new NoSuchElementException("no member has node_id " + nodeId));
        }
        putMember(member.withDraining(draining));
        return CompletableFuture.completedFuture(true);
    }

    @Override
    public CompletableFuture<List<String>> revokeKey(String keyId, String secretHash) {
        editMap(map -> map.addedRevokedKeys.put(keyId, secretHash));
        return CompletableFuture.completedFuture(List.of());
    }

    @Override
    public CompletableFuture<FencingToken> getFencingToken() {
        return CompletableFuture.completedFuture(new FencingToken(0, 0));
    }

    @Override
    public CompletableFuture<String> placeRoom(int expectedPlayerCount, List<Integer> preferredShardIds) {
        return CompletableFuture.failedFuture(new UnsupportedOperationException());
    }

    @Override
    public void reportRoom(RoomUpdate update) {}

    private synchronized void editMap(Consumer<MapEditor> edit) {
        MapEditor map = new MapEditor(view.getMap());

        edit.accept(map);
        view.acceptChanges(Stream.ofNullable(map.computeChange("static")).toList());
    }
}
