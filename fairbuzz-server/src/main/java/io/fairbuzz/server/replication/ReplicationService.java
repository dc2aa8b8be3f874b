package io.fairbuzz.server.replication;

import java.nio.file.Path;
import java.util.List;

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

    /** Closes every replica that is still open. */
    @Override
    void close();
}
