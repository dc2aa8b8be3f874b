package io.fairbuzz.server.cluster.map;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * This node's cached copy of the membership and the shard map. Every method is thread-safe, O(1) and never blocks;
 * the lists are immutable. The copy may be stale, so an unknown shard is no proof that the shard does not exist.
 */
public interface ClusterView {
    /** Ruling for this many players on other nodes takes a primary's node as long as for one of its own connections. */
    int REMOTE_PLAYERS_PER_CONNECTION = 16;

    /** Returns the cluster's random ID; empty until the cluster has formed. */
    String getClusterId();

    /** Returns all shard IDs in ascending order; empty until the cluster has formed. IDs need not be contiguous. */
    List<Integer> getShardIds();

    /** Returns the shards that take new rooms, equally many for each leader. */
    List<Integer> getShardIdsForNewRooms();

    /** Returns false if {@code shard} is unknown, or has yet to form: it then has no room, and may still be removed. */
    boolean isPermanent(int shard);

    /** Returns whether {@code shard} predates a restore, and so must refuse every write. It need not exist. */
    boolean isReadOnly(int shard);

    /** Returns whether the control group was recovered. Its lost histories may have created a shard with any ID. */
    boolean mayHaveLostShards();

    /** Returns the node IDs that hold {@code shard}, preferred leader first; empty if the shard is unknown. */
    List<String> getReplicas(int shard);

    /** Returns all members, ordered by node ID. */
    List<Member> getMembers();

    /** Returns the members that may be given players (live and not draining), ordered by node ID. */
    List<Member> getAvailableMembers();

    @Nullable
    Member findMember(String nodeId);

    /** Returns the usual round trip from this node to the farthest other zone, or 0. */
    default long getZoneRoundTripMicros() {
        return 0;
    }

    /** Returns the WebSocket URLs that end every endpoint list, because they are expected to outlast its nodes. */
    List<String> getFallbackEndpoints(long rotation);

    /** Makes the control group refuse a drain that would leave a token, issued just now, without any of its {@code endpoints}. */
    void leaseEndpoints(List<String> endpoints, Duration tokenLifetime);

    /**
     * Returns the protocol version that every member reads, and so the highest in which a log record may be written. It
     * never falls: a node with an older release can no longer join.
     */
    int getProtocolVersion();

    /** Returns the hash of each revoked API key's secret, by the key's ID. */
    Map<String, String> getRevokedKeys();

    /** Returns false on a node with an empty data directory, until another node has sent it a map. */
    boolean hasMap();

    /** Calls {@code listener}, which must not block, after each change. */
    void addChangeListener(Runnable listener);
}
