package io.fairbuzz.server.replication;

import com.alipay.sofa.jraft.entity.LogEntry;
import io.fairbuzz.core.recovery.LogPosition;
import java.io.IOException;

/** Keeps a lower bound of a replica's commit index across restarts, after which the library knows only that of its snapshot. */
final class CommitTracker implements AutoCloseable {
    private final RaftNode node;
    private final CommitFile file;
    private final LogPosition storedPosition;
    private long lastCheckpointIndex;
    private volatile long loadedCommitIndex;

    CommitTracker(RaftNode node, CommitFile file) throws IOException {
        this.node = node;
        this.file = file;
        storedPosition = file.readPosition();
    }

    /** Takes each entry of the stored log in order, before the node starts. */
    void observeStoredEntry(LogEntry entry) {
        long index = entry.getId().getIndex();
        // The file can be ahead of the log, whose end may then be one that the position's leader was about to replace.
        if (entry.getId().getTerm() == storedPosition.term() && index <= storedPosition.index()) {
            loadedCommitIndex = index;
        }
        // A leader appends a checkpoint only after it has applied the previous one. This bounds the effect of a lost
        // file.
        if (StateMachineDriver.isCheckpoint(entry.getData())) {
            loadedCommitIndex = Math.max(loadedCommitIndex, lastCheckpointIndex);
            lastCheckpointIndex = index;
        }
    }

    /** Does not block. */
    void recordCommit(long term, long index) {
        if (index > loadedCommitIndex) {
            file.scheduleWrite(new LogPosition(term, index));
        }
    }

    /** Waits for the node's lock. */
    long getCommitIndex() {
        return Math.max(
                loadedCommitIndex,
                Math.max(node.getCommitIndex(), node.readState().appliedIndex()));
    }

    @Override
    public void close() {
        file.close();
    }
}
