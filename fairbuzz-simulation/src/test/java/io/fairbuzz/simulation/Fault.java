package io.fairbuzz.simulation;

import java.util.List;

/**
 * An injected fault. The parts of a compound fault have the same {@code startedAt}.
 *
 * @param nodes the nodes that it may keep from serving players
 * @param connections the responsive player connections of those nodes at the start
 * @param peakRoundTripMicros the longest round trip that those connections may have had before
 */
record Fault(
        Kind kind,
        List<Node> nodes,
        long startedAt,
        long endedAt,
        List<ClientSocket> connections,
        long peakRoundTripMicros) {
    /** Elections, reconnects and graces that a fault causes are over this long after its end. */
    static final long RECOVERY_MICROS = 10_000_000;

    enum Kind {
        PROCESS_PAUSE,
        THREAD_PAUSE,
        KILL,
        POWER_LOSS,
        OLD_DISK,
        EMPTY_DISK,
        FULL_RESTART,
        /** A follower lags; then the leader stops while another follower restarts without its newest entries. */
        ROLLBACK_BEHIND_LEADER,
        LEADER_TRANSFER,
        PARTITION,
        ONE_WAY_PARTITION,
        CLIENT_PARTITION,
        /** A node is cut off from its peers and its clients. */
        TOTAL_PARTITION,
        PEER_CONNECTION_LOSS,
        SLOW_NETWORK,
        SLOW_DISK;

        boolean blocksClients() {
            return this == CLIENT_PARTITION || this == TOTAL_PARTITION;
        }

        boolean isPause() {
            return this == PROCESS_PAUSE || this == THREAD_PAUSE;
        }
    }

    long getDurationMicros() {
        return endedAt - startedAt;
    }

    boolean overlapsInterval(long from, long to) {
        return startedAt <= to && endedAt >= from;
    }
}
