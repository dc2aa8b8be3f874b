package io.fairbuzz.core.wait;

import io.fairbuzz.core.timing.MassLossDetector;
import io.fairbuzz.core.timing.Timeouts;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * A shard's players who lost their connections in a {@link MassLossDetector mass loss} of their own node or of the shard. The fault that
 * caused it is presumed to last until nearly all of these players have returned, whatever other clients do.
 */
final class MassLoss {
    /** After a fault, one in this many players who need a new connection may have gone. */
    static final int PLAYERS_PER_USUAL_DEPARTURE = 10;

    /** A report waits for the next heartbeat. */
    private static final long RETENTION_MICROS =
            MassLossDetector.getIntervalMicros(false) + Timeouts.getHeartbeatMicros(false);

    private record Loss(PlayerWait<?> playerWait, boolean reset, long time) {}

    /** The recent losses on each gateway that no report covers yet, including those of players who have returned. Oldest first. */
    private final Map<Object, Deque<Loss>> lossesByGateway = new LinkedHashMap<>();

    private final MassLossDetector shardDetector = new MassLossDetector();
    private final Set<PlayerWait<?>> missingMembers = new LinkedHashSet<>();
    private final Set<PlayerWait<?>> returnedMembers = new HashSet<>();
    private long lastMassLossAt = Long.MIN_VALUE;

    /** If the shard's own losses are too many of its {@code playerCount} players, that counts as a report of every gateway. */
    void recordLoss(
            PlayerWait<?> wait,
            Object gatewayKey,
            boolean reset,
            int playerCount,
            long now,
            Consumer<PlayerWait<?>> onMissing) {
        lossesByGateway.computeIfAbsent(gatewayKey, _ -> new ArrayDeque<>()).add(new Loss(wait, reset, now));
        if (shardDetector.recordLoss(wait, reset, playerCount, now)) {
            List.copyOf(lossesByGateway.keySet()).forEach(key -> recordReport(key, now, onMissing));
        }
    }

    /** Makes members of the players whom a gateway lost around {@code massLossAt}, and passes the missing ones to {@code onMissing}. */
    void recordReport(Object gatewayKey, long massLossAt, Consumer<PlayerWait<?>> onMissing) {
        lastMassLossAt = Math.max(lastMassLossAt, massLossAt);
        Deque<Loss> losses = lossesByGateway.remove(gatewayKey);
        if (losses == null) {
            return;
        }
        for (Loss loss : losses) {
            PlayerWait<?> wait = loss.playerWait();
            if (Math.abs(loss.time() - massLossAt) > MassLossDetector.getIntervalMicros(loss.reset())) {
                continue;
            }
            if (wait.lostAt == Timeouts.NEVER) {
                returnedMembers.add(wait);
            } else if (wait.running && !wait.seatReleased && missingMembers.add(wait)) {
                returnedMembers.remove(wait);
                onMissing.accept(wait);
            }
        }
    }

    /** Adds a player whom an earlier primary has lost to a fault. */
    void inheritMember(PlayerWait<?> wait) {
        missingMembers.add(wait);
    }

    void recordReturn(PlayerWait<?> wait) {
        if (!missingMembers.isEmpty() && missingMembers.remove(wait)) {
            returnedMembers.add(wait);
        }
    }

    /** Call when the player is no longer awaited. */
    void removePlayer(PlayerWait<?> wait) {
        missingMembers.remove(wait);
    }

    /** Ends the fault if the members who are still missing may have gone. They get one more reconnect allowance. */
    void checkReturns(long now) {
        for (Deque<Loss> losses : lossesByGateway.values()) {
            while (!losses.isEmpty() && losses.element().time() < now - RETENTION_MICROS) {
                losses.remove();
            }
        }
        lossesByGateway.values().removeIf(Deque::isEmpty);
        int returnedCount = returnedMembers.size();
        int usualCount = (missingMembers.size() + returnedCount) / PLAYERS_PER_USUAL_DEPARTURE;
        if (!areJoinsBlocked(missingMembers.size(), usualCount, returnedCount)) {
            for (PlayerWait<?> member : missingMembers) {
                member.blockedAt = now;
                member.timer.scheduleNoLaterThan(now);
            }
            missingMembers.clear();
            if (lastMassLossAt < now - RETENTION_MICROS) {
                returnedMembers.clear();
            }
        }
    }

    /** A saturated proxy admits some clients, so {@code joinCount} joins can show only of a few missing players that they have gone. */
    static boolean areJoinsBlocked(int missingCount, int usualCount, int joinCount) {
        return missingCount > Math.max(usualCount, Math.min(joinCount, MassLossDetector.MIN_PLAYER_COUNT - 1));
    }

    /** Returns whether a mass loss has followed {@code time}, or was in progress then. */
    boolean wasReportedSince(long time) {
        return lastMassLossAt >= time - MassLossDetector.getIntervalMicros(true);
    }

    boolean isMissing(PlayerWait<?> wait) {
        return !missingMembers.isEmpty() && missingMembers.contains(wait);
    }
}
