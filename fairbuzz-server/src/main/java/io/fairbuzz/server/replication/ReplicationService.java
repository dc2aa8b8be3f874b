package io.fairbuzz.server.replication;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;

/** Hosts this node's replicas of Raft groups. Thread-safe. */
public interface ReplicationService extends AutoCloseable {
    /**
     * Starts the local replica of {@code groupId}, whether the group is new, the replica is being added, or it returns
     * with an intact, old or empty {@code directory}. Blocks for disk access and {@link
     * ReplicatedStateMachine#loadSnapshot}, never for other nodes.
     *
     * @param directory belongs to the replica alone; created if absent
     * @param initialMembers node IDs of the members as the caller knows them now, preferred leader first. A new group
     *     forms only if all of them were started with this same set and none has any data. Otherwise they are only the
     *     first nodes to be asked, and the membership in the log decides.
     */
    ReplicatedLog startGroup(
            String groupId, Path directory, List<String> initialMembers, ReplicatedStateMachine stateMachine);

    /**
     * Returns whether {@code hosts} confirm that no operator has recovered {@code groupId} without the replica in {@code
     * directory}. Otherwise that replica may hold the only copy of committed entries. Blocks for up to 2 s.
     */
    boolean canDeleteReplica(String groupId, Path directory, List<String> hosts) throws IOException;

    /** Returns whether {@link #canDeleteReplica} has found that a recovery missed the replica in {@code directory}. */
    boolean hasMissedRecovery(Path directory);

    /** Until this call, the node refuses an operator's recovery while it runs no replica. {@code source} may block. */
    void setInventorySource(Supplier<NodeInventory> source);

    /** Closes every replica that is still open. */
    @Override
    void close();
}
