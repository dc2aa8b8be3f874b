package io.fairbuzz.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.server.cluster.map.ClusterMap;
import io.fairbuzz.server.cluster.map.MapCache;
import io.fairbuzz.server.cluster.map.MapFile;
import io.fairbuzz.server.config.NodeConfig;
import io.fairbuzz.server.config.Settings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoredRevocationTest {
    @Test
    void revocationIsStoredAndNoOlderMapReplacesIt(@TempDir Path directory) throws IOException {
        StaticCluster cluster = new StaticCluster();
        cluster.addShard(0, List.of("n1", "n2", "n3"));
        MapCache cache = (MapCache) cluster.getView();
        NodeConfig node = NodeConfig.parse(new Settings(Map.of("node.id", "n4", "node.data_dir", "."), directory));
        LocalReplicas replicas = new LocalReplicas(node, null, null, cache, null, null, null);
        ClusterMap olderMap = cache.getMap();
        replicas.storeMapIfRelevant(olderMap);

        cluster.revokeKey("leaked", "hash").join();
        replicas.storeMapIfRelevant(cache.getMap());
        replicas.storeMapIfRelevant(olderMap);

        assertThat(MapFile.readSnapshot(directory).revokedKeys()).isEqualTo(Map.of("leaked", "hash"));
    }
}
