package io.fairbuzz.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.server.cluster.StaticCluster;
import io.fairbuzz.server.cluster.map.ClusterView;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RoomEraserTest {
    @Test
    void storedReplicaThatDoesNotRunIsPendingUntilItsDeletion(@TempDir Path directory) throws IOException {
        Files.createDirectory(directory.resolve(ShardHost.getGroupId(7)));
        ClusterView cluster = new StaticCluster().getView();
        MeterRegistry meters = new SimpleMeterRegistry();
        try (var host = new ShardHost(directory, null, null, cluster, () -> true, meters);
                var _ = new RoomEraser(host, cluster, null, Duration.ofHours(1), meters)) {
            var gauge = meters.get("fairbuzz.erasure.pending.replicas").gauge();
            assertThat(gauge.value()).isOne();

            host.stopReplica(7, true);

            assertThat(gauge.value()).isZero();
        }
    }
}
