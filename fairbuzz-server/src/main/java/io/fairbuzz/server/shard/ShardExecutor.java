package io.fairbuzz.server.shard;

import io.fairbuzz.server.FatalError;
import io.fairbuzz.server.storage.StallWatchdog;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the tasks of one replica one at a time, in groups. While it is idle, a short task runs on the thread that submits
 * it, so that a commit reaches its gateway without waking another thread. The
 * executor's own thread runs all other tasks. No caller ever waits for another's task. An exception halts the process.
 */
final class ShardExecutor implements Executor, AutoCloseable {

    /** A group of tasks ends after this long, so that a backlog does not hold back their outputs. */
    private static final long MAX_GROUP_MICROS = 1_000;

    /** Delayed tasks share a wake-up on this grid. */
    private static final long DELAY_GRID_MICROS = 500_000;

    /** How long the executor's thread parks while another runs a group. */
    private static final long POLL_TIMEOUT_MICROS = 100_000;

    private final long originNanos = System.nanoTime();
    private final int shard;
    private final Thread thread;
    private final LongSupplier finishGroup;

    /** Guards every field below. Also orders each group after the previous one, whichever thread ran it. */
    private final Object lock = new Object();

    private final TaskQueue orderedTasks = new TaskQueue();
    private final TaskQueue packetTasks = new TaskQueue();
    private final TaskQueue backgroundTasks = new TaskQueue();
    private final TaskQueue[] queues = {packetTasks, orderedTasks, backgroundTasks};
    private int nextQueueIndex;

    /** Whether some thread is running a group. */
    private boolean running = true;

    /** When {@link #finishGroup} has to run without a task. */
    private long timersDueAt;

    /** When the parked thread wakes by itself, or 0 while it is awake. */
    private long wakeAt;

    private boolean stopped;

    /** {@code finishGroup} runs after each group, and returns the microseconds after which it runs again without a task. */
    ShardExecutor(int shard, LongSupplier finishGroup) {
        this.shard = shard;
        this.finishGroup = finishGroup;
        this.thread = Thread.ofPlatform().name("shard-" + shard).daemon().unstarted(this::runTasks);
    }

    void start() {
        thread.start();
    }

    /** Runs {@code task} on the executor's thread, where it may block. Never refuses: each kind of caller bounds its own tasks. */
    @Override
    public void execute(Runnable task) {
        submitTask(orderedTasks, task, TaskQueue.IMMEDIATELY, false);
    }

    /** Like {@link #execute}, and in one order with it, but possibly on the calling thread. Any group may wait for the disk, so that thread must serve this replica alone. */
    void executeShort(Runnable task) {
        submitTask(orderedTasks, task, TaskQueue.IMMEDIATELY, true);
    }

    /** Runs {@code task} within {@code maxDelayMicros}, and before any task that {@link #execute} adds later. */
    void executeWithin(Runnable task, long maxDelayMicros) {
        submitTask(orderedTasks, task, roundToGrid(maxDelayMicros), false);
    }

    /** Like {@link #execute}, but leaves the earlier tasks their delays. */
    void executeAfterDelayed(Runnable task) {
        submitTask(orderedTasks, task, readClock(), false);
    }

    /** Runs {@code task}, which handles a packet, in order with other packets only. */
    void executePacketTask(Runnable task) {
        submitTask(packetTasks, task, TaskQueue.IMMEDIATELY, false);
    }

    /** Runs {@code task} on the executor's thread within {@code maxDelayMicros}. No other task makes it due. */
    void executeInBackground(Runnable task, long maxDelayMicros) {
        submitTask(backgroundTasks, task, roundToGrid(maxDelayMicros), false);
    }

    int getQueueDepth() {
        synchronized (lock) {
            return orderedTasks.getSize() + packetTasks.getSize();
        }
    }

    /** Runs the tasks that {@link #execute} has queued, and waits for the thread to end. No task runs afterward. */
    @Override
    public void close() {
        execute(() -> stopped = true);
        try {
            thread.join();
        } catch (InterruptedException exception) {
            close();
            Thread.currentThread().interrupt();
        }
    }

    /** Returns positive microseconds. */
    private long readClock() {
        return (System.nanoTime() - originNanos) / 1000 + 1;
    }

    private long roundToGrid(long maxDelayMicros) {
        return (readClock() + maxDelayMicros) / DELAY_GRID_MICROS * DELAY_GRID_MICROS;
    }

    /** While the executor's thread has work, callers leave it all of it, such as the steps of a large room. */
    private boolean isIdle() {
        return !running && wakeAt != 0;
    }

    private void submitTask(TaskQueue queue, Runnable task, long dueAt, boolean isShort) {
        boolean runsHere;
        synchronized (lock) {
            runsHere = isShort && isIdle() && queue.getSize() == 0;
            if (runsHere) {
                running = true;
            } else {
                queue.addTask(task, dueAt);
            }
        }
        if (runsHere) {
            runGroup(task);
        }
        wakeThreadIfLate();
    }

    /** Requires that the calling thread has set {@link #running}. */
    private void runGroup(Runnable tasks) {
        try (var _ = StallWatchdog.INSTANCE.watchOperation("a task", thread.getName())) {
            tasks.run();
            long intervalMicros = Math.min(finishGroup.getAsLong(), Integer.MAX_VALUE);
            synchronized (lock) {
                running = stopped;
                timersDueAt = intervalMicros == 0 ? TaskQueue.IMMEDIATELY : readClock() + intervalMicros;
            }

        } catch (RuntimeException | Error failure) {
            FatalError.halt("the replica of shard " + shard + " failed", failure);
            throw failure;
        }
    }

    /** Returns when the executor's thread has to run. */
    private long getDeadline() {
        long deadline = timersDueAt;
        for (TaskQueue queue : queues) {
            deadline = Math.min(deadline, queue.getDueAt());
        }
        return deadline;
    }

    /** A running group checks this when it ends. */
    private void wakeThreadIfLate() {
        synchronized (lock) {
            if (running || getDeadline() >= wakeAt) {
                return;
            }
            wakeAt = 0;
        }
        LockSupport.unpark(thread);
    }

    private void runTasks() {
        runGroup(this::runDueTasks);
        while (!stopped) {
            long delayMicros = tryStartGroup();
            if (delayMicros > 0) {
                LockSupport.parkNanos(delayMicros * 1000);
            } else {
                runGroup(this::runDueTasks);
            }
        }
    }

    /** Returns 0 if the executor's thread may now run a group, and otherwise for how long it parks. */
    private long tryStartGroup() {
        long now = readClock();
        synchronized (lock) {
            long deadline = running ? now + POLL_TIMEOUT_MICROS : getDeadline();
            wakeAt = deadline > now ? deadline : 0;
            running |= wakeAt == 0;
            return Math.max(0, deadline - now);
        }
    }

    private void runDueTasks() {
        long startedAt = readClock();
        Runnable task = pollDueTask(startedAt);
        while (task != null) {
            task.run();
            long now = readClock();
            task = now - startedAt < MAX_GROUP_MICROS ? pollDueTask(now) : null;
        }
    }

    /** Alternates between the queues, so that none starves another. */
    private @Nullable Runnable pollDueTask(long now) {
        synchronized (lock) {
            Runnable task = null;
            for (int count = 0; count < queues.length && task == null; count++) {
                task = queues[nextQueueIndex].pollDueTask(now);
                nextQueueIndex = (nextQueueIndex + 1) % queues.length;
            }
            return task;
        }
    }
}
