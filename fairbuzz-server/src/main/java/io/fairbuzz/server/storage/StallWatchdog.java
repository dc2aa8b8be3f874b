package io.fairbuzz.server.storage;

import io.fairbuzz.server.FatalError;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Stops the node when a disk access or a shard's task does not return. Raft's heartbeats run on other threads, so the
 * node would otherwise keep leaderships that it cannot serve. Thread-safe.
 */
public final class StallWatchdog {
    /** Time is counted in ticks of a second, so that a pause of the whole process counts as at most one. */
    static final int TIMEOUT_TICK_COUNT = 30;

    /** A step of a snapshot's save has many disk accesses, and can wait for a compaction. */
    static final int SNAPSHOT_DELAY_SECONDS = 300;

    private static final String SNAPSHOT_DESCRIPTION = "a snapshot's save";

    public static final StallWatchdog INSTANCE = new StallWatchdog(message -> FatalError.halt(message, null));

    static {
        Executors.newSingleThreadScheduledExecutor(
                        Thread.ofPlatform().daemon().name("stall-watchdog").factory())
                .scheduleWithFixedDelay(INSTANCE::runTick, 1, 1, TimeUnit.SECONDS);
    }

    /** Ends on the thread that began it. */
    public interface Scope extends AutoCloseable {
        @Override
        void close();
    }

    private record Operation(String description, Object location, long startTick) {}

    private final Map<Thread, Operation> operations = new ConcurrentHashMap<>();
    private final AtomicLong tickCount = new AtomicLong();
    private final Consumer<String> onStall;

    StallWatchdog(Consumer<String> onStall) {
        this.onStall = onStall;
    }

    /** Watches the calling thread. An operation within another counts as part of that one. */
    public Scope watchOperation(String description, Object location) {
        return watchOperation(new Operation(description, location, tickCount.get()));
    }

    /**
     * Like {@link #watchOperation}, but does not count the first {@link #SNAPSHOT_DELAY_SECONDS}. Each save in progress
     * adds one timeout, because the flushes of all stores share a queue.
     */
    public Scope watchSnapshotSave(Object location) {
        long saveCount = operations.values().stream()
                .filter(operation -> operation.description.equals(SNAPSHOT_DESCRIPTION))
                .count();
        long startTick = tickCount.get() + SNAPSHOT_DELAY_SECONDS + saveCount * TIMEOUT_TICK_COUNT;
        return watchOperation(new Operation(SNAPSHOT_DESCRIPTION, location, startTick));
    }

    private Scope watchOperation(Operation operation) {
        Thread thread = Thread.currentThread();
        boolean nested = operations.putIfAbsent(thread, operation) != null;
        return nested ? () -> {} : () -> operations.remove(thread);
    }

    /** Exempts the rest of the calling thread's operation, whose duration has no bound. */
    public void exemptOperation() {
        operations.remove(Thread.currentThread());
    }

    /** Does not count the next {@code delaySeconds} of the calling thread's operation, which has many disk accesses. */
    public void postponeTimeout(int delaySeconds) {
        operations.computeIfPresent(
                Thread.currentThread(),
                (_, operation) ->
                        new Operation(operation.description, operation.location, tickCount.get() + delaySeconds));
    }

    /** Returns for how long the oldest operation has been running, or 0 if that is under 2 s. */
    public int getStallMillis() {
        long tick = tickCount.get();
        long seconds = operations.values().stream()
                .mapToLong(operation -> tick - operation.startTick - 1)
                .max()
                .orElse(0);
        return seconds < 2 ? 0 : (int) TimeUnit.SECONDS.toMillis(seconds);
    }

    void runTick() {
        long tick = tickCount.incrementAndGet();
        for (Operation operation : operations.values()) {
            if (tick - operation.startTick > TIMEOUT_TICK_COUNT) {
                onStall.accept(operation.description + " in " + operation.location + " has not returned for "
                        + TIMEOUT_TICK_COUNT + " s; the disk is probably hung");
            }
        }
    }
}
