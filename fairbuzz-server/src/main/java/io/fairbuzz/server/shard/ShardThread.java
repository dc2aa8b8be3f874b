package io.fairbuzz.server.shard;

import io.fairbuzz.server.FatalError;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** The thread that owns one replica's state. It runs tasks in order, in groups. An exception halts the process. */
final class ShardThread implements Executor, AutoCloseable {
    /** A group of tasks ends after this long, so that a backlog does not hold back their outputs. */
    private static final long MAX_GROUP_NANOS = 1_000_000;

    private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
    private final Thread thread;
    private final LongSupplier finishGroup;
    private boolean stopped;

    /** {@code finishGroup} runs after each group, and returns the microseconds after which it runs again without a task. */
    ShardThread(int shard, LongSupplier finishGroup) {
        this.finishGroup = finishGroup;
        this.thread = Thread.ofPlatform()
                .name("shard-" + shard)
                .daemon()
                .uncaughtExceptionHandler(
                        (_, failure) -> FatalError.halt("the replica of shard " + shard + " failed", failure))
                .unstarted(this::runTasks);
    }

    void start() {
        thread.start();
    }

    /** Never refuses a task: each kind of caller bounds its own. */
    @Override
    public void execute(Runnable task) {
        tasks.add(task);
    }

    int getQueueDepth() {
        return tasks.size();
    }

    /** Runs the queued tasks and waits for the thread to end. */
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

    private void runTasks() {
        try {
            while (!stopped) {
                Runnable task = tasks.poll(finishGroup.getAsLong(), TimeUnit.MICROSECONDS);
                long startedAt = System.nanoTime();
                while (task != null) {
                    task.run();
                    task = System.nanoTime() - startedAt < MAX_GROUP_NANOS ? tasks.poll() : null;
                }
            }
        } catch (InterruptedException exception) {
            throw new IllegalStateException("the shard thread was interrupted", exception);
        }
    }
}
