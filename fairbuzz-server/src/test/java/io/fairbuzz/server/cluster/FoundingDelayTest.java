package io.fairbuzz.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FoundingDelayTest {
    @ParameterizedTest
    @CsvSource({"-3600, 0", "0, 0", "600, 10", "86400, 60"})
    void olderKeysMakeFoundersWaitLonger(long ageSeconds, long expectedSeconds, @TempDir Path directory)
            throws IOException {
        Instant writeTime = Files.getLastModifiedTime(Files.createFile(directory.resolve("ca.crt")))
                .toInstant();

        assertThat(FoundingDelay.computeDelay(directory, writeTime.plusSeconds(ageSeconds)))
                .hasSeconds(expectedSeconds);
    }
}
