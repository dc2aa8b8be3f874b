package io.fairbuzz.server.cluster.map;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fairbuzz.server.cluster.planning.PlannerFixture;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MapCacheTest {
    @Test
    void servesChangesWhileItHoldsThemAndTheWholeMapOtherwise() {
        int version = MapCache.MAX_RECENT_CHANGE_COUNT + 10;
        MapCache source = createCache(version);
        assertThat(source.getChangesAfter(version)).isEmpty();
        assertThat(source.getChangesAfter(version - 2))
                .containsExactly(createChange("a", version - 1), createChange("a", version));
        assertThat(source.getChangesAfter(3)).containsExactly(source.getMap().toSnapshot());

        MapCache stale = createCache(3);
        stale.acceptChanges(source.getChangesAfter(3));
        assertThat(stale.getShardIds()).containsExactly(version);
    }

    @Test
    void theMapAndNotTheSettingDecidesWhichShardsPredateARestore() {
        MapCache restored = new MapCache(0, List.of());
        List<Assignment> shards = List.of(
                Assignment.createUnformed(0, List.of("n1"), true),
                Assignment.createUnformed(100, List.of("n1"), false));
        restored.acceptChanges(List.of(new MapChange(
                MapChange.FORMAT,
                "a",
                0,
                1,
                List.of(),
                List.of(),
                shards,
                List.of(),
                101,
                4,
                null,
                null,
                null,
                null,
                1,
                null)));
        MapCache original = new MapCache(100, List.of());
        original.acceptChanges(List.of(createChange("a", 1)));

        assertThat(List.of(0, 99, 100)).map(restored::isReadOnly).containsExactly(true, true, false);
        assertThat(original.isReadOnly(1)).isFalse();
    }

    @Test
    void ignoresOldChangesGapsAndOtherClusters() {
        MapCache cache = createCache(5);
        cache.acceptChanges(List.of(createChange("a", 1), createChange("a", 7), createChange("b", 6)));

        assertThat(cache.getMap().version).isEqualTo(5);
        assertThat(cache.getShardIds()).containsExactly(5);
    }

    @Test
    void aStoredMapIsReadBackAndItsCorruptionIsDetected(@TempDir Path directory) throws IOException {
        ClusterMap map = PlannerFixture.formCluster(5).map;
        MapFile.writeSnapshot(directory, map);
        assertThat(MapFile.readSnapshot(directory)).isEqualTo(map.toSnapshot());

        byte[] bytes = Files.readAllBytes(directory.resolve(MapFile.NAME));
        bytes[bytes.length / 2] ^= 1;
        Files.write(directory.resolve(MapFile.NAME), bytes);
        assertThatThrownBy(() -> MapFile.readSnapshot(directory)).hasMessageContaining(MapFile.NAME);
    }

    @Test
    void fallbackEndpointsAreTheConfiguredUrlsOrElseThreeControlMembersAndOneOther() {
        MapCache cache = new MapCache(0, List.of());
        cache.acceptChanges(List.of(PlannerFixture.formCluster(5).map.toSnapshot()));

        assertThat(List.of(-1, 0, 1))
                .map(cache::getFallbackEndpoints)
                .doesNotHaveDuplicates()
                .allSatisfy(endpoints -> assertThat(endpoints)
                        .containsExactlyInAnyOrder(
                                "ws://n1/v1/play", "ws://n2/v1/play", "ws://n3/v1/play", "ws://n4/v1/play"));
        assertThat(new MapCache(0, List.of("https://quiz.example")).getFallbackEndpoints(0))
                .containsExactly("wss://quiz.example/v1/play");
    }

    private static MapCache createCache(int version) {
        MapCache cache = new MapCache(0, List.of());
        cache.acceptChanges(IntStream.rangeClosed(1, version)
                .mapToObj(next -> createChange("a", next))
                .toList());
        return cache;
    }

    /** Replaces shard {@code version - 1} with shard {@code version}. */
    private static MapChange createChange(String clusterId, int version) {
        Assignment assignment = Assignment.createUnformed(version, List.of("n1"), false);
        return new MapChange(
                MapChange.FORMAT,
                clusterId,
                version - 1L,
                version,
                List.of(),
                List.of(),
                List.of(assignment),
                List.of(version - 1),
                version + 1,
                2,
                null,
                null,
                null,
                null,
                1,
                null);
    }
}
