package io.fairbuzz.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StallWatchdogTest {
    private final List<String> stalls = new ArrayList<>();
    private final StallWatchdog watchdog = new StallWatchdog(stalls::add);

    private void runTicks(int tickCount) {
        IntStream.range(0, tickCount).forEach(_ -> watchdog.runTick());
    }

    @Test
    void reportsASnapshotSaveAfterItsDelayAndOneTimeoutForEachEarlierSave() {
        try (var executor = Executors.newSingleThreadExecutor()) {
            try (var _ = watchdog.watchSnapshotSave("first")) {
                CompletableFuture.runAsync(() -> watchdog.watchSnapshotSave("second"), executor)
                        .join();
            }
            runTicks(StallWatchdog.SNAPSHOT_DELAY_SECONDS + 2 * StallWatchdog.TIMEOUT_TICK_COUNT);
            assertThat(stalls).isEmpty();

            runTicks(1);
            assertThat(stalls).singleElement().asString().startsWith("a snapshot's save in second");
        }
    }

    @Test
    void reportsAnOperationThatExceedsTheTimeout() {
        try (var _ = watchdog.watchOperation("a task", "shard-1")) {
            watchdog.watchOperation("a write", "file").close();
            runTicks(StallWatchdog.TIMEOUT_TICK_COUNT);
            assertThat(stalls).isEmpty();
            assertThat(watchdog.getStallMillis()).isEqualTo((StallWatchdog.TIMEOUT_TICK_COUNT - 1) * 1000L);
            runTicks(1);
            assertThat(stalls).singleElement().asString().startsWith("a task in shard-1 has not returned");
        }
    }

    @Test
    void reportsAnOperationAfterItsPostponedTimeout() {
        try (var _ = watchdog.watchOperation("a task", "shard-1")) {
            watchdog.postponeTimeout(300);
            runTicks(300);
            assertThat(watchdog.getStallMillis()).isZero();
            runTicks(StallWatchdog.TIMEOUT_TICK_COUNT);
            assertThat(stalls).isEmpty();
            runTicks(1);
            assertThat(stalls).hasSize(1);
        }
    }

    @Test
    void ignoresFinishedAndExemptOperations() {
        watchdog.watchOperation("a write", "file").close();
        runTicks(2 * StallWatchdog.TIMEOUT_TICK_COUNT);
        try (var _ = watchdog.watchOperation("a task", "shard-1")) {
            watchdog.exemptOperation();
            runTicks(2 * StallWatchdog.TIMEOUT_TICK_COUNT);
        }
        assertThat(stalls).isEmpty();
    }
}
