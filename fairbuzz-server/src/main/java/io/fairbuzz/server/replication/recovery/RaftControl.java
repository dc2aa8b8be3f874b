package io.fairbuzz.server.replication.recovery;

import io.fairbuzz.core.recovery.LogPosition;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** What {@link ReplicaAdmission} needs of a Raft node. {@code RaftNode} documents each method. */
public interface RaftControl {
    /** A consistent view of the node. Both member lists are empty while the log is. */
    record RaftState(
            long term,
            LogPosition lastLogPosition,
            long commitIndex,
            long appliedIndex,
            List<String> members,
            List<String> oldMembers,
            @Nullable String leader) {}

    String getGroupId();

    RaftState readState();

    LogPosition getLastLogPosition();

    long getEntryTerm(long index);

    boolean hasDeferredInitialElection();

    void adoptTermWithSpentVote(long term);

    void advanceTerm(long term);

    boolean endLeadership(long term, String reason);

    void expireLeader();

    boolean callExclusively(BooleanSupplier action);

    void resetMembers(List<String> members);
}
