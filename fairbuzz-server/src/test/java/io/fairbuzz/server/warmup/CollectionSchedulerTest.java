package io.fairbuzz.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CollectionSchedulerTest {
    @Test
    void collectsOnceABurstHasEnded() {
        assertThat(listCollections(5, 6, 30, 55, 57, 58, 59, 0, 1)).containsExactly(59);
    }

    @Test
    void collectsIdleGarbageBeforeItLeavesTooLittleForABurst() {
        assertThat(listCollections(31, 32, 33, 34, 35)).containsExactly(35);
    }

    @Test
    void doesNotCollectUnderLoadOrWithEnoughSpace() {
        assertThat(listCollections(0, 20, 21, 22, 40, 60, 80, 99, 50, 70)).isEmpty();
    }

    @Test
    void fillingEdenCausesACollection() {
        long initialCount = countCollections();
        CollectionScheduler.fillEden(ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getName().endsWith("Eden Space"))
                .findFirst()
                .orElseThrow());
        assertThat(countCollections()).isGreaterThan(initialCount);
    }

    private static long countCollections() {
        return ManagementFactory.getGarbageCollectorMXBeans().stream()
                .mapToLong(GarbageCollectorMXBean::getCollectionCount)
                .sum();
    }

    private static List<Integer> listCollections(int... usedPercents) {
        try (CollectionScheduler scheduler = new CollectionScheduler()) {
            return IntStream.of(usedPercents)
                    .filter(used -> scheduler.recordSample(used, 100))
                    .boxed()
                    .toList();
        }
    }
}
