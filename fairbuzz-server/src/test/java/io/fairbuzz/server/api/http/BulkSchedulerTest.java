package io.fairbuzz.server.api.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class BulkSchedulerTest {
    private static final int MAX_RUNNING_COUNT = 3;
    private static final int MAX_WAITING_COUNT = 500;

    private final Queue<Runnable> workerTasks = new ArrayDeque<>();
    private final BulkScheduler scheduler =
            new BulkScheduler(workerTasks::add, MAX_RUNNING_COUNT, MAX_WAITING_COUNT, 1_000);
    private final List<String> encodedKeys = new ArrayList<>();

    @Test
    void keepsTheWorkerQueueShortAndServesKeysRoundRobin() {
        for (int index = 0; index < 300; index++) {
            submitOperation("busy");
        }
        submitOperation("other");
        runWorkerTasks();
        assertThat(encodedKeys).hasSize(301).startsWith("busy", "other");
    }

    @Test
    void continuesAfterFailedAndCancelledOperations() {
        for (int index = 0; index < MAX_RUNNING_COUNT; index++) {
            scheduler.submitOperation("room", 0, () -> {
                throw new IllegalStateException();
            });
            scheduler.submitOperation("room", 0, CompletableFuture::new).cancel(false);
        }
        submitOperation("room");
        runWorkerTasks();
        assertThat(encodedKeys).containsExactly("room");
    }

    @Test
    void delaysAnOperationPastTheAllocationRate() {
        long startNanos = System.nanoTime();
        long runNanos = new BulkScheduler(Runnable::run, 1, 1, 1_000)
                .submitOperation("room", 300, () -> CompletableFuture.completedFuture(System.nanoTime()))
                .join();
        assertThat(runNanos - startNanos).isGreaterThanOrEqualTo(200_000_000);
    }

    @Test
    void refusesOperationsPastTheQueueLimit() {
        for (int index = 0; index < MAX_WAITING_COUNT; index++) {
            assertThat(submitOperation("room")).isNotDone();
        }
        assertThat(submitOperation("room").exceptionNow()).hasMessageContaining(MAX_WAITING_COUNT + " such requests");
    }

    private CompletableFuture<Void> submitOperation(String key) {
        return scheduler
                .submitOperation(key, 0, () -> CompletableFuture.completedFuture(key))
                .thenAcceptAsync(encodedKeys::add, workerTasks::add);
    }

    private void runWorkerTasks() {
        while (!workerTasks.isEmpty()) {
            assertThat(workerTasks).hasSizeLessThanOrEqualTo(2 * MAX_RUNNING_COUNT);
            workerTasks.remove().run();
        }
    }
}
