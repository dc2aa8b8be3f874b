package io.fairbuzz.server.cluster.planning;

import io.fairbuzz.server.cluster.map.Assignment;
import io.fairbuzz.server.cluster.map.MapEditor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;

/** Evens out the preferred leaders of writable shards over the nodes that are fast enough to lead. */
final class LeaderBalancer {
    private final MapEditor map;
    /** The writable shards that each available node leads, or will lead after their moves. */
    private final Map<String, List<Assignment>> shardsByLeader = new TreeMap<>();

    LeaderBalancer(MapEditor map) {
        this.map = map;
        map.members.values().stream()
                .filter(member -> member.isAvailable() && !member.isTooSlowToLead())
                .forEach(member -> shardsByLeader.put(member.nodeId(), new ArrayList<>()));
        map.assignments.values().forEach(this::countShard);
    }

    /** Reorders replica lists, which moves no data. */
    void balanceLeaders() {
        replaceSlowLeaders();
        int minLeaderCount =
                shardsByLeader.values().stream().mapToInt(List::size).min().orElse(0);
        shardsByLeader.forEach((nodeId, shards) -> {
            boolean shifted = true;
            while (shifted && shards.size() > minLeaderCount + 1) {
                shifted = shiftLeadership(nodeId);
            }
        });
    }

    /** Prefers the least loaded follower in each group whose preferred leader is too slow. */
    private void replaceSlowLeaders() {
        for (Assignment assignment : map.listAssignments()) {
            if (assignment.move() == null
                    && assignment.formed()
                    && map.getMember(assignment.replicas().getFirst()).isTooSlowToLead()) {
                assignment.replicas().stream()
                        .filter(shardsByLeader::containsKey)
                        .min(Comparator.comparingDouble(
                                nodeId -> (getShards(nodeId).size() + 1)
                                        / map.getMember(nodeId).getWeight()))
                        .ifPresent(follower -> setPreferredLeader(assignment, follower));
            }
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
                    getShards(receiver).remove(assignment);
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

        Collections.swap(replicas, 0, replicas.indexOf(leader));
        Assignment reordered = assignment.withReplicas(replicas);
        countShard(reordered);
        map.putAssignment(reordered);
    }

    private void countShard(Assignment assignment) {
        List<Assignment> shards = shardsByLeader.get(assignment.getTarget().getFirst());
        if (shards != null && !assignment.isControlGroup() && !assignment.readOnly()) {
            shards.add(assignment);
        }
    }

    private List<Assignment> getShards(String nodeId) {
        return Objects.requireNonNull(shardsByLeader.get(nodeId));
    }
}
