package io.fairbuzz.core.primary.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.log.LogEntry;
import io.fairbuzz.core.log.LogRecord;
import io.fairbuzz.core.log.Ranking;
import io.fairbuzz.core.model.CloseEvidence;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecordVersionTest extends StubReplicaEnvironment {
    private final List<LogRecord> appendedRecords = new ArrayList<>();
    private int clusterVersion;

    @Test
    void recordIsWrittenOnlyOnceEveryMemberReadsIt() {
        CommitPipeline pipeline = new CommitPipeline(this, 1, () -> 0);
        LogRecord record = new LogRecord.RemovePlayer("room", "player");

        clusterVersion = record.getProtocolVersion() - 1;
        assertThatThrownBy(() -> pipeline.proposeRecord(record))
                .hasMessageContaining("RemovePlayer needs protocolVersion=4");
        clusterVersion++;
        pipeline.proposeRecord(record);
        pipeline.expediteCommit();
        pipeline.flush(0);

        assertThat(appendedRecords).containsExactly(record);
    }

    @ParameterizedTest
    @CsvSource({"-1, 12", "0, 212"})
    void newFieldOfAKnownRecordFollowsATagThatThePreviousReleaseRefuses(int missingCount, int expectedTag) {
        var close = new CloseEvidence(CloseEvidence.Reason.DEADLINE, 1, 1, 0, 0, 1, missingCount);
        LogRecord ruling = new LogRecord.Ruling("room", 1, 0, 1, "00", close, Ranking.FORMAT);
        BinaryWriter entry = LogEntry.startEntry(1);
        int tagOffset = entry.toByteArray().length;

        LogEntry.appendRecord(entry, ruling);

        assertThat(Byte.toUnsignedInt(entry.toByteArray()[tagOffset])).isEqualTo(expectedTag);
        assertThat(LogEntry.decode(entry.toByteArray()).records()).containsExactly(ruling);
    }

    @Test
    void recordTypeThatIsAddedAfterTheBaseVersionStatesItsOwn() {
        assertThat(LogRecord.class.getPermittedSubclasses())
                .filteredOn(type -> Stream.of(type.getDeclaredMethods())
                        .noneMatch(method -> method.getName().equals("getProtocolVersion")))
                .as("the record types that are unchanged since release 0.4.0")
                .hasSize(29);
    }

    @Override
    public int getProtocolVersion() {
        return clusterVersion;
    }

    @Override
    public void appendEntry(long term, byte[] entry) {
        appendedRecords.addAll(LogEntry.decode(entry).records());
    }
}
