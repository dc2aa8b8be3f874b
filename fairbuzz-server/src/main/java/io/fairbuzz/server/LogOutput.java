package io.fairbuzz.server;

import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Writes the log on its own thread, so that a stalled reader of standard error blocks no other. A flush waits briefly
 * for the output unless that is behind. Beyond a bounded backlog, messages are dropped and counted. Thread-safe.
 */
public final class LogOutput extends OutputStream {
    static final int MAX_BACKLOG_BYTES = 1 << 20;
    private static final long FLUSH_TIMEOUT_MILLIS = 10;
    private static final long EXIT_TIMEOUT_MILLIS = 2000;

    private static volatile @Nullable LogOutput installed;

    private final PrintStream target;
    private final ByteArrayOutputStream backlog = new ByteArrayOutputStream();
    private long droppedByteCount;
    private boolean writing;

    /** Whether a flush has timed out since the backlog was last empty. */
    private boolean behind;

    LogOutput(PrintStream target) {
        this.target = target;
        Thread.ofPlatform().daemon().name("log-output").start(this::writeBacklog);
    }

    /** Replaces {@link System#err}. Call once. */
    public static void installOutput() {
        LogOutput output = new LogOutput(System.err);
        installed = output;
        System.setErr(new PrintStream(output, false, System.err.charset()));
        Runtime.getRuntime().addShutdownHook(new Thread(LogOutput::flushBeforeExit, "log-flush"));
    }

    static void flushBeforeExit() {
        LogOutput output = installed;
        if (output != null) {
            output.waitUntilWritten(EXIT_TIMEOUT_MILLIS);
        }
    }

    @Override
    public void write(int value) {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public synchronized void write(byte[] bytes, int offset, int length) {
        if (backlog.size() < MAX_BACKLOG_BYTES) {
            backlog.write(bytes, offset, length);
            notifyAll();
        } else {
            droppedByteCount += length;
        }
    }

    @Override
    public synchronized void flush() {
        if (!behind) {
            behind = !waitUntilWritten(FLUSH_TIMEOUT_MILLIS);
        }
    }

    synchronized boolean waitUntilWritten(long timeoutMillis) {
        long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
        try {
            while (hasUnwrittenBytes() && deadlineNanos - System.nanoTime() > 0) {
                TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        return !hasUnwrittenBytes();
    }

    private boolean hasUnwrittenBytes() {
        return writing || backlog.size() > 0;
    }

    private void writeBacklog() {
        try {
            while (true) {
                target.writeBytes(takeBacklog());
                target.flush();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private synchronized byte[] takeBacklog() throws InterruptedException {
        writing = false;
        while (backlog.size() == 0) {
            behind = false;
            notifyAll();
            wait();
        }
        if (droppedByteCount > 0) {
            backlog.writeBytes(("WARN LogOutput - Dropped " + droppedByteCount
                            + " bytes of this log, because its reader had stalled\n")
                    .getBytes(StandardCharsets.UTF_8));
            droppedByteCount = 0;
        }
        writing = true;
        byte[] bytes = backlog.toByteArray();
        backlog.reset();
        return bytes;
    }
}
