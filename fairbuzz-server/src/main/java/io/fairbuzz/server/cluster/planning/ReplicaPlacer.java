package io.fairbuzz.server.cluster.planning;

import io.fairbuzz.server.cluster.heartbeat.HeartbeatTable;
import io.fairbuzz.server.cluster.map.Assignment;
import io.fairbuzz.server.cluster.map.MapEditor;
import io.fairbuzz.server.cluster.map.Member;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the nodes of new shards and the replica moves of one map change. In order of priority: no two replicas of a
 * group share a machine, a group spreads over zones, and all nodes hold equally many replicas.
 */
public final class ReplicaPlacer {
    /** A node takes part in at most this many moves, which bounds its snapshot traffic. */
    public static final int MAX_MOVES_PER_NODE = 2;

    private static final int MIN_SHARD_COUNT = 3;
    private static final int SAME_MACHINE_COST = 100;

    private final MapEditor map;
    private final HeartbeatTable heartbeats;
    private final RandomGenerator random;
    private final List<Member> candidates;
    private final long zoneCount;
    /** Shard replicas on each node once all moves have completed. */
    private final Map<String, Integer> replicaCounts = new HashMap<>();

    private final Map<String, Integer> moveCounts = new HashMap<>();

    ReplicaPlacer(MapEditor map, HeartbeatTable heartbeats, RandomGenerator random) {
        this.heartbeats = heartbeats;
        this.map = map;
        this.random = random;
        this.candidates =
                map.members.values().stream().filter(Member::isAvailable).toList();
        this.zoneCount = candidates.stream().map(Member::zone).distinct().count();
        map.assignments.values().forEach(assignment -> countAssignment(assignment, 1));
    }

    public static long countMachines(List<Member> members) {
        return members.stream().map(Member::machine).distinct().count();
    }

    /** Adds shards until each available node has {@code ClusterMap#shardsPerNode}. Does nothing with too few machines. */
    void addShards(int replicationFactor) {
        Map<String, Integer> leaderCounts = new HashMap<>();
        int shardCount = 0;
        for (Assignment assignment : map.assignments.values()) {
            if (!assignment.isControlGroup() && !assignment.readOnly()) {
                leaderCounts.merge(assignment.getTarget().getFirst(), 1, Integer::sum);
                shardCount++;
            }
        }
        if (countMachines(candidates) < replicationFactor) {
            return;
        }
        // All leaders are counted before any follower is chosen.
        List<Assignment> added = new ArrayList<>();
        int targetCount = Math.max(MIN_SHARD_COUNT, candidates.size() * map.shardsPerNode);
        for (; shardCount < targetCount; shardCount++) {
            String leader = Collections.min(
                            candidates,
                            Comparator.comparingInt(member -> leaderCounts.getOrDefault(member.nodeId(), 0)))
                    .nodeId();
            leaderCounts.merge(leader, 1, Integer::sum);
            added.add(putAssignment(Assignment.createUnformed(map.nextShardId++, List.of(leader), false)));
        }
        added.replaceAll(
                assignment -> putAssignment(assignment.withReplicas(selectReplicas(assignment, replicationFactor))));
        // The last shards had little choice. Correcting that is free before they exist.
        int minReplicaCount = getMinReplicaCount();
        for (Assignment assignment : added) {
            List<String> improved = findImprovement(assignment, minReplicaCount);
            if (improved != null) {
                putAssignment(assignment.withReplicas(improved));
            }
        }
    }

    /** Starts moves off {@code lostNodeIds}, then off draining nodes. */
    void repairGroups(Set<String> lostNodeIds) {
        for (Assignment assignment : map.listAssignments()) {
            if (!assignment.isPermanent() && !Collections.disjoint(assignment.replicas(), lostNodeIds)) {
                // It needs all its members to form, and has no rooms. A new shard replaces it.
                countAssignment(assignment, -1);
                map.assignments.remove(assignment.shard());
            } else if (canCommit(assignment) || heartbeats.findLeader(assignment) != null) {
                // A group that `recover` has reduced to its survivors has a leader without a live majority.
                replaceFirstMatch(assignment, lostNodeIds::contains);
            }
        }
        for (Assignment assignment : map.listAssignments()) {
            if (assignment.move() == null && canCommit(assignment)) {
                replaceFirstMatch(assignment, nodeId -> map.getMember(nodeId).draining());
            }
        }
    }

    /** Restored shards form on the founders, which may be fewer than {@code replicationFactor}. */
    void growRestoredShards(int replicationFactor) {
        for (Assignment assignment : map.listAssignments()) {
            if (assignment.readOnly()
                    && assignment.formed()
                    && assignment.move() == null
                    && assignment.replicas().size() < replicationFactor
                    && countMachines(candidates) >= replicationFactor
                    && canCommit(assignment)) {
                List<String> target = selectReplicas(assignment, replicationFactor);
                if (target.stream().allMatch(nodeId -> getMoveCount(nodeId) < MAX_MOVES_PER_NODE)) {
                    putAssignment(assignment.withMove(map.getNewVersion(), target));
                }
            }
        }
    }

    /** Starts moves that improve spread or balance, among healthy groups whose nodes take part in no other move. */
    void rebalanceGroups() {
        int minReplicaCount = getMinReplicaCount();
        for (Assignment assignment : map.listAssignments()) {
            boolean idle = assignment.replicas().stream()
                    .allMatch(nodeId -> map.getMember(nodeId).isAvailable() && getMoveCount(nodeId) == 0);
            List<String> target = assignment.formed() && idle && canCommit(assignment)
                    ? findImprovement(assignment, minReplicaCount)
                    : null;
            if (target != null && target.stream().allMatch(nodeId -> getMoveCount(nodeId) == 0)) {
                putAssignment(assignment.withMove(map.getNewVersion(), target));
            }
        }
    }

    /** The candidates must be on at least {@code replicationFactor} machines. */
    private List<String> selectReplicas(Assignment assignment, int replicationFactor) {
        List<String> replicas = new ArrayList<>(assignment.replicas());
        while (replicas.size() < replicationFactor) {
            replicas.add(Objects.requireNonNull(findBestCandidate(replicas)).nodeId());
        }
        return replicas;
    }

    private void replaceFirstMatch(Assignment assignment, Predicate<String> mustLeave) {
        List<String> current = assignment.getTarget();
        String leaving = current.stream().filter(mustLeave).findFirst().orElse(null);
        if (leaving == null || !assignment.formed()) {
            return;
        }
        Member candidate = findBestCandidate(removeNode(current, leaving));
        if (candidate == null) {
            return;
        }
        List<String> target = replaceNode(current, leaving, candidate.nodeId());
        // A move in progress already counts against its nodes, and cannot complete without the new target.
        if (assignment.move() != null
                || target.stream().allMatch(nodeId -> getMoveCount(nodeId) < MAX_MOVES_PER_NODE)) {
            putAssignment(assignment.withMove(map.getNewVersion(), target));
        }
    }

    /** Returns the replicas with one follower replaced by a better node, or null if there is none. */
    private @Nullable List<String> findImprovement(Assignment assignment, int minReplicaCount) {
        List<String> replicas = assignment.replicas();
        long unavoidableCost = (replicas.size() - 1) / Math.max(1, zoneCount);
        for (String follower : replicas.subList(1, replicas.size())) {
            List<String> others = removeNode(replicas, follower);
            int cost = computeSpreadCost(map.getMember(follower), getMembers(others));
            boolean hasExcess = !assignment.isControlGroup() && getReplicaCount(follower) > minReplicaCount + 1;
            Member candidate = cost > unavoidableCost || hasExcess ? findBestCandidate(others) : null;
            if (candidate == null) {
                continue;
            }
            int newCost = computeSpreadCost(candidate, getMembers(others));
            boolean improvesBalance = hasExcess && getReplicaCount(candidate.nodeId()) + 1 < getReplicaCount(follower);
            if (newCost < cost || (newCost == cost && improvesBalance)) {
                return replaceNode(replicas, follower, candidate.nodeId());
            }
        }
        return null;
    }

    /** Returns the best available node on another machine than all of {@code otherReplicas}. Ties fall at random. */
    private @Nullable Member findBestCandidate(List<String> otherReplicas) {
        List<Member> others = getMembers(otherReplicas);
        Member best = null;
        long bestScore = Long.MAX_VALUE;
        for (Member candidate : candidates) {
            long cost = computeSpreadCost(candidate, others);
            long score = (cost << 48) | ((long) getReplicaCount(candidate.nodeId()) << 24) | random.nextInt(1 << 24);
            if (cost < SAME_MACHINE_COST && score < bestScore) {
                best = candidate;
                bestScore = score;
            }
        }
        return best;
    }

    private static int computeSpreadCost(Member member, List<Member> others) {
        int cost = 0;
        for (Member other : others) {
            if (other.machine().equals(member.machine())) {
                cost += SAME_MACHINE_COST;
            } else if (other.zone().equals(member.zone())) {
                cost++;
            }
        }
        return cost;
    }

    /** A live majority alone does not suffice: a replica that cannot prove its disk current does not vote. */
    private boolean canCommit(Assignment assignment) {
        return hasLiveMajority(assignment) && !heartbeats.isLeaderless(assignment);
    }

    private boolean hasLiveMajority(Assignment assignment) {
        return 2
                        * getMembers(assignment.replicas()).stream()
                                .filter(Member::live)
                                .count()
                > assignment.replicas().size();
    }

    private Assignment putAssignment(Assignment assignment) {
        Assignment previous = map.assignments.put(assignment.shard(), assignment);
        if (previous != null) {
            countAssignment(previous, -1);
        }
        countAssignment(assignment, 1);
        return assignment;
    }

    private void countAssignment(Assignment assignment, int increment) {
        if (!assignment.isControlGroup()) {
            assignment.getTarget().forEach(nodeId -> replicaCounts.merge(nodeId, increment, Integer::sum));
        }
        // A move without a quorum transfers nothing, and must not block the repair of other groups.
        if (assignment.move() != null && canCommit(assignment)) {
            assignment.getTarget().forEach(nodeId -> moveCounts.merge(nodeId, increment, Integer::sum));
        }
    }

    private int getMinReplicaCount() {
        return candidates.stream()
                .mapToInt(member -> getReplicaCount(member.nodeId()))
                .min()
                .orElse(0);
    }

    private int getReplicaCount(String nodeId) {
        return replicaCounts.getOrDefault(nodeId, 0);
    }

    private int getMoveCount(String nodeId) {
        return moveCounts.getOrDefault(nodeId, 0);
    }

    private List<Member> getMembers(List<String> nodeIds) {
        return nodeIds.stream().map(map::getMember).toList();
    }

    private static List<String> removeNode(List<String> nodeIds, String removed) {
        return nodeIds.stream().filter(nodeId -> !nodeId.equals(removed)).toList();
    }

    private static List<String> replaceNode(List<String> nodeIds, String removed, String added) {
        return nodeIds.stream()
                .map(nodeId -> nodeId.equals(removed) ? added : nodeId)
                .toList();
    }
}
