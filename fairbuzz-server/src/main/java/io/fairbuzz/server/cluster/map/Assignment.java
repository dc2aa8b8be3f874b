package io.fairbuzz.server.cluster.map;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The nodes that hold one Raft group: a shard, or the control group ({@link #CONTROL_GROUP}).
 *
 * @param replicas the last membership that the group's leader confirmed, preferred leader first
 * @param formed whether the group has ever had a leader. Until then it takes no rooms, and so holds no data.
 */
public record Assignment(
        int shard, List<String> replicas, @Nullable Move move, boolean formed, boolean readOnly) {
    public static final int CONTROL_GROUP = -1;

    /**
     * A membership change in progress.
     *
     * @param version the map version that set {@code target}
     * @param joiners every node outside {@code replicas} that has been in {@code target} during this move. Any of them
     *     may already vote, so all keep their data until the leader confirms {@code version}.
     */
    public record Move(long version, List<String> target, List<String> joiners) {}

    public static Assignment createUnformed(int shard, List<String> replicas, boolean readOnly) {
        return new Assignment(shard, List.copyOf(replicas), null, false, readOnly);
    }

    public static String describeGroup(int shard) {
        return shard == CONTROL_GROUP ? "the control group" : "shard " + shard;
    }

    public boolean isControlGroup() {
        return shard == CONTROL_GROUP;
    }

    /** Returns false for a new shard, which is removed if a replica is lost before it forms. */
    public boolean isPermanent() {
        return formed || readOnly;
    }

    /** Returns the membership that the group's leader must establish. */
    public List<String> getTarget() {
        return move == null ? replicas : move.target();
    }

    /** Returns the nodes that must run a replica. */
    public List<String> getHosts() {
        return move == null
                ? replicas
                : Stream.concat(replicas.stream(), move.joiners().stream()).toList();
    }

    public Assignment withMove(long version, List<String> target) {
        List<String> joiners = Stream.concat(getHosts().stream(), target.stream())
                .filter(nodeId -> !replicas.contains(nodeId))
                .distinct()
                .toList();
        return new Assignment(shard, replicas, new Move(version, List.copyOf(target), joiners), formed, readOnly);
    }

    /** Ends any move. */
    public Assignment withReplicas(List<String> newReplicas) {
        return new Assignment(shard, List.copyOf(newReplicas), null, formed, readOnly);
    }

    public Assignment withFormed() {
        return new Assignment(shard, replicas, move, true, readOnly);
    }
}
