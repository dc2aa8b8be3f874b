package io.fairbuzz.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class NodeWarmUpTest {
    @Test
    @Timeout(90)
    void playsUntilRealPlayersArriveAndDeletesItsFiles(@TempDir Path dataDirectory) throws InterruptedException {
        // The player count is read once before the start, and then before each round.
        AtomicInteger readCount = new AtomicInteger();
        try (NodeWarmUp warmUp = NodeWarmUp.start(
                dataDirectory.resolve("warm-up"),
                false,
                Duration.ofMinutes(1),
                () -> readCount.incrementAndGet() > 7 ? 1000 : 0)) {
            while (!warmUp.isFinished()) {
                Thread.sleep(20);
            }
            assertThat(warmUp.getPlayedRoundCount()).isEqualTo(6);
            assertThat(dataDirectory).isEmptyDirectory();
        }
    }
}
