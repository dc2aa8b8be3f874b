package io.fairbuzz.server.cluster.status;

import io.fairbuzz.protocol.cluster.ClusterStatus.ReplicaStatus;
import io.fairbuzz.server.cluster.map.Assignment;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Says which nodes would restore a lost majority, and which shards one more failure would stop. */
final class MajorityRisks {
    private static final int MAX_NAMED_COUNT = 5;

    /** Any {@code neededCount} of {@code nodeIds} restore a group's majority. */
    private record Restart(int neededCount, Set<String> nodeIds) {}

    private final Predicate<String> isSilent;
    private final Map<Restart, List<Assignment>> groupsByRestart = new LinkedHashMap<>();
    private final Set<String> criticalNodeIds = new TreeSet<>();
    private final Set<String> absentNodeIds = new TreeSet<>();
    private final Set<String> laggingNodeIds = new TreeSet<>();
    private int exposedShardCount;

    /** {@code isSilent} tells whether a node is known not to respond. */
    MajorityRisks(Predicate<String> isSilent) {
        this.isSilent = isSilent;
    }

    /** {@code memberCount} is that in the group's log, which {@code recover} can make lower than the map's. {@code joinedCount} running members are not yet among the map's replicas. */
    void addGroup(Assignment assignment, int memberCount, int joinedCount, List<ReplicaStatus> replicas) {
        if (!assignment.isPermanent()) {
            return;
        }
        int majorityCount = memberCount / 2 + 1;
        Set<String> silentIds =
                assignment.replicas().stream().filter(isSilent).collect(Collectors.toCollection(TreeSet::new));
        int neededCount = majorityCount - (assignment.replicas().size() + joinedCount - silentIds.size());
        if (neededCount > 0) {
            groupsByRestart
                    .computeIfAbsent(new Restart(neededCount, silentIds), _ -> new ArrayList<>())
                    .add(assignment);
        }
        List<String> servingIds = replicas.stream()
                .filter(replica ->
                        replica.role().equals("leader") || replica.role().equals("follower"))
                .map(ReplicaStatus::nodeId)
                .toList();
        boolean holdsGames = !assignment.isControlGroup() && !assignment.readOnly();
        if (holdsGames
                && servingIds.size() == majorityCount
                && majorityCount < assignment.replicas().size()) {
            exposedShardCount++;
            criticalNodeIds.addAll(servingIds);
            assignment.replicas().stream()
                    .filter(nodeId -> !servingIds.contains(nodeId))
                    .forEach(nodeId -> (silentIds.contains(nodeId) ? absentNodeIds : laggingNodeIds).add(nodeId));
        }
    }

    /** Returns the most urgent risk first. */
    List<String> listRisks() {
        List<String> risks = new ArrayList<>();
        groupsByRestart.entrySet().stream()
                .sorted(Comparator.comparingInt(entry -> -entry.getValue().size()))
                .limit(MAX_NAMED_COUNT)
                .forEach(entry -> risks.add(describeRestart(entry.getKey(), entry.getValue())));
        if (exposedShardCount > 0) {
            risks.add("One more failure would stop games: " + exposedShardCount
                    + (exposedShardCount == 1 ? " shard needs " : " shards need ")
                    + formatNames(criticalNodeIds, "and") + " for a majority."
                    + (absentNodeIds.isEmpty() ? "" : " Start " + formatNames(absentNodeIds, "and") + ".")
                    + (laggingNodeIds.isEmpty()
                            ? ""
                            : " Stop no node before the replicas on " + formatNames(laggingNodeIds, "and")
                                    + " are current."));
        }
        return risks;
    }

    private static String describeRestart(Restart restart, List<Assignment> groups) {
        List<String> groupNames = groups.stream()
                .map(group -> Assignment.describeGroup(group.shard()))
                .toList();
        String choice = restart.neededCount() == 1
                ? formatNames(restart.nodeIds(), "or")
                : restart.neededCount() + " of " + formatNames(restart.nodeIds(), "and");
        return "Start " + choice + " to restore the majority of " + formatNames(groupNames, "and")
                + ". If they are running, repair the network."
                + " Only if their disks are lost, run `fairbuzz recover`, which can lose rulings.";
    }

    private static String formatNames(Collection<String> allNames, String conjunction) {
        List<String> names =
                new ArrayList<>(allNames.stream().limit(MAX_NAMED_COUNT).toList());
        String last = allNames.size() > names.size() ? (allNames.size() - names.size()) + " more" : names.removeLast();
        return names.isEmpty() ? last : String.join(", ", names) + " " + conjunction + " " + last;
    }
}
