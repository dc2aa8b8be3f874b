package io.fairbuzz.server.replication;

import io.fairbuzz.core.recovery.LogPosition;
import java.util.List;
import java.util.function.BooleanSupplier;

/** What {@link ReplicaAdmission} needs of a Raft node. {@link RaftNode} documents each method. */
interface RaftControl {
    String getGroupId();

    RaftNode.RaftState readState();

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
