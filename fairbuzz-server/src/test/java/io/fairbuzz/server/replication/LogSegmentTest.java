package io.fairbuzz.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogSegmentTest {
    @Test
    void truncationDoesNotDisturbAReadOfAnEarlierRecord(@TempDir Path directory) throws Exception {
        LogSegment segment = LogSegment.create(directory, 1);
        byte[] payload = {1, 2, 3};
        segment.appendBatch(List.of(payload), 4096);

        try (var executor = Executors.newSingleThreadExecutor()) {
            var truncations = executor.submit(() -> {
                for (int count = 0; count < 200; count++) {
                    segment.appendBatch(List.of(payload), 4096);
                    segment.truncateFrom(2);
                }
                return null;
            });
            do {
                assertThat(segment.readPayload(1)).isEqualTo(payload);
            } while (!truncations.isDone());
            truncations.get();
        } finally {
            segment.close();
        }
    }
}
