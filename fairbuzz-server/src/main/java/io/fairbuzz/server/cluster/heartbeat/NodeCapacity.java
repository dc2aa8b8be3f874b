package io.fairbuzz.server.cluster.heartbeat;

/**
 * What a node's machine and settings allow.
 *
 * @param maxPlayerCount the limit of its player connections; 0 if unknown
 * @param shardCount the number of shards that it must lead to use all its processors
 * @param maxMoveCount the joins that one {@code PlayerMovePlan} may cause on it
 * @param offersStandby whether each player takes a second connection
 */
public record NodeCapacity(int maxPlayerCount, int shardCount, int maxMoveCount, boolean offersStandby) {
    public static final int MAX_SHARD_COUNT = 8;

    /** Bounds the handshakes that one plan causes on a node. */
    public static final int MAX_MOVE_COUNT = 1500;

    public static final NodeCapacity UNKNOWN = new NodeCapacity(0, 1, MAX_MOVE_COUNT);

    /** A primary is serial, and every further shard costs entries and heartbeats. See journal/decisions/shards-for-each-node.md. */
    private static final int MAX_PROCESSORS_OF_ONE_SHARD = 4;

    private static final int PROCESSORS_PER_SHARD = 2;

    /** Their handshakes take about a quarter of an event loop's time while the plan's moves are made. */
    private static final int TLS_MOVES_PER_EVENT_LOOP = 300;

    public NodeCapacity(int maxPlayerCount, int shardCount, int maxMoveCount) {
        this(maxPlayerCount, shardCount, maxMoveCount, false);
    }

    public static int computeMaxMoveCount(int eventLoopCount, boolean servesTls) {
        return servesTls ? Math.min(MAX_MOVE_COUNT, eventLoopCount * TLS_MOVES_PER_EVENT_LOOP) : MAX_MOVE_COUNT;
    }

    public static int computeDefaultShardCount(int processorCount) {
        return processorCount <= MAX_PROCESSORS_OF_ONE_SHARD
                ? 1
                : Math.min(MAX_SHARD_COUNT, processorCount / PROCESSORS_PER_SHARD);
    }
}
