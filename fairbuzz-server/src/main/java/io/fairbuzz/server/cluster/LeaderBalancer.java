package io.fairbuzz.server.cluster;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.ToIntFunction;

/** Evens out the preferred leaders of writable shards, and keeps new rooms off leaders with many players. */
final class LeaderBalancer {
    /** Fewer excess seats than this are not worth a map change. */
    private static final int SEAT_TOLERANCE = 500;

    private static final double OVERLOAD_START_RATIO = 1.5;
    private static final double OVERLOAD_END_RATIO = 1.2;

    private final MapEditor map;
    /** The writable shards that each available node leads, or will lead after their moves. */
    private final Map<String, List<Assignment>> shardsByLeader = new TreeMap<>();

    LeaderBalancer(MapEditor map) {
        this.map = map;
        map.members.values().stream()
                .filter(Member::isAvailable)
                .forEach(member -> shardsByLeader.put(member.nodeId(), new ArrayList<>()));
        for (Assignment assignment : map.assignments.values()) {
            List<Assignment> shards = shardsByLeader.get(assignment.getTarget().getFirst());
            if (shards != null && !assignment.isControlGroup() && !assignment.readOnly()) {
                shards.add(assignment);
            }
        }
    }

    /** Reorders replica lists, which moves no data. */
    void balanceLeaders() {
        int minLeaderCount =
                shardsByLeader.values().stream().mapToInt(List::size).min().orElse(0);
        shardsByLeader.forEach((nodeId, shards) -> {
            boolean shifted = true;
            while (shifted && shards.size() > minLeaderCount + 1) {
                shifted = shiftLeadership(nodeId);
            }
        });
    }

    /** Marks the shards of each leader whose seat count is far above the mean, with hysteresis. */
    void markOverloadedShards(ToIntFunction<Assignment> seatCounter) {
        double meanSeatCount = shardsByLeader.values().stream()
                .mapToInt(shards -> shards.stream().mapToInt(seatCounter).sum())
                .average()
                .orElse(0);
        for (List<Assignment> shards : shardsByLeader.values()) {
            int seatCount = shards.stream().mapToInt(seatCounter).sum();
            shards.replaceAll(assignment -> {
                double ratio = assignment.overloaded() ? OVERLOAD_END_RATIO : OVERLOAD_START_RATIO;
                return assignment.withOverloaded(seatCount > ratio * meanSeatCount + SEAT_TOLERANCE);
            });
            shards.forEach(map::putAssignment);
        }
    }

    /**
     * Searches breadth-first for a chain of handovers from {@code source} to a node that leads at least two shards
     * fewer, and applies it. The nodes in between keep their counts.
     */
    private boolean shiftLeadership(String source) {
        Map<String, Assignment> incomingShards = new HashMap<>();
        Queue<String> queue = new ArrayDeque<>(List.of(source));
        while (!queue.isEmpty()) {
            String nodeId = queue.remove();
            if (getShards(nodeId).size() + 1 < getShards(source).size()) {
                for (String receiver = nodeId; !receiver.equals(source); ) {
                    Assignment assignment = Objects.requireNonNull(incomingShards.get(receiver));
                    setPreferredLeader(assignment, receiver);
                    receiver = assignment.replicas().getFirst();
                }
                return true;
            }
            for (Assignment assignment : getShards(nodeId)) {
                if (assignment.move() != null || !assignment.formed()) {
                    continue;
                }
                for (String follower : assignment.replicas()) {
                    if (shardsByLeader.containsKey(follower)
                            && !follower.equals(source)
                            && incomingShards.putIfAbsent(follower, assignment) == null) {
                        queue.add(follower);
                    }
                }
            }
        }
        return false;
    }

    private void setPreferredLeader(Assignment assignment, String leader) {
        List<String> replicas = new ArrayList<>(assignment.replicas());
        getShards(replicas.getFirst()).remove(assignment);
        Collections.swap(replicas, 0, replicas.indexOf(leader));
        Assignment reordered = assignment.withReplicas(replicas);
        getShards(leader).add(reordered);
        map.putAssignment(reordered);
    }

    private List<Assignment> getShards(String nodeId) {
        return Objects.requireNonNull(shardsByLeader.get(nodeId));
    }
}
