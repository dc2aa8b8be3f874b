package io.fairbuzz.core.recovery;

import io.fairbuzz.core.model.ResetEpochs;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * What an operator's recovery does to one group, decided once from the reports of all its running replicas.
 *
 * @param survivors the replicas that stop waiting for the lost nodes
 * @param newMembers empty if the members stay
 * @param reset null if disks that are known to be current hold every committed entry
 */
public record RecoveryPlan(
        boolean feasible,
        String description,
        List<String> survivors,
        List<String> newMembers,
        @Nullable HistoryReset reset) {
    /**
     * Plans from {@code reports}, which must not be empty.
     *
     * @param peerNodes the nodes to which the operator can send the plan
     * @param mappedNodes the group's replicas in the newest known map
     * @param disksMayBeOld whether the operator permits a reset that a confirmation of the survivors' disks would avoid
     */
    public static RecoveryPlan createPlan(
            List<ReplicaReport> reports,
            List<String> lostNodes,
            Set<String> peerNodes,
            List<String> mappedNodes,
            boolean disksMayBeOld,
            RandomGenerator random) {
        String conflict = findConflict(reports, lostNodes);
        if (conflict != null) {
            return createRefusal(conflict);
        }
        ReplicaReport best = Collections.max(
                reports,
                Comparator.comparing(ReplicaReport::lastLogPosition)
                        .thenComparing(report -> report.members().contains(report.nodeId())));
        List<String> members = best.members().isEmpty() ? best.initialMembers() : best.members();
        List<List<String>> memberSets =
                best.oldMembers().isEmpty() ? List.of(members) : List.of(members, best.oldMembers());
        Set<String> survivors = new TreeSet<>();
        memberSets.forEach(survivors::addAll);
        lostNodes.forEach(survivors::remove);
        List<String> waitingNodes =
                listNodes(reports, report -> report.stage() == Stage.COLLECTING && survivors.contains(report.nodeId()));
        boolean hasLeader = reports.stream().anyMatch(report -> report.nodeId().equals(report.leader()));
        boolean quorumLost =
                memberSets.stream().anyMatch(memberSet -> 2 * countMembers(memberSet, lostNodes) >= memberSet.size());
        boolean historyLost =
                memberSets.stream().anyMatch(memberSet -> mayHaveLostEntries(memberSet, reports, lostNodes, hasLeader));
        if (hasLeader && !quorumLost && !historyLost && waitingNodes.isEmpty()) {
            return new RecoveryPlan(true, "unchanged, because it has a leader", List.of(), List.of(), null);
        }

        RecoveryRule rule = new RecoveryRule(best.nodeId(), members);
        rule.evaluateOverride(best, reports, lostNodes);
        Set<String> missingNodes = new TreeSet<>(survivors);
        if (quorumLost) {
            // The best log may be that of a removed replica, which does not know its successor.
            mappedNodes.stream().filter(nodeId -> !lostNodes.contains(nodeId)).forEach(missingNodes::add);
        }
        reports.forEach(report -> missingNodes.remove(report.nodeId()));
        missingNodes.addAll(rule.getMissingNodes());
        if (!missingNodes.isEmpty()) {
            return createRefusal("it is still waiting for members " + missingNodes
                    + ", which must run a replica and be in --peers, or be declared lost");
        }

        historyLost |= rule.isGrowthPossible()
                && !hasLeader
                && listUnprovenDisks(reports, false).stream().anyMatch(survivors::contains);
        List<String> lostDisks = listLostDisks(reports, lostNodes);
        if (historyLost
                && !disksMayBeOld
                && memberSets.stream().noneMatch(memberSet -> containsQuorum(memberSet, lostDisks))) {
            return createRefusal(
                    "the disks of nodes " + listUnprovenDisks(reports, hasLeader)
                            + " only lack a proof that they are current. If they are, run `fairbuzz confirm-disk` for them, which keeps"
                            + " every ruling. Otherwise add --disks-may-be-old, which can discard published rulings that they hold");
        }
        // A replica that was being added or removed can hold more than any surviving member. It then votes for none of
        // them.
        boolean membersChange = quorumLost || ((historyLost || !hasLeader) && !survivors.contains(best.nodeId()));
        if (membersChange) {
            survivors.add(best.nodeId());
        }
        List<String> survivorList = List.copyOf(survivors);
        HistoryReset reset = null;
        if (historyLost) {
            List<String> rivalNodes = listNodes(reports, best::lacksCommittedEntryOf);
            if (!rivalNodes.isEmpty()) {
                return createRefusal("nodes " + rivalNodes + " know of commits that the log of node " + best.nodeId()
                        + " lacks. Keep a copy of its data directory, and start it with an empty one");
            }
            long maxTerm = reports.stream().mapToLong(ReplicaReport::term).max().orElseThrow();
            reset = new HistoryReset(
                    best.lastLogPosition(),
                    findCommitIndex(best, memberSets, reports),
                    ResetEpochs.createResetTerm(maxTerm, random),
                    survivorList);
        }
        Set<String> unlistedNodes = new TreeSet<>(reset == null && !membersChange ? waitingNodes : survivors);
        unlistedNodes.removeAll(peerNodes);
        if (!unlistedNodes.isEmpty()) {
            return createRefusal("--peers lacks the running members " + unlistedNodes);
        }
        if (membersChange) {
            return new RecoveryPlan(
                    true,
                    "had lost its quorum; its members are now " + survivors + describeSkippedEntries(reset),
                    survivorList,
                    survivorList,
                    reset);
        }
        String description = reset == null
                ? "continues without waiting for " + lostNodes
                : "had lost a majority of its disks, or cannot prove them current; it continues from the log of "
                        + best.nodeId() + describeSkippedEntries(reset);
        return new RecoveryPlan(true, description, survivorList, List.of(), reset);
    }

    /**
     * Returns the last index of the best log that is known to be committed: a replica has learned of its commit, or a quorum has
     * stored it without leaving its term. Either holds also if the reporting disks are old copies.
     */
    private static long findCommitIndex(
            ReplicaReport best, List<List<String>> memberSets, List<ReplicaReport> reports) {
        long lastTerm = best.lastLogPosition().term();
        List<ReplicaReport> holders = reports.stream()
                .filter(report ->
                        report.term() == lastTerm && report.lastLogPosition().term() == lastTerm)
                .toList();
        LongStream replicatedIndexes = holders.stream()
                .mapToLong(report -> report.lastLogPosition().index())
                .filter(index -> {
                    List<String> nodeIds = listNodes(
                            holders, report -> report.lastLogPosition().index() >= index);
                    return memberSets.stream().allMatch(memberSet -> containsQuorum(memberSet, nodeIds));
                });
        return LongStream.concat(reports.stream().mapToLong(ReplicaReport::commitIndex), replicatedIndexes)
                .max()
                .orElseThrow();
    }

    private static String describeSkippedEntries(@Nullable HistoryReset reset) {
        long entryCount = reset == null ? 0 : reset.basePosition().index() - reset.commitIndex();
        return entryCount <= 0
                ? ""
                : ". No survivor knows whether its last " + entryCount
                        + " log entries were published, so they count as lost";
    }

    /** Returns whether a quorum of {@code memberSet} may have committed an entry that no reported log holds. */
    private static boolean mayHaveLostEntries(
            List<String> memberSet, List<ReplicaReport> reports, List<String> lostNodes, boolean hasLeader) {
        List<String> untrustedNodes = listLostDisks(reports, lostNodes);
        if (countMembers(memberSet, lostNodes) > 0) {
            // A recovering replica may have an old disk, and the lost member's log can no longer show that.
            untrustedNodes.addAll(listUnprovenDisks(reports, hasLeader));
        }
        return containsQuorum(memberSet, untrustedNodes);
    }

    private static List<String> listUnprovenDisks(List<ReplicaReport> reports, boolean hasLeader) {
        return listNodes(
                reports,
                report -> !report.diskCurrent()
                        && (report.stage() == Stage.COLLECTING || (report.stage() == Stage.CATCHING_UP && !hasLeader)));
    }

    /** Half of the members are no quorum, because the others share a member with every quorum. */
    private static boolean containsQuorum(List<String> memberSet, List<String> nodeIds) {
        return 2 * countMembers(memberSet, nodeIds) > memberSet.size();
    }

    private static List<String> listLostDisks(List<ReplicaReport> reports, List<String> lostNodes) {
        List<String> nodeIds = new ArrayList<>(lostNodes);
        boolean hasEntries =
                reports.stream().anyMatch(report -> report.lastLogPosition().index() > 0);
        nodeIds.addAll(listNodes(
                reports,
                report -> report.wiped()
                        || (hasEntries && report.lastLogPosition().index() == 0)));
        return nodeIds;
    }

    private static @Nullable String findConflict(List<ReplicaReport> reports, List<String> lostNodes) {
        for (ReplicaReport report : reports) {
            if (lostNodes.contains(report.nodeId())) {
                return "node " + report.nodeId() + " is running";
            }
            if (report.leader() != null && lostNodes.contains(report.leader())) {
                return "node " + report.nodeId() + " still follows the leader " + report.leader();
            }
            for (ReplicaReport other : reports) {
                if (report.hasEntriesDiscardedBy(other)) {
                    return "an earlier recovery gave nodes " + report.nodeId() + " and " + other.nodeId()
                            + " different histories";
                }
            }
        }
        return null;
    }

    private static RecoveryPlan createRefusal(String reason) {
        return new RecoveryPlan(false, "unchanged, because " + reason, List.of(), List.of(), null);
    }

    private static List<String> listNodes(List<ReplicaReport> reports, Predicate<ReplicaReport> filter) {
        return reports.stream().filter(filter).map(ReplicaReport::nodeId).toList();
    }

    private static long countMembers(List<String> memberSet, List<String> nodeIds) {
        return memberSet.stream().filter(nodeIds::contains).count();
    }
}
