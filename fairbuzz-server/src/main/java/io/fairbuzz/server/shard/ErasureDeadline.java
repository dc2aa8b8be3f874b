package io.fairbuzz.server.shard;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Bounds the time for which the backup checkpoints of one replica delay an erasure. A read-only key could otherwise do so for ever. */
final class ErasureDeadline {
    /** Exceeds the export of one shard. A backup whose checkpoint is closed starts again. */
    static final Duration MAX_DELAY = Duration.ofHours(1);

    private final Map<Long, Runnable> closersByCheckpointId = new ConcurrentHashMap<>();

    /** When the first of the eraser's consecutive failed attempts waited. Owned by the eraser's thread. */
    private @Nullable Long firstWaitNanos;

    /** For any thread. */
    void addCheckpoint(long checkpointId, Runnable closer) {
        closersByCheckpointId.put(checkpointId, closer);
    }

    /** For any thread. */
    void removeCheckpoint(long checkpointId) {
        closersByCheckpointId.remove(checkpointId);
    }

    /** The eraser is about to wait for the open views. Closes the checkpoints if earlier waits have failed for {@link #MAX_DELAY}. */
    void startWait(long nowNanos) {
        if (firstWaitNanos == null) {
            firstWaitNanos = nowNanos;
        } else if (nowNanos - firstWaitNanos >= MAX_DELAY.toNanos()) {
            List.copyOf(closersByCheckpointId.values()).forEach(Runnable::run);
        }
    }

    /** The views have been closed. */
    void finishWait() {
        firstWaitNanos = null;
    }
}
