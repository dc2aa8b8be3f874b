package io.fairbuzz.server.api.calls;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.server.api.http.BulkScheduler;
import io.fairbuzz.server.api.http.Cancellation;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ShardReadSchedulerTest {
    @Test
    void shardsThatNeverAnswerNeitherBlockNorFillTheQueueOfAnother() {
        ShardReadScheduler scheduler = new ShardReadScheduler(new BulkScheduler(Runnable::run, 3, 20, Long.MAX_VALUE));
        AtomicInteger startedCount = new AtomicInteger();
        for (int index = 0; index < 300; index++) {
            scheduler.submitRead(
                    index % 3,
                    "room" + index,
                    0,
                    () -> {
                        startedCount.incrementAndGet();
                        return new CompletableFuture<>();
                    },
                    new Cancellation());
        }

        assertThat(scheduler.submitRead(
                        3, "healthy", 0, () -> CompletableFuture.completedFuture("reply"), new Cancellation()))
                .succeedsWithin(Duration.ofSeconds(10))
                .isEqualTo("reply");
        assertThat(startedCount).as("at most 3 reads for each shard").hasValueLessThanOrEqualTo(9);
    }
}
