package io.fairbuzz.core.wait;

import io.fairbuzz.core.timing.MassLossDetector;
import io.fairbuzz.core.timing.Timeouts;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;

/**
 * A shard's players who lost their connections when a node reported a {@link MassLossDetector mass loss}. The fault that
 * caused it is presumed to last until nearly all of these players have returned, whatever other clients do.
 */
final class MassLoss {
    /** After a fault, one in this many players who need a new connection may have gone. */
    static final int PLAYERS_PER_USUAL_DEPARTURE = 10;

    /** A report waits for the next heartbeat. */
    private static final long RETENTION_MICROS = MassLossDetector.INTERVAL_MICROS + Timeouts.getHeartbeatMicros(false);

    /** When each player whom no report covers yet was lost, including those who have returned. Oldest first. */
    private final SequencedMap<PlayerWait<?>, Long> lossTimesByPlayer = new LinkedHashMap<>();

    private final Set<PlayerWait<?>> missingMembers = new LinkedHashSet<>();
    private int returnedCount;
    private long lastMassLossAt = Long.MIN_VALUE;

    void recordLoss(PlayerWait<?> wait, long now) {
        lossTimesByPlayer.putLast(wait, now);
        while (lossTimesByPlayer.firstEntry().getValue() < now - RETENTION_MICROS) {
            lossTimesByPlayer.pollFirstEntry();
        }
    }

    /** Makes members of the players who were lost around {@code massLossAt}, and passes the missing ones to {@code onMissing}. */
    void recordReport(long massLossAt, Consumer<PlayerWait<?>> onMissing) {
        if (missingMembers.isEmpty() && lastMassLossAt < massLossAt - MassLossDetector.INTERVAL_MICROS) {
            returnedCount = 0;
        }
        lastMassLossAt = Math.max(lastMassLossAt, massLossAt);
        while (!lossTimesByPlayer.isEmpty()
                && lossTimesByPlayer.firstEntry().getValue() < massLossAt + Timeouts.SLOW_LINK_MICROS) {
            var loss = lossTimesByPlayer.pollFirstEntry();
            if (loss.getValue() < massLossAt - MassLossDetector.INTERVAL_MICROS) {
                continue;
            }
            if (loss.getKey().lostAt == Timeouts.NEVER) {
                returnedCount++;
            } else {
                missingMembers.add(loss.getKey());
                onMissing.accept(loss.getKey());
            }
        }
    }

    void recordReturn(PlayerWait<?> wait) {
        returnedCount += !missingMembers.isEmpty() && missingMembers.remove(wait) ? 1 : 0;
    }

    /** Call when the player is no longer awaited. */
    void removePlayer(PlayerWait<?> wait) {
        lossTimesByPlayer.remove(wait);
        missingMembers.remove(wait);
    }

    /** Ends the fault if the members who are still missing may have gone. They get one more reconnect allowance. */
    void checkReturns(long now) {
        int usualCount = (missingMembers.size() + returnedCount) / PLAYERS_PER_USUAL_DEPARTURE;
        if (!areJoinsBlocked(missingMembers.size(), usualCount, returnedCount)) {
            missingMembers.forEach(member -> member.blockedAt = now);
            missingMembers.clear();
        }
    }

    /** A saturated proxy admits some clients, so {@code joinCount} joins can show only of a few missing players that they have gone. */
    static boolean areJoinsBlocked(int missingCount, int usualCount, int joinCount) {
        return missingCount > Math.max(usualCount, Math.min(joinCount, MassLossDetector.MIN_PLAYER_COUNT - 1));
    }

    boolean isMissing(PlayerWait<?> wait) {
        return !missingMembers.isEmpty() && missingMembers.contains(wait);
    }
}
