package io.fairbuzz.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.server.storage.StallWatchdog;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class ShardExecutorTest {
    private static final long HOUR_MICROS = 3_600_000_000L;

    private final List<String> events = new CopyOnWriteArrayList<>();
    private ShardExecutor executor;

    @AfterEach
    void closeExecutor() {
        executor.close();
    }

    @Test
    void runsOnlyShortTasksOnTheCaller() throws Exception {
        startExecutor(() -> Long.MAX_VALUE);
        while (findRunningThread(executor::executeShort) != Thread.currentThread()) {
            Thread.sleep(1);
        }
        assertThat(findRunningThread(executor).getName()).isEqualTo("shard-7");
        assertThat(findRunningThread(executor::executePacketTask).getName()).isEqualTo("shard-7");
    }

    @Test
    void aCallerDoesNotWaitForABlockedTask() {
        startExecutor(() -> Long.MAX_VALUE);
        CompletableFuture<Void> release = new CompletableFuture<>();
        executor.execute(release::join);
        CompletableFuture<Void> next = CompletableFuture.runAsync(() -> {}, executor::executeShort);

        assertThat(next).isNotDone();
        release.complete(null);
        next.join();
    }

    @Test
    void watchdogReportsABlockedTask() throws InterruptedException {
        startExecutor(() -> Long.MAX_VALUE);
        CompletableFuture<Void> release = new CompletableFuture<Void>().completeOnTimeout(null, 15, TimeUnit.SECONDS);
        executor.execute(release::join);
        int stallMillis = 0;
        while (stallMillis == 0 && !release.isDone()) {
            Thread.sleep(50);
            stallMillis = StallWatchdog.INSTANCE.getStallMillis();
        }
        release.complete(null);

        assertThat(stallMillis).isPositive();
    }

    @Test
    void onlyALaterOrderedTaskEndsADeferral() {
        startExecutor(() -> Long.MAX_VALUE);
        executor.executeInBackground(() -> events.add("background"), HOUR_MICROS);
        executor.executeWithin(() -> events.add("deferred"), HOUR_MICROS);
        CompletableFuture.runAsync(() -> events.add("packet"), executor::executePacketTask)
                .join();
        CompletableFuture.runAsync(() -> events.add("ordered"), executor::executeShort)
                .join();
        assertThat(events).containsExactly("packet", "deferred", "ordered");
    }

    @Test
    void taskAfterDelayedOnesEndsNoDeferral() {
        startExecutor(() -> Long.MAX_VALUE);
        executor.executeWithin(() -> events.add("deferred"), HOUR_MICROS);
        executor.executeAfterDelayed(() -> events.add("periodic"));
        for (int index = 0; index < 3; index++) {
            CompletableFuture.runAsync(() -> {}, executor::executePacketTask).join();
        }
        assertThat(events).isEmpty();

        CompletableFuture.runAsync(() -> {}, executor).join();

        assertThat(events).containsExactly("deferred", "periodic");
    }

    @Test
    void delayedTasksRunByThemselves() {
        startExecutor(() -> Long.MAX_VALUE);
        assertThat(findRunningThread(task -> executor.executeWithin(task, 300_000))
                        .getName())
                .isEqualTo("shard-7");
        assertThat(findRunningThread(task -> executor.executeInBackground(task, 300_000))
                        .getName())
                .isEqualTo("shard-7");
    }

    @Test
    void concurrentCallersRunOneTaskAtATimeInOrder() throws Exception {
        int taskCount = 20_000;
        AtomicInteger activeCount = new AtomicInteger();
        int[] nextIndexes = new int[4];
        startExecutor(() -> {
            if (activeCount.get() != 0) {
                events.add("the timers overlap a task");
            }
            return 50;
        });
        List<Thread> callers = new ArrayList<>();
        for (int index = 0; index < nextIndexes.length; index++) {
            int callerIndex = index;
            Executor queue = index % 2 == 0 ? executor::executeShort : executor::executePacketTask;
            callers.add(Thread.ofPlatform().start(() -> {
                for (int taskIndex = 0; taskIndex < taskCount; taskIndex++) {
                    int expectedIndex = taskIndex;
                    CompletableFuture<Void> result = CompletableFuture.runAsync(
                            () -> {
                                if (activeCount.incrementAndGet() != 1 || nextIndexes[callerIndex]++ != expectedIndex) {
                                    events.add("a task overlaps or overtakes another");
                                }
                                activeCount.decrementAndGet();
                            },
                            queue);
                    if (taskIndex % 8 == 7) {
                        result.join();
                    }
                }
            }));
        }
        for (Thread caller : callers) {
            caller.join();
        }
        assertThat(events).isEmpty();
        assertThat(nextIndexes).containsOnly(taskCount);
    }

    @Test
    void runsNoTaskAfterClosing() {
        startExecutor(() -> Long.MAX_VALUE);
        executor.close();
        executor.executeShort(() -> events.add("task"));
        executor.executePacketTask(() -> events.add("packet"));
        assertThat(events).isEmpty();
    }

    private void startExecutor(LongSupplier finishGroup) {
        executor = new ShardExecutor(7, finishGroup);
        executor.start();
    }

    private static Thread findRunningThread(Executor queue) {
        return CompletableFuture.supplyAsync(Thread::currentThread, queue).join();
    }
}
