package io.fairbuzz.server.config;

import io.fairbuzz.core.model.HistoryOffsets;
import java.time.Duration;
import java.util.List;

/**
 * The settings that all nodes of a cluster share.
 *
 * @param founders node IDs of the first control group; they must never change after {@code cluster init}
 * @param seeds nodes from which a starting node fetches the cluster map
 * @param initialNodeCount the first shards are placed once this many nodes have registered
 * @param readOnlyShardIds restored shards, placed on the founders, which take no new rooms
 * @param firstShardId the lowest ID of a shard that this cluster creates; lower IDs predate a restore
 * @param rebuildDelay how long a node is down before its replicas are rebuilt elsewhere
 * @param fallbackUrls base URLs that end every endpoint list; empty selects those of three control members
 * @param rebalancesPlayers whether connected players, and the leadership of slow nodes, are moved to even out the load
 */
public record ClusterConfig(
        List<String> founders,
        List<Seed> seeds,
        int replicationFactor,
        int initialNodeCount,
        List<Integer> readOnlyShardIds,
        int firstShardId,
        Duration rebuildDelay,
        List<String> fallbackUrls,
        boolean rebalancesPlayers) {
    public static final int MAX_NODE_COUNT = 4096;

    public static ClusterConfig parse(Settings settings) {
        List<Seed> seeds = settings.getList("cluster.seeds", Seed::parse);
        List<String> founders = settings.getList("cluster.founders", NodeConfig::parseNodeId);
        if (seeds.isEmpty()) {
            throw new ConfigException("required setting cluster.seeds is missing");
        }
        if (founders.isEmpty()) {
            founders = seeds.stream().map(Seed::nodeId).toList();
        }
        if (founders.size() > 5 || founders.stream().distinct().count() < founders.size()) {
            throw new ConfigException(
                    "cluster.founders", String.join(",", founders), "expected 1 to 5 distinct node IDs");
        }
        int replicationFactor = settings.findValue("cluster.replication_factor", ClusterConfig::parseReplicationFactor)
                .orElse(3);
        int firstShardId = settings.getInt("cluster.first_shard_id", 0, 0, HistoryOffsets.MAX_FIRST_SHARD_ID);
        List<Integer> readOnlyShardIds =
                settings.getList("cluster.read_only_shards", text -> Settings.parseInt(text, 0, Integer.MAX_VALUE));
        if (readOnlyShardIds.stream().anyMatch(shardId -> shardId >= firstShardId)) {
            throw new ConfigException(
                    "cluster.first_shard_id", firstShardId, "must exceed every ID in cluster.read_only_shards");
        }
        return new ClusterConfig(
                founders,
                seeds,
                replicationFactor,
                settings.getInt("cluster.initial_node_count", founders.size(), founders.size(), MAX_NODE_COUNT),
                readOnlyShardIds,
                firstShardId,
                Duration.ofMillis(settings.getInt("cluster.rebuild_delay_ms", 60_000, 1000, 86_400_000)),
                settings.getList("cluster.fallback_urls", NodeConfig::parseBaseUrl),
                settings.getBoolean("cluster.rebalance_players", true));
    }

    /** A parser for {@code cluster.backup_id}. */
    public static String parseBackupId(String text) {
        if (!text.matches("[0-9a-f]{64}")) {
            throw new IllegalArgumentException("expected the SHA-256 of the backup file, as 64 lowercase hex digits");
        }
        return text;
    }

    private static int parseReplicationFactor(String text) {
        if (!text.matches("[135]")) {
            throw new IllegalArgumentException("expected 3 or 5 (or 1, for development only)");
        }
        return Integer.parseInt(text);
    }
}
