package io.fairbuzz.server.memory;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FileDescriptorLimitTest {
    @ParameterizedTest
    @CsvSource({"1024, 3, 348", "1024, 24, 128", "8192, 24, 4576", "65536, 40, 59680", "1048576, 24, 1006633"})
    void clientsLeaveDescriptorsForEachReplica(long maxCount, int replicaCount, long expectedClientCount) {
        assertThat(FileDescriptorLimit.computeClientCount(maxCount, replicaCount))
                .isEqualTo(expectedClientCount);
    }
}
