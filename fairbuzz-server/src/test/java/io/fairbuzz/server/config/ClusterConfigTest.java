package io.fairbuzz.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ClusterConfigTest {
    @Test
    void foundersDefaultToTheSeeds() {
        ClusterConfig config =
                ClusterConfig.parse(new Settings(Map.of("cluster.seeds", "a@h:1, b@h:2, c@h:3"), Path.of("")));

        assertThat(config.founders()).containsExactly("a", "b", "c");
        assertThat(config.initialNodeCount()).isEqualTo(3);
    }
}
