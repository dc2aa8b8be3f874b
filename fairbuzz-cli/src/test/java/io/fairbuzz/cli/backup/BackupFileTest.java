package io.fairbuzz.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.List;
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

    /** Expected to fail: only the clock orders two restores of one file. */
    @Test
    void restoreWithAClockThatWasSetBackTakesHigherIds() {
        int firstShardId = BackupFile.computeFirstShardId(2, NOW);
        int secondShardId = BackupFile.computeFirstShardId(2, NOW.minusSeconds(1));

        assertThatThrownBy(
                        () -> assertThat(secondShardId).isGreaterThan(firstShardId),
                        "the known issue is fixed; call the assertion directly")
                .isInstanceOf(AssertionError.class);
    }

    @Test
    void impossibleClockIsRefused() {
        for (Instant now : List.of(Instant.EPOCH, Instant.parse("2100-01-01T00:00:00Z"))) {
            assertThatThrownBy(() -> BackupFile.computeFirstShardId(2, now)).hasMessageContaining("now=" + now);
        }
    }

    @Test
    void restoresOfABackupThatIsAheadOfTheClockTakeDifferentIds() {
        int maxShardId = BackupFile.computeFirstShardId(2, NOW.plusSeconds(86_400));
        int firstShardId = BackupFile.computeFirstShardId(maxShardId, NOW);

        assertThat(firstShardId).isGreaterThanOrEqualTo(maxShardId + 10_000);
        assertThat(BackupFile.computeFirstShardId(maxShardId, NOW.plusSeconds(10)))
                .isGreaterThan(firstShardId + 2);
    }
}
