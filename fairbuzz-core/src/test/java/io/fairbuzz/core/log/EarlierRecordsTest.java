package io.fairbuzz.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.LateWinner;
import io.fairbuzz.core.archive.MemoryStore;
import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.host.JudgedRuling;
import io.fairbuzz.core.model.Answer;
import io.fairbuzz.core.model.AnswerEvidence;
import io.fairbuzz.core.model.CloseEvidence;
import io.fairbuzz.core.model.Durations;
import io.fairbuzz.core.model.JudgedAnswer;
import io.fairbuzz.core.model.ProbeEvidence;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.RefusalReason;
import io.fairbuzz.core.model.RoomSettings;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The effects of records that only a primary of an earlier protocol version wrote. Stored logs still hold them. */
class EarlierRecordsTest {
    private static final String ROOM = "r0-0123456789abcdef";
    private static final QuestionSettings.CloseAfter FIRST_BUZZ = new QuestionSettings.CloseAfter(1, 0);

    private final Archive archive = new Archive(new MemoryStore());
    private ShardState state = new ShardState(archive);

    @Test
    void lateAnswerOfVersion2IsListedInTheOutcomeButTakesNoFeedPosition() {
        openQuestion(null);
        bindAnswer(2, "first", 300, 0, null);
        ruleQuestion(2, CloseEvidence.Reason.DEADLINE);

        bindAnswer(2, "second", 250, 6000, RefusalReason.LATE);
        state.saveLiveState();
        state = new ShardState(archive);

        assertThat(loadRuling().outcome().getWinnerId()).isEqualTo("first");
        assertThat(loadRuling().lateWinners()).containsExactly(new LateWinner("second", 250_000));
        assertThat(state.getFeedLength()).as("feed position").isEqualTo(1);
        disqualifyPlayer("first");
        assertThat(state.getFeedLength()).as("feed position").isEqualTo(2);
        assertThat(archive.getLateWinners().listWinners(ROOM, 1)).isEmpty();
    }

    /** Releases 0.4.0 and 0.5.0 apply the same records, and tolerate a reaction time of only 20 ms above the round trip. */
    @ParameterizedTest
    @CsvSource({"4, 20, 2", "4, 21, 1", "4, 34, 1", "5, 20, 2", "5, 21, 1", "6, 34, 2", "6, 35, 1"})
    void lateAnswerHasTheToleranceOfItsRulingsVersion(int version, int excessMillis, int expectedPosition) {
        openQuestion(null);
        bindAnswer(version, "first", 300, 0, null);
        ruleQuestion(version, CloseEvidence.Reason.DEADLINE);

        bindAnswer(version, "second", 250, -excessMillis, RefusalReason.LATE);

        assertThat(state.getFeedLength()).as("feed position").isEqualTo(expectedPosition);
    }

    @Test
    void buzzerRulingOfVersion2HasNoSuccessorPastItsCutoff() {
        openQuestion(FIRST_BUZZ);
        bindAnswer(2, "second", 400, 0, null);
        bindAnswer(2, "first", 110, 590, null);
        ruleQuestion(2, CloseEvidence.Reason.ALL_RESPONDED);

        disqualifyPlayer("first");

        assertThat(loadRuling().outcome().winner()).isNull();
    }

    @ParameterizedTest
    @CsvSource({"0, false", "200, true"})
    void successorPastTheCollectionLimitOfVersion3IsNotVerified(int delayMillis, boolean expectedFlagged) {
        openQuestion(FIRST_BUZZ);
        bindAnswer(3, "first", 110, 0, null);
        bindAnswer(3, "second", 400, delayMillis, null);
        ruleQuestion(3, CloseEvidence.Reason.ALL_RESPONDED);

        disqualifyPlayer("first");

        assertThat(loadRuling().outcome().getWinnerId()).isEqualTo("second");
        assertThat(loadRuling().outcome().getWinnerFlags().contains("unexplained_delay"))
                .isEqualTo(expectedFlagged);
        assertThat(loadRuling().outcome().winnerVerified()).isFalse();
    }

    @Test
    void timeLimitRulingOfVersion3KeepsItsUnverifiedWinnerAndAnErasedSuccessor() {
        openQuestion(FIRST_BUZZ);
        bindAnswer(3, "first", 300, 0, null);
        bindAnswer(3, "second", 500, 0, null);
        ruleQuestion(3, CloseEvidence.Reason.TIME_LIMIT);
        assertThat(loadRuling().outcome().getWinnerId()).isEqualTo("first");
        assertThat(loadRuling().outcome().winnerVerified()).isFalse();

        applyRecord(new LogRecord.UnseatPlayer(ROOM, "second"));
        applyRecord(new LogRecord.StartPlayerErasure(ROOM, "second"));
        applyRecord(new LogRecord.ContinuePlayerErasure(ROOM, "second", false));
        disqualifyPlayer("first");

        assertThat(archive.findResult(loadRuling().header(), "second").judged()).isNotNull();
        assertThat(loadRuling().outcome().getWinnerId()).isEqualTo("second");
    }

    private void openQuestion(QuestionSettings.CloseAfter closeAfter) {
        applyRecord(new LogRecord.CreateRoom(ROOM, new RoomSettings(1_000_000, 3_000_000)));
        applyRecord(new LogRecord.SeatPlayer(ROOM, "first", 1));
        applyRecord(new LogRecord.SeatPlayer(ROOM, "second", 2));
        applyRecord(new LogRecord.OpenQuestion(
                ROOM, 1, new QuestionSettings("1", 5_000_000, 100_000, null, closeAfter, List.of(), "00")));
    }

    private void bindAnswer(int version, String playerId, int reactionMillis, int delayMillis, RefusalReason refusal) {
        long roundTripMicros = (reactionMillis + delayMillis) * 1000L;
        var evidence = new AnswerEvidence(
                roundTripMicros,
                roundTripMicros,
                roundTripMicros,
                0,
                1000,
                0,
                delayMillis,
                false,
                false,
                false,
                ProbeEvidence.NONE,
                version == 2 ? Durations.UNKNOWN : 0,
                false,
                false,
                false);
        applyRecord(new LogRecord.BindAnswer(
                ROOM, 1, playerId, new JudgedAnswer(new Answer(reactionMillis * 1000, null), refusal, evidence)));
    }

    private void ruleQuestion(int version, CloseEvidence.Reason reason) {
        Question question = state.findRoom(ROOM).getOpenQuestion();
        long limitMicros = version == 2 ? Durations.UNKNOWN : question.getCollectionLimitMicros();
        var close = new CloseEvidence(reason, 1, 1, 0, 0, limitMicros, 0).limitToVersion(version);
        String digest = RankingBuilder.computeRanking(ROOM, question, reason, Ranking.FORMAT)
                .getShared()
                .summary()
                .digest();
        applyRecord(new LogRecord.Ruling(
                ROOM, 1, question.getAnswerCount(), question.getCutoffMicros(), digest, close, Ranking.FORMAT));
    }

    private void disqualifyPlayer(String playerId) {
        applyRecord(new LogRecord.Judge(ROOM, 1, playerId, "reason"));
    }

    private void applyRecord(LogRecord record) {
        state.applyRecord(LogRecord.read(new BinaryReader(record.encode())));
    }

    private JudgedRuling loadRuling() {
        return JudgedRuling.load(archive, archive.findRuling(ROOM, 1));
    }
}
