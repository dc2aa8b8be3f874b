package io.fairbuzz.server.cluster.planning;

import io.fairbuzz.server.cluster.heartbeat.Heartbeat;
import io.fairbuzz.server.cluster.heartbeat.HeartbeatTable;
import io.fairbuzz.server.cluster.heartbeat.LoadReport;
import io.fairbuzz.server.cluster.map.MapEditor;
import io.fairbuzz.server.cluster.map.Member;
import io.fairbuzz.server.metrics.LagMeter;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Sets each member's {@link Member#slowLevel} by comparing its lag with the cluster's median. The level rises when two of
 * three bursts are slow. It falls by one after a hold time, which doubles whenever such a fall proves wrong, so a
 * permanently slow machine is retried ever less often. See journal/decisions/load-balance.md.
 */
final class SlowNodeDetector {
    static final long MIN_HOLD_MILLIS = 120_000;

    private static final long MAX_HOLD_MILLIS = 32 * MIN_HOLD_MILLIS;
    private static final int MAX_LEVEL = 8;
    private static final LagMeter.Sample NO_SAMPLE = new LagMeter.Sample(0, 0);

    /** A burst is slow above this multiple of the median lag plus {@link #TOLERANCE_MILLIS}. */
    private static final double SLOW_RATIO = 1.5;

    private static final int TOLERANCE_MILLIS = 15;

    /** Applies if the median node has no time to spare. Lags then vary widely by chance, and each move adds work. */
    private static final int OVERLOADED_SLOW_RATIO = 5;
    /** At most one in this many members is too slow to lead, and as many more are slow. That bounds what the others must take. */
    private static final int MEMBERS_PER_SLOW_NODE = 8;

    /** A leader transfer can disturb open questions, so it needs at least this lag. */
    private static final int MIN_LEADER_TRANSFER_LAG_MILLIS = 100;

    /** Bursts that end this soon after a change of level were measured before the players had moved. */
    private static final long MOVE_MILLIS = 10_000;

    private static final class NodeHistory {
        long lastSequence;

        /** The lag of each of the last two bursts if it was slow, otherwise 0. */
        int lastSlowLagMillis;

        int earlierSlowLagMillis;

        long ignoredUntilMillis;
        long holdStartMillis;
        long holdMillis = MIN_HOLD_MILLIS;

        /** Whether the last change lowered the level, less than one hold time ago. */
        boolean probing;
    }

    private final HeartbeatTable heartbeats;
    private final Map<String, NodeHistory> histories = new HashMap<>();

    SlowNodeDetector(HeartbeatTable heartbeats) {
        this.heartbeats = heartbeats;
    }

    void updateLevels(MapEditor map) {
        histories.keySet().retainAll(map.members.keySet());
        Map<String, LagMeter.Sample> samples = new HashMap<>();
        for (String nodeId : map.members.keySet()) {
            Heartbeat heartbeat = heartbeats.findHeartbeat(nodeId);
            if (heartbeat != null && heartbeat.load().lag() != null) {
                samples.put(nodeId, heartbeat.load().lag());
            }
        }
        int[] lags = samples.values().stream()
                .mapToInt(LagMeter.Sample::lagMillis)
                .sorted()
                .toArray();
        long slowCount = map.members.values().stream()
                .filter(member -> member.isAvailable() && member.slowLevel() > 0)
                .count();
        long relievedCount = map.members.values().stream()
                .filter(member -> member.isAvailable() && member.isTooSlowToLead())
                .count();
        List<Member> slowestFirst = map.members.values().stream()
                .sorted(Comparator.comparingInt(member ->
                        -samples.getOrDefault(member.nodeId(), NO_SAMPLE).lagMillis()))
                .toList();
        for (Member member : slowestFirst) {
            NodeHistory history = histories.computeIfAbsent(member.nodeId(), _ -> new NodeHistory());
            LagMeter.Sample sample = samples.get(member.nodeId());
            int level = member.slowLevel();
            if (sample != null && sample.sequence() != history.lastSequence) {
                history.lastSequence = sample.sequence();
                level = judgeBurst(history, level, sample.lagMillis(), lags[(lags.length - 1) / 2]);
            }
            boolean losesLeadership = !member.isTooSlowToLead() && level > Member.MAX_LEADER_SLOW_LEVEL;
            if (losesLeadership && relievedCount++ * MEMBERS_PER_SLOW_NODE >= map.members.size()) {
                losesLeadership = false;
                level = Member.MAX_LEADER_SLOW_LEVEL;
            }
            if (member.slowLevel() == 0
                    && level > 0
                    && slowCount++ * MEMBERS_PER_SLOW_NODE >= map.members.size()
                    && !losesLeadership) {
                level = 0;
            }
            map.putMember(member.withSlowLevel(lowerLevelIfDue(history, level)));
        }
    }

    /** Returns the level after a burst with {@code lagMillis}. */
    private int judgeBurst(NodeHistory history, int level, int lagMillis, int medianMillis) {
        long nowMillis = heartbeats.getNowMillis();
        int limitMillis = medianMillis > LoadReport.MAX_SPARE_LAG_MILLIS
                ? OVERLOADED_SLOW_RATIO * medianMillis
                : (int) (SLOW_RATIO * medianMillis) + TOLERANCE_MILLIS;
        boolean slow = nowMillis >= history.ignoredUntilMillis && lagMillis > limitMillis;
        int confirmedLagMillis = Math.min(lagMillis, Math.max(history.lastSlowLagMillis, history.earlierSlowLagMillis));
        history.earlierSlowLagMillis = history.lastSlowLagMillis;
        history.lastSlowLagMillis = slow ? lagMillis : 0;
        if (!slow) {
            return level;
        }
        history.holdStartMillis = nowMillis;

        if (confirmedLagMillis <= limitMillis) {
            return level;
        }
        if (history.probing) {
            history.probing = false;
            history.holdMillis = Math.min(2 * history.holdMillis, MAX_HOLD_MILLIS);
        }
        history.ignoredUntilMillis = nowMillis + MOVE_MILLIS;
        int maxLevel = confirmedLagMillis >= MIN_LEADER_TRANSFER_LAG_MILLIS ? MAX_LEVEL : Member.MAX_LEADER_SLOW_LEVEL;
        int stepCount = Math.min(Math.ceilDiv(confirmedLagMillis, limitMillis), Member.MAX_LEADER_SLOW_LEVEL + 1);
        return Math.max(level, Math.min(level + stepCount, maxLevel));
    }

    private int lowerLevelIfDue(NodeHistory history, int level) {
        if (heartbeats.getNowMillis() - history.holdStartMillis < history.holdMillis) {
            return level;
        }
        history.holdStartMillis = heartbeats.getNowMillis();
        history.probing = level > 0;
        if (level == 0) {
            history.holdMillis = MIN_HOLD_MILLIS;
        }
        return Math.max(0, level - 1);
    }
}
