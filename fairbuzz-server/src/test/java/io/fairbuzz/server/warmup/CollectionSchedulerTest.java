package io.fairbuzz.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CollectionSchedulerTest {
    @Test
    void collectsOnceAfterABurst() {
        assertThat(findCollectingSamples(80, 81, 110, 150, 180, 182, 183, 184)).containsExactly(182);
    }

    @Test
    void waitsUntilTheGarbageMatchesTheLiveHeap() {
        assertThat(findCollectingSamples(100, 160, 161, 162, 222, 223, 100, 160, 161))
                .containsExactly(223);
    }

    @Test
    void leavesSteadyAllocationToTheCollector() {
        assertThat(findCollectingSamples(80, 120, 160, 200, 240, 280)).isEmpty();
        assertThat(findCollectingSamples(
                        IntStream.range(80, 400).map(size -> size / 4 * 4).toArray()))
                .isEmpty();
    }

    private static List<Integer> findCollectingSamples(int... usedMebibytes) {
        try (CollectionScheduler scheduler = new CollectionScheduler()) {
            return IntStream.of(usedMebibytes)
                    .filter(size -> scheduler.recordSample((long) size << 20))
                    .boxed()
                    .toList();
        }
    }
}
