package io.fairbuzz.server.replication.raft;

import com.alipay.sofa.jraft.core.Scheduler;
import com.alipay.sofa.jraft.util.SPI;
import com.alipay.sofa.jraft.util.timer.DefaultRaftTimerFactory;
import com.alipay.sofa.jraft.util.timer.Timeout;
import com.alipay.sofa.jraft.util.timer.Timer;
import com.alipay.sofa.jraft.util.timer.TimerTask;
import io.fairbuzz.server.replication.ReplicationOptions;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongUnaryOperator;

/**
 * Runs the timers of all replicas on two threads, in place of the library's timing wheels, which wake every millisecond.
 * A task that waits for its node's lock, which a vote holds during an fsync, runs on another thread. Loaded through {@code META-INF/services}.
 */
@SPI(priority = 1)
public final class RaftTimers extends DefaultRaftTimerFactory {
    /** For tasks that never wait for a node's lock, such as heartbeats. */
    public static final ScheduledThreadPoolExecutor SCHEDULER = createExecutor("raft-scheduler");

    /** The node for which the library is creating timers. */
    static final ScopedValue<RaftNode> STARTING_NODE = ScopedValue.newInstance();

    /** Bound while the library schedules a task that must not run on {@link #SCHEDULER}. */
    static final ScopedValue<Boolean> SCHEDULES_BLOCKING_TASKS = ScopedValue.newInstance();

    static final long SCHEDULER_GRID_NANOS =
            TimeUnit.MILLISECONDS.toNanos(ReplicationOptions.createDefault().getHeartbeatIntervalMillis());
    private static final ScheduledThreadPoolExecutor FAILURE_DETECTOR = createExecutor("raft-failure-detector");
    private static final PauseDetector PAUSE_DETECTOR = new PauseDetector();
    private static final long MAX_SCHEDULER_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long MIN_VOTE_TIMEOUT_MILLIS = 150;
    private static final int MAX_VOTE_TIMEOUT_DOUBLINGS = 4;
    private static final long VOTE_BACKOFF_RESET_NANOS = TimeUnit.SECONDS.toNanos(6);

    private static ScheduledThreadPoolExecutor createExecutor(String threadName) {
        ScheduledThreadPoolExecutor executor = new ScheduledThreadPoolExecutor(
                1, Thread.ofPlatform().daemon().name(threadName).factory());
        executor.setRemoveOnCancelPolicy(true);
        return executor;
    }

    /** Rounding deadlines to a grid lets the heartbeats of all groups share wake-ups and packets. */
    static long roundDelayToGrid(long delayNanos) {
        return delayNanos
                + SCHEDULER_GRID_NANOS / 2
                - Math.floorMod(System.nanoTime() + delayNanos, SCHEDULER_GRID_NANOS);
    }

    /**
     * The task itself checks how long the leader has been silent. Running it when that silence reaches the timeout,
     * instead of periodically, starts an election after one timeout rather than up to two. After a known crash the
     * jitter is short, because the leader cannot return, and {@link CandidacyDelay} breaks ties.
     */
    @Override
    public Timer getElectionTimer(boolean shared, String name) {
        RaftNode node = STARTING_NODE.get();
        return new FailureTimer(
                _ -> Math.max(0, node.getMillisUntilLeaderExpiry())
                        + ThreadLocalRandom.current().nextLong(10, node.hasRecentLeaderCrash() ? 30 : 150),
                node::isSoleCandidacyForbidden);
    }

    /** Retries a split vote quickly, and backs off until the timeout also fits slow disks and networks. */
    @Override
    public Timer getVoteTimer(boolean shared, String name) {
        RaftNode node = STARTING_NODE.get();
        AtomicLong lastElectionNanos = new AtomicLong(System.nanoTime());
        AtomicInteger attemptCount = new AtomicInteger();
        return new FailureTimer(
                _ -> {
                    long nowNanos = System.nanoTime();
                    if (nowNanos - lastElectionNanos.getAndSet(nowNanos) > VOTE_BACKOFF_RESET_NANOS) {
                        attemptCount.set(0);
                    }
                    long minMillis = MIN_VOTE_TIMEOUT_MILLIS
                            << Math.min(attemptCount.getAndIncrement(), MAX_VOTE_TIMEOUT_DOUBLINGS);
                    // The timeout spans the candidate's write and then the voter's.
                    minMillis += 2 * node.estimateVoteWriteMillis();
                    return ThreadLocalRandom.current().nextLong(minMillis, 2 * minMillis);
                },
                node::isVoteInProgress);
    }

    @Override
    public Timer createTimer(String name) {
        return new FailureTimer(delayMillis -> delayMillis);
    }

    @Override
    public Scheduler createScheduler(int workerCount, String name) {
        return new SharedScheduler();
    }

    /** Defers a task that is due just after a local pause until the messages of that pause have been read, and any task while {@code isDeferred}. */
    private record FailureTimer(LongUnaryOperator adjustDelayMillis, BooleanSupplier isDeferred) implements Timer {
        FailureTimer(LongUnaryOperator adjustDelayMillis) {
            this(adjustDelayMillis, () -> false);
        }

        @Override
        public Timeout newTimeout(TimerTask task, long delay, TimeUnit unit) {
            FailureTimeout timeout = new FailureTimeout(this, task, new CompletableFuture<>());
            timeout.schedule(adjustDelayMillis.applyAsLong(unit.toMillis(delay)));
            return timeout;
        }

        @Override
        public Set<Timeout> stop() {
            return Set.of();
        }
    }

    /** {@code expired} completes with true when the task starts, and with false when it is cancelled. */
    private record FailureTimeout(FailureTimer timer, TimerTask task, CompletableFuture<Boolean> expired)
            implements Timeout {
        void schedule(long delayMillis) {
            FAILURE_DETECTOR.schedule(
                    () -> {
                        if (!isCancelled() && (PAUSE_DETECTOR.wasRecentlyPaused() || timer.isDeferred.getAsBoolean())) {
                            schedule(ThreadLocalRandom.current().nextLong(20, 100));
                        } else if (expired.complete(true)) {
                            GroupExecutor.INSTANCE.submit(() -> {
                                task.run(this);
                                return this;
                            });
                        }
                    },
                    delayMillis,
                    TimeUnit.MILLISECONDS);
        }

        @Override
        public boolean isExpired() {
            return expired.getNow(false);
        }

        @Override
        public boolean isCancelled() {
            return !expired.getNow(true);
        }

        @Override
        public boolean cancel() {
            return expired.complete(false);
        }
    }

    private static final class SharedScheduler implements Scheduler {
        /** The library subtracts two wall clock readings to get {@code delay}. The cap bounds a clock step's effect. */
        @Override
        public ScheduledFuture<?> schedule(Runnable task, long delay, TimeUnit unit) {
            long delayNanos = Math.min(unit.toNanos(delay), MAX_SCHEDULER_DELAY_NANOS);
            if (delayNanos > SCHEDULER_GRID_NANOS * 3 / 4) {
                delayNanos = roundDelayToGrid(delayNanos);
            }
            Runnable action = SCHEDULES_BLOCKING_TASKS.isBound() ? () -> GroupExecutor.INSTANCE.execute(task) : task;
            return SCHEDULER.schedule(action, delayNanos, TimeUnit.NANOSECONDS);
        }

        @Override
        public ScheduledFuture<?> scheduleAtFixedRate(Runnable task, long initialDelay, long period, TimeUnit unit) {
            return SCHEDULER.scheduleAtFixedRate(task, initialDelay, period, unit);
        }

        @Override
        public ScheduledFuture<?> scheduleWithFixedDelay(Runnable task, long initialDelay, long delay, TimeUnit unit) {
            return SCHEDULER.scheduleWithFixedDelay(task, initialDelay, delay, unit);
        }

        @Override
        public void shutdown() {}
    }
}
