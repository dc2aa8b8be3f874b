package io.fairbuzz.server.cluster;

import io.fairbuzz.server.auth.SecurityReport;
import io.fairbuzz.server.cluster.heartbeat.LoadReport;
import io.fairbuzz.server.cluster.heartbeat.PlayerMove;
import io.fairbuzz.server.replication.ReplicatedLog;
import java.io.IOException;
import java.util.List;
import java.util.Set;

/**
 * The shard replicas and the gateway of this node, as {@link ClusterAgent} drives them. The methods that throw
 * IOException may block and are called from one thread; the others must be thread-safe.
 */
public interface NodeServices {
    ReplicatedLog startReplica(int shard, List<String> members) throws IOException;

    /** Stops the replica if it runs, and deletes its data. */
    void deleteReplica(int shard) throws IOException;

    Set<Integer> listStoredShardIds() throws IOException;

    int getSeatCount(int shard);

    /** Returns when the shard's oldest open question started, on the clock of {@link System#nanoTime}, or {@code Timeouts.NEVER}. */
    long getOldestRoundStartMicros(int shard);

    int getPlayerCount();

    SecurityReport createSecurityReport();

    LoadReport measureLoad();

    /** Starts {@code move}, unless its receiver is no longer a member. */
    void movePlayers(PlayerMove move);

    /** While {@code draining}, the gateway sends its players to other nodes between questions. */
    void setDraining(boolean draining);
}
