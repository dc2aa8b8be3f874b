package io.fairbuzz.core.recovery;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a replica that has just started may take part in its Raft group. One instance for each start; not
 * thread-safe.
 *
 * <p>The replica's disk may be old or empty, so it may have forgotten votes and acknowledgements. Each of those was part
 * of a quorum, so the reports of enough members to intersect every quorum reveal the highest term and the best log that
 * it may have promised. The caller asks {@link #getNodesToAsk} and passes the replies to {@link #evaluateRound},
 * repeatedly until the replica has caught up. A disk that is proven to be current needs only a quorum, as in plain Raft.
 */
public final class RecoveryRule {
    private static final Comparator<ReplicaReport> BY_LOG = Comparator.comparing(ReplicaReport::lastLogPosition);

    private final String localNodeId;
    private final Set<String> nodesToAsk = new TreeSet<>();
    private final Set<String> missingNodes = new TreeSet<>();
    private final Set<String> lostNodes = new TreeSet<>();
    private final List<DiskProof> diskProofs = new ArrayList<>();
    private Stage stage = Stage.COLLECTING;
    private long adoptedTerm;
    private boolean groupFormed;
    private boolean overriding;
    private boolean quorumWiped;
    private boolean growthPossible;
    private @Nullable DiskProof confirmedProof;
    private LogPosition minCandidatePosition = LogPosition.EMPTY;
    private List<String> members;

    /** The end of the local log in the last round. */
    private LogPosition localPosition = LogPosition.EMPTY;

    public RecoveryRule(String localNodeId, List<String> initialMembers) {
        this.localNodeId = localNodeId;
        members = initialMembers;
        addOtherNodes(nodesToAsk, initialMembers);
        addOtherNodes(missingNodes, initialMembers);
    }

    public Stage getStage() {
        return stage;
    }

    public List<String> getNodesToAsk() {
        return List.copyOf(nodesToAsk);
    }

    /** Adds the sender of a Raft message, which may be a member that the local disk does not list. */
    public void addNodeToAsk(String nodeId) {
        nodesToAsk.add(nodeId);
    }

    /** Returns the nodes whose reports keep the replica in {@link Stage#COLLECTING}. */
    public List<String> getMissingNodes() {
        return stage == Stage.COLLECTING ? List.copyOf(missingNodes) : List.of();
    }

    /** Returns the members according to the best log of the last complete round. */
    public List<String> getMembers() {
        return members;
    }

    /** Returns the term that must be durable, with the vote spent, before the replica handles any Raft message. */
    public long getAdoptedTerm() {
        return adoptedTerm;
    }

    /** Whether the replica may vote for, or itself become, a candidate whose log ends at {@code candidatePosition}. */
    public boolean canSupportCandidate(LogPosition candidatePosition) {
        return switch (stage) {
            case COLLECTING -> false;
            case CATCHING_UP -> candidatePosition.compareTo(minCandidatePosition) >= 0;
            case RECOVERED -> true;
        };
    }

    /**
     * The replica has applied up to a commit index that a leader confirmed after {@link Stage#COLLECTING} ended.
     * Has no effect until a round has found the local log level with the best report: a leader may still commit a later
     * entry with an acknowledgement from the previous process.
     */
    public void markCaughtUp() {
        if (stage == Stage.CATCHING_UP && canSupportCandidate(localPosition)) {
            stage = Stage.RECOVERED;
        }
    }

    /** Like {@link #markCaughtUp()}, for a local log that has reached {@code position} since the last round. */
    public void markCaughtUp(LogPosition position) {
        localPosition = position;
        markCaughtUp();
    }

    /** The group is known to have had a leader, so empty logs do not make it a new one. */
    public void markGroupFormed() {
        groupFormed = true;
    }

    public void addDiskProof(DiskProof proof) {
        diskProofs.add(proof);
    }

    /** The operator's statement that the disk is current, in place of a proof. */
    public void declareDiskCurrent() {
        if (confirmedProof == null) {
            confirmedProof = new DiskProof(List.of(), List.of());
        }
    }

    /** Returns null unless the disk is known to be current. */
    public @Nullable DiskProof getConfirmedProof() {
        return confirmedProof;
    }

    /** Returns whether the last round failed because a quorum was wiped, which only {@link #evaluateOverride} overrides. */
    public boolean isQuorumWiped() {
        return quorumWiped;
    }

    /** Returns whether the last round could not rule out that the group has more members than the best reported log states. */
    public boolean isGrowthPossible() {
        return growthPossible;
    }

    /** Returns the log position that covers every acknowledgement of this replica's previous processes. */
    public LogPosition getRequiredPosition() {
        return minCandidatePosition;
    }

    /**
     * Evaluates the reports from which an operator's recovery was planned, without waiting for {@code nodeIds}. That loses whatever only
     * they or wiped disks held. The override covers no later round, which may lack a survivor. These reports confirm no {@link DiskProof},
     * because their senders may not have seen this start.
     */
    public boolean evaluateOverride(ReplicaReport local, Collection<ReplicaReport> others, Collection<String> nodeIds) {
        lostNodes.addAll(nodeIds);
        overriding = true;
        try {
            return evaluateRound(local, others, false);
        } finally {
            lostNodes.clear();
            overriding = false;
        }
    }

    /**
     * Evaluates reports that were all requested after this start, and returns whether they suffice.
     *
     * <p>A later round can only lower the log position that candidates need. It is as valid as the first round of
     * another start, and the best log may have ended in entries that a crash has since removed.
     *
     * @param earlierVotesExpired whether enough time has passed since the start for any candidacy or leadership to have
     *     ended that relied on this replica's previous process, unless other members still support it
     */
    public boolean evaluateRound(ReplicaReport local, Collection<ReplicaReport> others, boolean earlierVotesExpired) {
        localPosition = local.lastLogPosition();
        Map<String, ReplicaReport> reports = new TreeMap<>();
        others.forEach(report -> reports.put(report.nodeId(), report));
        reports.put(localNodeId, local);
        ReplicaReport best = Collections.max(reports.values(), BY_LOG);

        missingNodes.clear();
        quorumWiped = false;
        growthPossible = false;
        if (best.lastLogPosition().equals(LogPosition.EMPTY)) {
            requireUnanimousBootstrap(local.initialMembers(), reports);
            if (groupFormed) {
                requireUnwipedQuorums(local.initialMembers(), reports);
            }
        } else {
            List<List<String>> memberSets = listPossibleMemberSets(best, reports.values());
            List<String> fullMembers = findFullMembersIfGrowthIsPossible(best, reports);
            addOtherNodes(nodesToAsk, fullMembers);
            // An only member is its own confirming quorum, so the other nodes first get time to report a later log.
            if (confirmedProof == null
                    && !overriding
                    && (fullMembers.isEmpty() || earlierVotesExpired)
                    // Such a proof needs a lease, which a start checks only if its own log has one member.
                    && (!isSoleMember(best) || isSoleMember(local))) {
                confirmedProof = diskProofs.stream()
                        .filter(proof -> isConfirmed(proof, memberSets, reports.values()))
                        .findFirst()
                        .orElse(null);
            }
            for (List<String> memberSet : memberSets) {
                requireQuorumIntersection(memberSet, reports, earlierVotesExpired);
            }
            growthPossible = !fullMembers.isEmpty() && confirmedProof == null;
            if (growthPossible) {
                requireOverride(best, fullMembers, reports);
            }
            requireUnwipedQuorums(best.members(), reports);
            requireUnwipedQuorums(best.oldMembers(), reports);
        }
        requireLeaders(reports);
        if (!missingNodes.isEmpty()) {
            return false;
        }
        acceptRound(best, reports.values());
        return true;
    }

    private boolean isSoleMember(ReplicaReport report) {
        return report.members().equals(List.of(localNodeId))
                && report.oldMembers().isEmpty();
    }

    private void acceptRound(ReplicaReport best, Collection<ReplicaReport> reports) {
        // A leader that was removing itself may hold the best log, but can no longer be elected to share it.
        LogPosition position = reports.stream()
                .filter(report -> best.members().contains(report.nodeId())
                        || best.oldMembers().contains(report.nodeId()))
                .map(ReplicaReport::lastLogPosition)
                .max(Comparator.naturalOrder())
                .orElse(LogPosition.EMPTY);
        if (stage == Stage.COLLECTING) {
            stage = Stage.CATCHING_UP;
            adoptedTerm = reports.stream().mapToLong(ReplicaReport::term).max().orElseThrow();
            minCandidatePosition = position;
        } else if (position.compareTo(minCandidatePosition) < 0) {
            minCandidatePosition = position;
        }
        if (!best.members().isEmpty()) {
            members = best.members();
        }
    }

    /** Empty logs prove that a group is new only if every member has one and agrees on who the members are. */
    private void requireUnanimousBootstrap(List<String> initialMembers, Map<String, ReplicaReport> reports) {
        for (String nodeId : initialMembers) {
            ReplicaReport report = reports.get(nodeId);
            boolean agrees = report == null
                    ? lostNodes.contains(nodeId)
                    : Set.copyOf(report.initialMembers()).equals(Set.copyOf(initialMembers));
            if (!agrees) {
                missingNodes.add(nodeId);
            }
        }
    }

    /**
     * Initial members that no log lists may be newer than every reported log, as when removed replicas return
     * together with a member's empty disk. Without a leader to confirm the log, they must report as well.
     */
    private List<List<String>> listPossibleMemberSets(ReplicaReport best, Collection<ReplicaReport> reports) {
        List<List<String>> memberSets = new ArrayList<>(List.of(best.members(), best.oldMembers()));
        // No other node can confirm the disk of an only member, which findFullMembersIfGrowthIsPossible covers.
        if (best.members().equals(List.of(localNodeId))
                || reports.stream().anyMatch(report -> report.nodeId().equals(report.leader()))) {
            return memberSets;
        }
        Set<String> loggedNodes = new TreeSet<>();
        List<List<String>> unconfirmedSets = new ArrayList<>(List.of(members));
        for (ReplicaReport report : reports) {
            loggedNodes.addAll(report.members());
            loggedNodes.addAll(report.oldMembers());
            loggedNodes.addAll(report.pastMembers());
            unconfirmedSets.add(report.initialMembers());
        }
        unconfirmedSets.stream()
                .filter(memberSet -> !loggedNodes.containsAll(memberSet))
                .forEach(memberSets::add);
        return memberSets;
    }

    /**
     * A recovery leaves fewer members than the initial ones, and replacements then join. A minority of the full group's disks may be copies from that
     * time, and yet a quorum of their logged members. Returns the initial members if the reports allow that, otherwise an empty list.
     */
    private List<String> findFullMembersIfGrowthIsPossible(ReplicaReport best, Map<String, ReplicaReport> reports) {
        List<String> fullMembers = reports.values().stream()
                .map(ReplicaReport::initialMembers)
                .max(Comparator.comparingInt(List::size))
                .orElseThrow();
        // A joint configuration commits nothing without a quorum of its new members.
        boolean possible = best.members().size() < fullMembers.size()
                && !intersectsEveryQuorum(best.members(), computeMinoritySize(fullMembers), reports);
        return possible ? fullMembers : List.of();
    }

    /** No report can show that the group has not grown, because any node may have replaced the lost ones. */
    private void requireOverride(ReplicaReport best, List<String> fullMembers, Map<String, ReplicaReport> reports) {
        Stream.concat(best.members().stream(), fullMembers.stream())
                .filter(nodeId -> !reports.containsKey(nodeId) && !lostNodes.contains(nodeId))
                .forEach(missingNodes::add);
        if (!overriding && missingNodes.isEmpty()) {
            addOtherNodes(missingNodes, fullMembers);
        }
    }

    private boolean isConfirmed(DiskProof proof, List<List<String>> memberSets, Collection<ReplicaReport> reports) {
        List<String> confirmingNodes = reports.stream()
                .filter(report -> report.nodeId().equals(localNodeId) || proof.isConfirmedBy(report, localNodeId))
                .map(ReplicaReport::nodeId)
                .toList();
        return !proof.incarnations().isEmpty()
                && confirmingNodes.containsAll(proof.witnesses())
                && memberSets.stream()
                        .allMatch(memberSet -> memberSet.isEmpty()
                                || memberSet.stream()
                                                .filter(confirmingNodes::contains)
                                                .count()
                                        > memberSet.size() / 2);
    }

    /**
     * Requires 2 reports from other nodes for 3 members, and 3 for 5, whether or not this replica is one of them. Any
     * member that is recovering may have lost data, up to a minority, so two of those among 5 need every report.
     */
    private void requireQuorumIntersection(
            List<String> memberSet, Map<String, ReplicaReport> reports, boolean earlierVotesExpired) {
        addOtherNodes(nodesToAsk, memberSet);
        List<String> silentNodes = memberSet.stream()
                .filter(nodeId -> !reports.containsKey(nodeId))
                .toList();
        boolean isMember = memberSet.contains(localNodeId);
        boolean intersectsEveryQuorum = (confirmedProof != null && earlierVotesExpired)
                || intersectsEveryQuorum(memberSet, isMember ? computeMinoritySize(memberSet) : 0, reports);
        // A silent member may still be a candidate that holds a vote of this replica's previous process.
        if (!intersectsEveryQuorum || (isMember && !earlierVotesExpired)) {
            silentNodes.stream().filter(nodeId -> !lostNodes.contains(nodeId)).forEach(missingNodes::add);
        }
    }

    /** Returns whether each quorum of {@code memberSet} has reported from a current disk, if at most {@code maxOldDiskCount} are old. */
    private boolean intersectsEveryQuorum(
            List<String> memberSet, int maxOldDiskCount, Map<String, ReplicaReport> reports) {
        long silentCount = memberSet.stream()
                .filter(nodeId -> !reports.containsKey(nodeId))
                .count();
        long recoveringCount = reports.values().stream()
                .filter(report -> memberSet.contains(report.nodeId()))
                .filter(report -> report.nodeId().equals(localNodeId) || report.stage() != Stage.RECOVERED)
                .count();
        return silentCount + Math.min(recoveringCount, maxOldDiskCount) <= memberSet.size() / 2;
    }

    private static int computeMinoritySize(List<String> memberSet) {
        return Math.max(1, (memberSet.size() - 1) / 2);
    }

    /** A quorum of wiped members may have committed entries that no log holds any longer. */
    private void requireUnwipedQuorums(List<String> memberSet, Map<String, ReplicaReport> reports) {
        List<String> wipedNodes = reports.values().stream()
                .filter(ReplicaReport::wiped)
                .map(ReplicaReport::nodeId)
                .filter(memberSet::contains)
                .toList();
        if (!overriding && wipedNodes.size() > memberSet.size() / 2) {
            quorumWiped = true;
            missingNodes.addAll(wipedNodes);
        }
    }

    /** A working leader may hold an acknowledgement from the previous process for an entry that no other log has yet. */
    private void requireLeaders(Map<String, ReplicaReport> reports) {
        for (ReplicaReport report : reports.values()) {
            String leader = report.leader();
            if (leader != null && !reports.containsKey(leader)) {
                nodesToAsk.add(leader);
                missingNodes.add(leader);
            }
        }
    }

    private void addOtherNodes(Set<String> target, List<String> nodeIds) {
        target.addAll(nodeIds);
        target.remove(localNodeId);
    }
}
