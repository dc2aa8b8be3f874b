package io.fairbuzz.core.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.MemoryStore;
import io.fairbuzz.core.log.LogRecord;
import io.fairbuzz.core.log.ShardState;
import io.fairbuzz.core.model.ResetEpochs;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RecoveryPlanTest {
    private static final List<String> MEMBERS = List.of("a", "b", "c");

    private final Random random = new Random(1);

    @Test
    void twoRecoveriesFromOneLogUseDistantFeedPositions() {
        long firstPosition = computeResumePosition();
        long secondPosition = computeResumePosition();

        assertThat(Math.min(firstPosition, secondPosition)).isGreaterThan(1L << 32);
        assertThat(Math.abs(firstPosition - secondPosition)).isGreaterThan(1_000_000);
    }

    /** Expected to fail: nothing else distinguishes the two recoveries. */
    @Test
    void twoRecoveriesWithEqualRandomStepsUseDifferentFeedPositions() {
        long firstPosition = computeResumePosition();
        random.setSeed(1);
        long secondPosition = computeResumePosition();

        assertThatThrownBy(
                        () -> assertThat(secondPosition).isNotEqualTo(firstPosition),
                        "the known issue is fixed; call the assertion directly")
                .isInstanceOf(AssertionError.class);
    }

    private long computeResumePosition() {
        ReplicaReport report = new ReplicaReport(
                "c", 1, new LogPosition(1, 5), MEMBERS, List.of(), List.of(), List.of(), null, Stage.RECOVERED);
        HistoryReset reset = RecoveryPlan.createPlan(List.of(report), List.of("a", "b"), Set.of("c"), MEMBERS, random)
                .reset();
        Archive archive = new Archive(new MemoryStore());
        new ShardState(archive).applyRecord(new LogRecord.MarkHistoryLoss(ResetEpochs.getEpoch(reset.term()), true));
        return archive.getRestore().listGaps().getFirst().resumePosition();
    }
}
