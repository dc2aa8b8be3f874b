package io.fairbuzz.core.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.MemoryStore;
import io.fairbuzz.core.archive.WriteOutcomeStore;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class WriteOutcomeStoreTest {
    @Test
    void keepsTheFirstOutcomeOfEachOfTheLatestWrites() {
        Archive archive = new Archive(new MemoryStore());
        WriteOutcomeStore outcomes = archive.getWriteOutcomes();
        for (int index = 0; index <= WriteOutcomeStore.MAX_OUTCOME_COUNT; index++) {
            outcomes.addOutcome(HexFormat.of().toHexDigits(index), WriteOutcomeStore.APPLIED);
        }

        assertThat(outcomes.findOutcome("00000000")).isNull();
        assertThat(outcomes.addOutcome("00000001", "QUESTION_OPEN")).isFalse();
        assertThat(outcomes.findOutcome("00000001")).isEqualTo(WriteOutcomeStore.APPLIED);
        assertThat(archive.exportValues(new byte[0])).isEmpty();
    }
}
