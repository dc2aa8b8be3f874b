package io.fairbuzz.core.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.FeedGap;
import io.fairbuzz.core.archive.MemoryStore;
import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.log.LogRecord;
import io.fairbuzz.core.log.ShardState;
import io.fairbuzz.core.model.HistoryOffsets;
import io.fairbuzz.core.model.ResetEpochs;
import io.fairbuzz.core.model.RoomSettings;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecoveryPlanTest {
    private static final List<String> MEMBERS = List.of("a", "b", "c");

    private final Random random = new Random(1);
    private final Random offsetRandom = new Random(2);

    @Test
    void twoRecoveriesFromOneLogUseDistantFeedPositions() {
        long firstPosition = computeResumePosition();
        long secondPosition = computeResumePosition();

        assertThat(Math.min(firstPosition, secondPosition)).isGreaterThan(1L << 32);
        assertThat(Math.abs(firstPosition - secondPosition)).isGreaterThan(1_000_000);
    }

    @Test
    void twoRecoveriesWithEqualRandomStepsUseDifferentFeedPositions() {
        long firstPosition = computeResumePosition();
        random.setSeed(1);

        assertThat(Math.abs(computeResumePosition() - firstPosition)).isGreaterThan(1_000_000);
    }

    @Test
    void eventOfANewRoomLacksNoJudgementsAlthoughItsPositionIsThatOfARestore() {
        ShardState state = recoverShard();
        state.applyRecord(new LogRecord.CreateRoom("new", new RoomSettings(1, 2)));
        state.applyRecord(new LogRecord.CloseRoom("new", true));

        long position = state.getFeedLength();
        assertThat(position).isGreaterThan(FeedGap.MIN_RESUME_POSITION);
        assertThat(state.getArchive().readFeedItem(position).mayLackJudgements(position))
                .isFalse();
    }

    @ParameterizedTest
    @CsvSource({"3, 7", "4, 5"})
    void entriesOfAQuorumAreKeptOnlyIfItHasNotLeftTheirTerm(long secondTerm, long expectedCommitIndex) {
        RecoveryPlan plan = planRecovery(
                createReport("b", 3, new LogPosition(3, 9), new LogPosition(3, 5)),
                createReport("c", secondTerm, new LogPosition(3, 7), new LogPosition(3, 4)));

        assertThat(plan.reset().commitIndex()).isEqualTo(expectedCommitIndex);
    }

    @ParameterizedTest
    @CsvSource({"6, false", "7, true"})
    void commitOfAnotherSurvivorCountsOnlyIfTheBestLogHoldsItsEntry(
            long firstIndexOfLastTerm, boolean expectedFeasible) {
        RecoveryPlan plan = planRecovery(
                createReport(
                        "b", 3, new LogPosition(3, 7), new LogPosition(2, 5), new LogPosition(3, firstIndexOfLastTerm)),
                createReport("c", 4, new LogPosition(2, 6), new LogPosition(2, 6)));

        assertThat(plan.feasible()).isEqualTo(expectedFeasible);
    }

    @Test
    void survivingMajorityWithoutProofsIsResetOnlyOnRequest() {
        List<ReplicaReport> reports = List.of(
                createReport("b", 3, new LogPosition(3, 9), new LogPosition(3, 5)),
                createReport("c", 3, new LogPosition(3, 4), new LogPosition(3, 4)));

        RecoveryPlan plan = RecoveryPlan.createPlan(reports, List.of("a"), Set.of("b", "c"), MEMBERS, false, random);

        assertThat(plan.feasible()).isFalse();
        assertThat(plan.description()).contains("[b, c]", "confirm-disk", "--disks-may-be-old");
    }

    /** Node "d" has logged its own removal as the leader. The others still need its vote or that of the lost node. */
    @Test
    void removedReplicaWithTheBestLogBecomesAMemberAgain() {
        List<String> oldMembers = List.of("a", "b", "d");
        List<ReplicaReport> reports = List.of(
                new ReplicaReport(
                        "b",
                        2,
                        new LogPosition(2, 8),
                        MEMBERS,
                        oldMembers,
                        List.of(),
                        List.of(),
                        null,
                        Stage.RECOVERED),
                new ReplicaReport(
                        "c",
                        2,
                        new LogPosition(2, 8),
                        MEMBERS,
                        oldMembers,
                        List.of(),
                        List.of(),
                        null,
                        Stage.RECOVERED),
                new ReplicaReport(
                        "d",
                        2,
                        new LogPosition(2, 9),
                        MEMBERS,
                        List.of(),
                        List.of(),
                        List.of(),
                        null,
                        Stage.RECOVERED));

        RecoveryPlan plan =
                RecoveryPlan.createPlan(reports, List.of("a"), Set.of("b", "c", "d"), oldMembers, false, random);

        assertThat(plan.newMembers()).containsExactly("b", "c", "d");
        assertThat(plan.reset()).isNull();
    }

    @Test
    void repeatedResetsAdvanceTheEpochAndKeepTheMapVersionExactInADouble() {
        long term = 1;
        for (int resetCount = 0; resetCount < 30; resetCount++) {
            long nextTerm = ResetEpochs.createResetTerm(term, random);
            assertThat(ResetEpochs.getEpoch(nextTerm)).isGreaterThan(ResetEpochs.getEpoch(term));
            term = nextTerm;
        }
        assertThat(term).isLessThan(1L << 53);
    }

    private RecoveryPlan planRecovery(ReplicaReport... reports) {
        return RecoveryPlan.createPlan(List.of(reports), List.of("a"), Set.of("b", "c"), MEMBERS, true, random);
    }

    private static ReplicaReport createReport(
            String nodeId, long term, LogPosition position, LogPosition... termStarts) {
        return new ReplicaReport(
                nodeId,
                term,
                position,
                MEMBERS,
                List.of(),
                List.of(),
                MEMBERS,
                null,
                Stage.COLLECTING,
                false,
                List.of(),
                Incarnations.NONE,
                termStarts[0].index(),
                List.of(termStarts),
                false,
                Map.of());
    }

    private long computeResumePosition() {
        return recoverShard().getArchive().getRestore().listGaps().getFirst().resumePosition();
    }

    private ShardState recoverShard() {
        ReplicaReport report = new ReplicaReport(
                "c", 1, new LogPosition(1, 5), MEMBERS, List.of(), List.of(), List.of(), null, Stage.RECOVERED);
        HistoryReset reset = RecoveryPlan.createPlan(
                        List.of(report), List.of("a", "b"), Set.of("c"), MEMBERS, false, random)
                .reset();
        ShardState state = new ShardState(new Archive(new MemoryStore()));
        LogRecord mark = new LogRecord.MarkHistoryLoss(
                ResetEpochs.getEpoch(reset.term()), true, HistoryOffsets.generateFeedOffset(offsetRandom));
        state.applyRecord(LogRecord.read(new BinaryReader(mark.encode())));
        return state;
    }
}
