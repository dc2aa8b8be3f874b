package io.fairbuzz.core.primary.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.log.LogRecord;
import io.fairbuzz.core.timing.Timeouts;
import org.junit.jupiter.api.Test;

class CommitPacingTest extends StubReplicaEnvironment {
    private static final LogRecord RECORD = new LogRecord.RemovePlayer("room", "player");

    @Test
    void openingDoesNotWaitForThePacedIntervalOfABusyShard() {
        CommitPipeline pipeline = new CommitPipeline(this, 1, () -> 4_000);
        for (int index = 0; index < 4; index++) {
            pipeline.proposeRecord(RECORD);
            pipeline.requestPacedCommit();
            assertThat(pipeline.flush(0)).isEqualTo(Timeouts.NEVER);
            pipeline.onRecordApplied(true);
        }

        pipeline.proposeRecord(RECORD);
        pipeline.requestPacedCommit();
        assertThat(pipeline.flush(0)).isEqualTo(30_000);

        pipeline.requestOpeningCommit();
        assertThat(pipeline.flush(0)).isEqualTo(4_000);
    }

    @Test
    void openingIntervalGrowsWithTheSeatsUpToALimit() {
        CommitPipeline pipeline = new CommitPipeline(this, 1, () -> 50_000);
        pipeline.proposeRecord(RECORD);
        pipeline.requestOpeningCommit();
        assertThat(pipeline.flush(0)).isEqualTo(Timeouts.NEVER);

        pipeline.proposeRecord(RECORD);
        pipeline.requestOpeningCommit();

        assertThat(pipeline.flush(0)).isEqualTo(12_000);
    }

    @Override
    public int getProtocolVersion() {
        return RECORD.getProtocolVersion();
    }

    @Override
    public void appendEntry(long term, byte[] entry) {}
}
