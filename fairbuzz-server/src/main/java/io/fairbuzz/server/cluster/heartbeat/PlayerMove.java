package io.fairbuzz.server.cluster.heartbeat;

/**
 * The control leader's order to one gateway: ask {@code playerCount} players of {@code shard} to join {@code nodeId}.
 *
 * @param toPrimary whether {@code nodeId} leads the shard
 */
public record PlayerMove(int shard, String nodeId, int playerCount, boolean toPrimary) {}
