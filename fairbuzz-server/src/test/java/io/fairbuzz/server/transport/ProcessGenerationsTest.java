package io.fairbuzz.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProcessGenerationsTest {
    @Test
    void onlyANodeThatWasNeverReachedAtItsAddressCountsThroughASeed(@TempDir Path directory) throws IOException {
        var generations = new ProcessGenerations(directory, "n1@n1:1", Instant.EPOCH, Runnable::run, (_, _) -> {});
        generations.mergeGenerations("n4", Map.of("n2@n2:1", 5L));

        assertThat(generations.exemptProcess("n2@n2:1", 6)).isFalse();
        assertThat(generations.admitReplication("n2@n2:1", 6)).isFalse();

        assertThat(generations.exemptProcess("n3@n3:1", 6)).isTrue();
        assertThat(generations.admitReplication("n3@n3:1", 6)).isTrue();
        assertThat(generations.getAcceptedGenerations()).containsOnlyKeys("n1@n1:1");
    }
}
