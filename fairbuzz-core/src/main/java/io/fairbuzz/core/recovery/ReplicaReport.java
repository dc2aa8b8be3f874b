package io.fairbuzz.core.recovery;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a replica, recovering or not, tells one that has just started.
 *
 * @param lastLogPosition includes entries that are not yet durable, because a leader may hold an acknowledgement of them
 * @param members voting members according to the last configuration in the log; empty if the log is
 * @param oldMembers the outgoing members during a membership change, otherwise empty
 * @param pastMembers other nodes that this replica knows to have been members
 * @param initialMembers the members that the replica was started with; empty once it has caught up
 * @param leader the leader that the replica is, or currently hears from
 * @param wiped whether the replica began with an empty disk, or one that is known to have lost data, and has yet to reach the log that it may have acknowledged
 * @param resets the resets in this replica's history
 * @param commitIndex a lower bound of the committed part of this log
 * @param termStarts the position at {@code commitIndex}, and then the first position of each later term in the log; empty if the replica has a
 *     leader, and null from release 0.4.0
 * @param diskCurrent whether a proof or an operator has shown that this start has a current disk
 * @param promisesByNode for each other node, the latest term in which its messages have shown a stored state, and the length of its log
 *     in that term; null from release 0.4.0
 */
public record ReplicaReport(
        String nodeId,
        long term,
        LogPosition lastLogPosition,
        List<String> members,
        List<String> oldMembers,
        List<String> pastMembers,
        List<String> initialMembers,
        @Nullable String leader,
        Stage stage,
        boolean wiped,
        List<HistoryReset> resets,
        Incarnations incarnations,
        long commitIndex,
        List<LogPosition> termStarts,
        boolean diskCurrent,
        Map<String, LogPosition> promisesByNode) {
    public ReplicaReport {
        termStarts = Objects.requireNonNullElse(termStarts, List.of());
        promisesByNode = Objects.requireNonNullElse(promisesByNode, Map.of());
    }

    /** The report of a replica that was neither wiped nor reset. */
    public ReplicaReport(
            String nodeId,
            long term,
            LogPosition lastLogPosition,
            List<String> members,
            List<String> oldMembers,
            List<String> pastMembers,
            List<String> initialMembers,
            @Nullable String leader,
            Stage stage) {
        this(
                nodeId,
                term,
                lastLogPosition,
                members,
                oldMembers,
                pastMembers,
                initialMembers,
                leader,
                stage,
                false,
                List.of(),
                Incarnations.NONE,
                0,
                List.of(),
                false,
                Map.of());
    }

    /**
     * Returns whether this log lacks the last entry that {@code other} knows to be committed. Even a log with a later last term can, because a
     * follower may learn of a commit before it has an entry of the committing leader's term (Raft, section 5.4.2).
     */
    public boolean lacksCommittedEntryOf(ReplicaReport other) {
        if (termStarts.isEmpty() || other.termStarts.isEmpty() || other.commitIndex <= commitIndex) {
            return false;
        }
        LogPosition committed = other.termStarts.getFirst();
        return committed.index() > lastLogPosition.index()
                || termStarts.reversed().stream()
                        .filter(start -> start.index() <= committed.index())
                        .limit(1)
                        .anyMatch(start -> start.term() != committed.term());
    }

    /** Returns whether each of the two replicas has a reset that the other lacks. */
    public boolean hasConflictingResets(ReplicaReport other) {
        return !resets.containsAll(other.resets) && !other.resets.containsAll(resets);
    }

    /** Returns whether this log may hold committed entries that a reset has excluded from the history of {@code other}. */
    public boolean hasEntriesDiscardedBy(ReplicaReport other) {
        boolean hasSeparateHistory = resets.stream()
                .anyMatch(reset -> !other.resets.contains(reset) && lastLogPosition.term() >= reset.term());
        return other.resets.stream()
                .filter(reset -> !resets.contains(reset))
                .anyMatch(reset -> hasSeparateHistory || reset.discardsEntriesOf(lastLogPosition, commitIndex));
    }
}
