package io.fairbuzz.server.api.show;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class ShowCreatorTest {
    static final List<Integer> SHARD_IDS = List.of(2, 3, 5, 8);

    @Test
    void smallGameDependsOnFewShardsAndStartsWithItsRoot() {
        assertThat(ShowCreator.planPartitionShards(SHARD_IDS, 5, 1)).containsExactly(5);
        assertThat(ShowCreator.planPartitionShards(SHARD_IDS, 8, 1_000)).containsExactly(8, 2);
    }

    @Test
    void largeGameHasEquallyManyPartitionsOnEachShard() {
        assertThat(ShowCreator.planPartitionShards(SHARD_IDS, 3, 80_001).stream()
                        .collect(Collectors.groupingBy(shard -> shard, Collectors.counting())))
                .containsOnlyKeys(SHARD_IDS)
                .allSatisfy((_, partitionCount) -> assertThat(partitionCount).isEqualTo(3));
    }
}
