package io.fairbuzz.server.warmup;

import io.fairbuzz.protocol.cluster.ClusterStatus;
import io.fairbuzz.server.cluster.ClusterAdmin;
import io.fairbuzz.server.cluster.ClusterView;
import io.fairbuzz.server.cluster.Member;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** The map of a {@link ScratchCluster}: one shard on three nodes, and no control group. */
final class ScratchMap implements ClusterView, ClusterAdmin {
    /** The largest ID that a room ID can hold, so that log lines do not suggest a real shard. */
    static final int SHARD = 999_999_999;

    static final List<String> NODE_IDS = List.of("warm-up-1", "warm-up-2", "warm-up-3");

    private final List<Member> members = new CopyOnWriteArrayList<>();

    void addMember(Member member) {
        members.add(member);
    }

    @Override
    public List<Integer> getShardIds() {
        return List.of(SHARD);
    }

    @Override
    public List<Integer> getShardIdsForNewRooms() {
        return getShardIds();
    }

    @Override
    public boolean isReadOnly(int shard) {
        return false;
    }

    @Override
    public List<String> getReplicas(int shard) {
        return NODE_IDS;
    }

    @Override
    public List<Member> getMembers() {
        return members;
    }

    @Override
    public List<Member> getAvailableMembers() {
        return members;
    }

    @Override
    public @Nullable Member findMember(String nodeId) {
        return members.stream()
                .filter(member -> member.nodeId().equals(nodeId))
                .findFirst()
                .orElse(null);
    }

    @Override
    public void addChangeListener(Runnable listener) {}

    @Override
    public CompletableFuture<Void> confirmMap() {
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public CompletableFuture<ClusterStatus> getStatus() {
        return CompletableFuture.failedFuture(new UnsupportedOperationException());
    }

    @Override
    public CompletableFuture<Void> setDraining(String nodeId, boolean draining) {
        return CompletableFuture.failedFuture(new UnsupportedOperationException());
    }
}
