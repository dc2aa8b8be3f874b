package io.fairbuzz.server.replication.raft;

import io.fairbuzz.core.recovery.LogPosition;
import io.fairbuzz.protocol.files.DurableFiles;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores a position that was committed, for an operator's recovery after a restart. An outdated or damaged file changes only which
 * entries that recovery skips, so it is written and synced in the background. Thread-safe.
 */
public final class CommitFile implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CommitFile.class);
    private static final int FILE_BYTES = 3 * Long.BYTES;
    private static final long WRITE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long SYNC_DELAY_MILLIS = 1000;

    private final Path path;
    private final Executor blockingExecutor;
    private final AtomicReference<@Nullable LogPosition> pendingPosition = new AtomicReference<>();
    private volatile long nextWriteNanos = System.nanoTime();
    private boolean syncScheduled;
    private boolean closed;

    public CommitFile(Path path, Executor blockingExecutor) {
        this.path = path;
        this.blockingExecutor = blockingExecutor;
    }

    /** Returns {@link LogPosition#EMPTY} if the file is missing or damaged. */
    public LogPosition readPosition() throws IOException {
        byte[] bytes = Files.exists(path) ? Files.readAllBytes(path) : new byte[0];
        ByteBuffer buffer = ByteBuffer.wrap(Arrays.copyOf(bytes, FILE_BYTES));
        LogPosition position = new LogPosition(buffer.getLong(), buffer.getLong());
        if (bytes.length > 0 && !Arrays.equals(bytes, encodePosition(position))) {
            LOG.warn("Ignoring {}, which is damaged", path);
            return LogPosition.EMPTY;
        }
        return position;
    }

    /** Does not block. */
    public void scheduleWrite(LogPosition position) {
        if (pendingPosition.getAndSet(position) != null) {
            return;
        }
        // A timer wakes its thread twice, which costs more than the write.
        long delayNanos = nextWriteNanos - System.nanoTime();
        if (delayNanos <= 0) {
            blockingExecutor.execute(this::writePendingPosition);
        } else {
            RaftTimers.SCHEDULER.schedule(
                    () -> blockingExecutor.execute(this::writePendingPosition), delayNanos, TimeUnit.NANOSECONDS);
        }
    }

    @Override
    public synchronized void close() {
        writePendingPosition();
        closed = true;
    }

    /** The position stays pending during its write, so a stalled disk queues no further writes. */
    private synchronized void writePendingPosition() {
        for (LogPosition position; !closed && (position = pendingPosition.get()) != null; ) {
            try (RandomAccessFile output = new RandomAccessFile(path.toFile(), "rw")) {
                output.write(encodePosition(position));
            } catch (IOException e) {
                LOG.warn("Cannot write {}: {}", path, e.toString());
            }
            nextWriteNanos = System.nanoTime() + WRITE_INTERVAL_NANOS;
            pendingPosition.compareAndSet(position, null);
            if (!syncScheduled) {
                syncScheduled = true;
                RaftTimers.SCHEDULER.schedule(
                        () -> blockingExecutor.execute(this::syncFile), SYNC_DELAY_MILLIS, TimeUnit.MILLISECONDS);
            }
        }
    }

    private synchronized void syncFile() {
        syncScheduled = false;
        try {
            if (!closed) {
                DurableFiles.sync(path);
            }
        } catch (IOException e) {
            LOG.warn("Cannot sync {}: {}", path, e.toString());
        }
    }

    private static byte[] encodePosition(LogPosition position) {
        return ByteBuffer.allocate(FILE_BYTES)
                .putLong(position.term())
                .putLong(position.index())
                .putLong(RunningDigest.mixValue(position.term(), position.index()))
                .array();
    }
}
