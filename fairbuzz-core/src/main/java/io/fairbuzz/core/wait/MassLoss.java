package io.fairbuzz.core.wait;

import io.fairbuzz.core.timing.MassLossDetector;
import io.fairbuzz.core.timing.Timeouts;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * A shard's players who lost their connections in a {@link MassLossDetector mass loss} of the node of any of them, or of the shard. The fault that
 * caused it is presumed to last until nearly all of these players have returned, whatever other clients do.
 */
final class MassLoss {
    /** After a fault, one in this many players who need a new connection may have gone. */
    static final int PLAYERS_PER_USUAL_DEPARTURE = 10;

    /** The end of a connection at {@code time}. A report from {@code reportedSince} on covers it. {@code last} means that it left no main connection. */
    private record Loss(PlayerWait<?> playerWait, boolean reset, boolean last, long reportedSince, long time) {}

    /** The recent losses on each node that no report covers yet, including those of players who have returned. Oldest first. */
    private final Map<String, Deque<Loss>> lossesByNode = new LinkedHashMap<>();

    private final Map<String, Long> reportTimesByNode = new HashMap<>();
    private final Consumer<PlayerWait<?>> onMissing;

    private final MassLossDetector shardDetector = new MassLossDetector();
    private final Set<PlayerWait<?>> missingMembers = new LinkedHashSet<>();
    private final Set<PlayerWait<?>> returnedMembers = new HashSet<>();
    private long lastMassLossAt = Long.MIN_VALUE;

    /** {@code onMissing} gets each player who becomes a missing member. */
    MassLoss(Consumer<PlayerWait<?>> onMissing) {
        this.onMissing = onMissing;
    }

    /**
     * Records the end of any connection that a proxy's fault may have caused. If the shard's players without a main connection are too
     * many of its {@code playerCount}, that counts as a report of every node.
     *
     * @param last whether the player's reconnect timeout starts with it
     */
    void recordLoss(PlayerWait<?> wait, String nodeId, boolean reset, boolean last, int playerCount, long now) {
        // The time until a silent connection is closed depends on its room, so a report of any time in the silence
        // covers it.
        long reportedSince = Math.min(now - MassLossDetector.getIntervalMicros(reset), reset ? now : wait.lostAt);
        Loss loss = new Loss(wait, reset, last, reportedSince, now);
        // A proxy that has lost its state resets the player's other connection only at its next ping.
        long earlierLossSince = Math.min(reportedSince, now - MassLossDetector.getIntervalMicros(false));
        if (reportTimesByNode.getOrDefault(nodeId, Long.MIN_VALUE) >= reportedSince
                || (last && wait.massLossAt >= earlierLossSince)) {
            addMember(loss);
        } else {
            lossesByNode.computeIfAbsent(nodeId, _ -> new ArrayDeque<>()).add(loss);
        }
        if (last && shardDetector.recordLoss(wait, reset, playerCount, now)) {
            lastMassLossAt = now;
            List.copyOf(lossesByNode.keySet()).forEach(id -> recordReport(id, now));
        }
    }

    /** Makes members of the players of whom a node lost a connection around {@code massLossAt}. */
    void recordReport(String nodeId, long massLossAt) {
        lastMassLossAt = Math.max(lastMassLossAt, massLossAt);
        reportTimesByNode.merge(nodeId, massLossAt, Math::max);
        Deque<Loss> losses = lossesByNode.get(nodeId);
        for (int count = losses == null ? 0 : losses.size(); losses != null && count > 0; count--) {
            Loss loss = losses.remove();
            // A player who has returned must not end the fault, unless it has certainly hit them.
            long marginMicros = loss.playerWait().lostAt == Timeouts.NEVER && loss.last()
                    ? 0
                    : MassLossDetector.MAX_REPORT_DELAY_MICROS;
            if (massLossAt < loss.reportedSince()) {
                losses.add(loss); // A later report may cover it.
            } else if (massLossAt <= loss.time() + MassLossDetector.getIntervalMicros(loss.reset()) + marginMicros) {
                addMember(loss);
            }
        }
    }

    /** A player who still has a main connection becomes a member if that is lost too. */
    private void addMember(Loss loss) {
        PlayerWait<?> wait = loss.playerWait();
        if (wait.lostAt == Timeouts.NEVER && loss.last()) {
            returnedMembers.add(wait);
        } else if (wait.lostAt == Timeouts.NEVER || !wait.running) {
            wait.massLossAt = loss.time();
        } else if (!wait.seatReleased && missingMembers.add(wait)) {
            returnedMembers.remove(wait);
            onMissing.accept(wait);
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
        for (Deque<Loss> losses : lossesByNode.values()) {
            while (!losses.isEmpty() && losses.element().time() < now - MassLossDetector.RETENTION_MICROS) {
                losses.remove();
            }
        }
        lossesByNode.values().removeIf(Deque::isEmpty);
        int usualCount = (missingMembers.size() + returnedMembers.size()) / PLAYERS_PER_USUAL_DEPARTURE;
        int joinCount = (int) returnedMembers.stream()
                .filter(member -> member.rejoined)
                .limit(MassLossDetector.MIN_PLAYER_COUNT)
                .count();
        // While connections are still ending, a member may have returned on one that is about to end too.
        boolean spreading = lastMassLossAt > now - MassLossDetector.MAX_REPORT_DELAY_MICROS;
        if (!spreading && !areJoinsBlocked(missingMembers.size(), usualCount, joinCount)) {
            for (PlayerWait<?> member : missingMembers) {
                member.blockedAt = now;
                member.timer.scheduleNoLaterThan(now);
            }
            missingMembers.clear();
            if (lastMassLossAt < now - MassLossDetector.RETENTION_MICROS) {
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
