package io.fairbuzz.server.replication.raft;

import com.alipay.sofa.jraft.entity.LogEntry;
import io.fairbuzz.core.recovery.LogPosition;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Keeps a lower bound of a replica's commit index across restarts, after which the library knows only that of its snapshot. */
public final class CommitTracker implements AutoCloseable {
    private final RaftNode node;
    private final CommitFile file;
    private final Predicate<@Nullable ByteBuffer> isCheckpoint;
    private final LogPosition storedPosition;
    private long lastCheckpointIndex;
    private volatile long loadedCommitIndex;

    public CommitTracker(RaftNode node, CommitFile file, Predicate<@Nullable ByteBuffer> isCheckpoint)
            throws IOException {
        this.node = node;
        this.file = file;
        this.isCheckpoint = isCheckpoint;
        storedPosition = file.readPosition();
    }

    /** Takes each entry of the stored log in order, before the node starts. */
    public void observeStoredEntry(LogEntry entry) {
        long index = entry.getId().getIndex();
        // The file can be ahead of the log, whose end may then be one that the position's leader was about to replace.
        if (entry.getId().getTerm() == storedPosition.term() && index <= storedPosition.index()) {
            loadedCommitIndex = index;
        }
        // A leader appends a checkpoint only after it has applied the previous one. This bounds the effect of a lost
        // file.
        if (isCheckpoint.test(entry.getData())) {
            loadedCommitIndex = Math.max(loadedCommitIndex, lastCheckpointIndex);
            lastCheckpointIndex = index;
        }
    }

    /** Does not block. */
    public void recordCommit(long term, long index) {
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
