package io.fairbuzz.server.replication.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.server.storage.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogSegmentTest {
    @Test
    void recordsReadAtOpenSurviveTheLossOfTheirOriginalPages(@TempDir Path directory) throws IOException {
        LogSegment written = LogSegment.create(directory, 1);
        byte[] payload = {1, 2, 3};
        written.appendBatch(List.of(payload), 4096);
        written.close();
        Path file = Directories.listFiles(directory).getFirst();
        Path originalInode = Files.createLink(directory.resolve("original"), file);

        LogSegment.open(file, true, _ -> {}).close();
        // What the disk holds once the page cache has dropped the pages of a failed fsync.
        Files.write(originalInode, new byte[4096]);

        List<byte[]> payloads = new ArrayList<>();
        LogSegment.open(file, true, payloads::add).close();
        assertThat(payloads).containsExactly(payload);
    }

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
