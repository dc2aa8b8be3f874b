package io.fairbuzz.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.archive.ChangeJournal;
import org.junit.jupiter.api.Test;

class ArchiveLagTest {
    private static final long SECOND = 1_000_000;

    private final ArchiveLag lag = new ArchiveLag();

    @Test
    void countsFromTheOldestEventThatIsNotArchived() {
        lag.observeFeed(3, 3, 0);
        assertThat(lag.getLagMicros(9 * SECOND)).isZero();

        lag.observeFeed(4, 3, 10 * SECOND);
        lag.observeFeed(5, 3, 12 * SECOND);
        assertThat(lag.getLagMicros(13 * SECOND)).isEqualTo(3 * SECOND);

        lag.observeFeed(5, 4, 13 * SECOND);
        assertThat(lag.getLagMicros(13 * SECOND)).isEqualTo(SECOND);

        lag.observeFeed(5, 5, 14 * SECOND);
        assertThat(lag.getLagMicros(20 * SECOND)).isZero();
    }

    @Test
    void keepsTheOldestEventOfALongAbsence() {
        for (int position = 1; position <= 5000; position++) {
            lag.observeFeed(position, 0, position * SECOND);
        }
        assertThat(lag.getLagMicros(5001 * SECOND)).isEqualTo(5000 * SECOND);
    }

    @Test
    void isZeroWithoutAContinuousBackup() {
        lag.observeFeed(4, 3, 0);
        lag.observeFeed(5, ChangeJournal.NOT_ARCHIVED, SECOND);
        assertThat(lag.getLagMicros(9 * SECOND)).isZero();
    }
}
