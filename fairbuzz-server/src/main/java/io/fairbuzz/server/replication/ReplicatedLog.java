package io.fairbuzz.server.replication;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The local replica of one Raft group. Thread-safe. Futures always complete, on a replication or transport thread that
 * must not be blocked, and fail with a {@link ReplicationException}.
 */
public interface ReplicatedLog extends AutoCloseable {
    int MAX_ENTRY_BYTES = 4 * 1024 * 1024;

    /** A leader with more uncommitted entries than this steps down: callers must stay below it. */
    int MAX_PENDING_ENTRIES = 512;

    /**
     * Proposes an entry without waiting. {@code data} must not be modified afterward, and must be neither empty nor a
     * single zero byte, which are the replication layer's own entries. Does nothing unless
     * this replica leads in {@code term}. The entries of successive calls in a term commit in order and without
     * gaps, or else that leadership ends and only a prefix of them commits.
     */
    void append(long term, byte[] data);

    /**
     * Completes once {@link ReplicatedStateMachine#apply} has been called for every entry that was committed before
     * this call (ReadIndex). Works on any replica. Fails without a confirmed leader and while recovering.
     */
    CompletableFuture<Void> confirmRead();

    /** Returns the node ID of the presumed leader, or null if there is none. A volatile read. */
    @Nullable
    String getLeader();

    /** Returns the term of the last known leader, which is current after {@link #confirmRead}. A volatile read. */
    long getLeaderTerm();

    /** Returns how many followers have answered this leader within the step-down timeout. Takes no lock. */
    int countResponsiveFollowers();

    /** Whether this replica has yet to catch up since it started. It must serve no read until then. A volatile read. */
    boolean isRecovering();

    /** Returns why this replica will never catch up, because its group was recovered without it, or null. A volatile read. */
    @Nullable
    String getExclusionReason();

    /** May wait briefly for a lock, so it is not for event loops. */
    ReplicaStatus getStatus();

    /**
     * On the leader, replaces the voting members with {@code members}. New members must have started their replica;
     * they catch up before they count. Idempotent. Close a removed replica only after the future has succeeded.
     */
    CompletableFuture<Void> changeMembers(List<String> members);

    /** On the leader, hands over to the member {@code nodeId}. Succeeds once that node is known to lead. */
    CompletableFuture<Void> transferLeadership(String nodeId);

    /**
     * Returns the commit index, and starts a new log file after it, at the latest with the next proposed entry. A truncation can
     * then remove every committed entry from the disk.
     */
    long startNewSegment();

    /** Returns whether the log's files still hold an entry up to {@code index}. A truncation waits for the queued writes. */
    boolean holdsEntriesUpTo(long index);

    /**
     * Saves a snapshot and truncates the log now. This also happens automatically as the log grows. Fails while a
     * follower copies the previous snapshot.
     */
    CompletableFuture<Void> takeSnapshot();

    /** Stops the replica and waits until the state machine is no longer called. Keeps its directory. */
    @Override
    void close();
}
