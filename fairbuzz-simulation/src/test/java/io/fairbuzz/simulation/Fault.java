package io.fairbuzz.simulation;

import io.fairbuzz.core.timing.Timeouts;
import java.util.List;

/**
 * An injected fault. The parts of a compound fault have the same {@code startedAt}.
 *
 * @param nodes the nodes that it may keep from serving players
 */
record Fault(Kind kind, List<Node> nodes, long startedAt, long endedAt) {
    /** Elections, reconnects and graces that a fault causes are over this long after its end. */
    static final long RECOVERY_MICROS = 10_000_000;

    /** An election, or the timeout of an idle stream and its backoff. */
    private static final long DETECTION_MICROS = 5_000_000;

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
        SLOW_DISK,
        /** A proxy in front of one node or all holds the traffic of some connections, or of all, new ones included. */
        STALL_CLIENTS,
        /** Such a proxy resets some or all connections. */
        RESET_CLIENTS,
        /** The threads of one node or all need milliseconds for each task, so their queues grow with the load. */
        SATURATION,
        /** A saturation in which the gateways also queue joins and prompts. */
        OVERLOAD,
        /** A node drains until it has no player, exits and restarts. */
        STOP,
        DRAIN;

        /** Returns whether the fault resets the clocks of its nodes, or keeps other replicas from asking them. */
        boolean canHideClock() {
            return switch (this) {
                case KILL, POWER_LOSS, OLD_DISK, EMPTY_DISK, STOP -> true;
                case PARTITION, ONE_WAY_PARTITION, TOTAL_PARTITION -> true;
                default -> isPause();
            };
        }

        boolean isPause() {
            return this == PROCESS_PAUSE || this == THREAD_PAUSE;
        }
    }

    /** Clocks stay stopped for as long again as a fault has lasted. The backoffs of close {@code faults} add up. */
    long computeBackoffEnd(List<Fault> faults) {
        long sinceAt = startedAt - Timeouts.MAX_BACKOFF_MICROS - DETECTION_MICROS;
        boolean alone = faults.stream()
                        .filter(fault -> fault.overlapsInterval(sinceAt, endedAt))
                        .count()
                == 1;
        return endedAt
                + DETECTION_MICROS
                + Math.min(alone ? endedAt - startedAt : Long.MAX_VALUE, Timeouts.MAX_BACKOFF_MICROS);
    }

    boolean overlapsInterval(long from, long to) {
        return startedAt <= to && endedAt >= from;
    }
}
