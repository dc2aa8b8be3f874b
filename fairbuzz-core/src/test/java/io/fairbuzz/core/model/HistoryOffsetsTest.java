package io.fairbuzz.core.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HistoryOffsetsTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void restoresOfOneBackupShareNoShardId() {
        int shardCount = 100;
        List<Integer> shardIds = IntStream.range(0, 20)
                .map(_ -> HistoryOffsets.generateFirstShardId(2, random))
                .flatMap(firstShardId -> IntStream.range(firstShardId, firstShardId + shardCount))
                .boxed()
                .toList();

        assertThat(shardIds).doesNotHaveDuplicates().allMatch(shardId -> shardId > HistoryOffsets.RESERVED_SHARD_COUNT);
    }

    @Test
    void successiveRestoresTakeHigherIdsThatFitARoomId() {
        int maxShardId = 2;
        for (int restoreCount = 0; restoreCount < 100; restoreCount++) {
            int firstShardId = HistoryOffsets.generateFirstShardId(maxShardId, random);

            assertThat(firstShardId)
                    .isBetween(maxShardId + HistoryOffsets.RESERVED_SHARD_COUNT, HistoryOffsets.MAX_FIRST_SHARD_ID);
            maxShardId = firstShardId + 100;
            assertThat(RoomIds.parseShard(RoomIds.createRoomId(maxShardId, random)))
                    .isEqualTo(maxShardId);
        }
    }
}
