package io.fairbuzz.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.api.Test;

class BackupFileTest {
    private static final Instant NOW = Instant.parse("2030-01-01T00:00:00Z");

    @Test
    void eachRestoreTakesShardIdsAboveThoseOfAllEarlierOnes() {
        int firstShardId = BackupFile.computeFirstShardId(2, NOW);
        int secondShardId = BackupFile.computeFirstShardId(firstShardId + 2, NOW.plusSeconds(10));

        assertThat(secondShardId).isGreaterThan(firstShardId + 2);
        assertThat(BackupFile.computeFirstShardId(firstShardId + 2, NOW.plusSeconds(20)))
                .isGreaterThan(secondShardId + 2);
        assertThat(BackupFile.computeFirstShardId(2, NOW.plusSeconds(20))).isGreaterThan(secondShardId + 2);
    }

    @Test
    void aWrongClockStillGivesIdsAboveThoseOfTheBackup() {
        assertThat(BackupFile.computeFirstShardId(2, Instant.EPOCH)).isEqualTo(10_002);
        assertThat(BackupFile.computeFirstShardId(2, Instant.parse("2100-01-01T00:00:00Z")))
                .isEqualTo(10_002);
    }
}
