package io.fairbuzz.core.primary;

import io.fairbuzz.core.timing.Timeouts;
import java.util.HashSet;
import java.util.Set;

/**
 * Detects that new connections do not reach a shard after a node fault. No running node sees such a connection, so the
 * evidence is an unresponsive node, to which a proxy may pass it, or that most of the fault's players are still missing,
 * as when their surge overloads a proxy.
 */
final class RejoinMonitor {
    // Fewer missing players may all have gone: this many, plus one for each such number of present players.
    private static final int MIN_MISSING_COUNT = 2;
    private static final int PLAYERS_PER_USUAL_DEPARTURE = 10;

    private final Set<Player> missingPlayers = new HashSet<>();
    private long faultAt = Long.MIN_VALUE / 2;
    /** The missing players who have returned on a new connection since {@link #faultAt}. */
    private int joinCount;

    private long blockedAt = Long.MIN_VALUE;

    /** Records that a node fault has left {@code player} without a connection. */
    void addMissingPlayer(Player player, long now) {
        if (now - faultAt > Timeouts.REJOIN_MICROS) {
            faultAt = now;
            joinCount = 0;
        }
        missingPlayers.add(player);
    }

    void removeMissingPlayer(Player player) {
        if (!missingPlayers.isEmpty()) {
            missingPlayers.remove(player);
        }
    }

    /** Call before {@link #removeMissingPlayer}. */
    void recordNewConnection(Player player) {
        joinCount += isMissing(player) ? 1 : 0;
    }

    void checkJoins(int presentPlayerCount, boolean peerUnresponsive, long now) {
        int minCount = MIN_MISSING_COUNT + presentPlayerCount / PLAYERS_PER_USUAL_DEPARTURE;
        if (now - faultAt < Timeouts.MAX_PRESUMED_FAULT_MICROS
                && (peerUnresponsive || missingPlayers.size() >= Math.max(minCount, joinCount + 1))) {
            blockedAt = now;
        }
    }

    /** Returns the last time at which a join of {@code player} may have been blocked, or {@code Long.MIN_VALUE}. */
    long findBlockedTime(Player player) {
        return isMissing(player) ? blockedAt : Long.MIN_VALUE;
    }

    private boolean isMissing(Player player) {
        return !missingPlayers.isEmpty() && missingPlayers.contains(player);
    }
}
