package io.fairbuzz.server.api;

import static io.fairbuzz.server.api.BulkScheduler.MAX_RUNNING_COUNT;
import static io.fairbuzz.server.api.BulkScheduler.MAX_WAITING_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class BulkSchedulerTest {
    private final Queue<Runnable> workerTasks = new ArrayDeque<>();
    private final BulkScheduler scheduler = new BulkScheduler(workerTasks::add);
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
            scheduler.submitOperation("room", () -> {
                throw new IllegalStateException();
            });
            scheduler.submitOperation("room", CompletableFuture::new).cancel(false);
        }
        submitOperation("room");
        runWorkerTasks();
        assertThat(encodedKeys).containsExactly("room");
    }

    @Test
    void refusesOperationsPastTheQueueLimit() {
        for (int index = 0; index < MAX_WAITING_COUNT; index++) {
            assertThat(submitOperation("room")).isNotDone();
        }
        assertThat(submitOperation("room").exceptionNow()).hasMessageContaining(MAX_WAITING_COUNT + " large requests");
    }

    private CompletableFuture<Void> submitOperation(String key) {
        return scheduler
                .submitOperation(key, () -> CompletableFuture.completedFuture(key))
                .thenAcceptAsync(encodedKeys::add, workerTasks::add);
    }

    private void runWorkerTasks() {
        while (!workerTasks.isEmpty()) {
            assertThat(workerTasks).hasSizeLessThanOrEqualTo(2 * MAX_RUNNING_COUNT);
            workerTasks.remove().run();
        }
    }
}
