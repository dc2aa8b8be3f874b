package io.fairbuzz.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.archive.FeedItem;
import io.fairbuzz.core.archive.LateWinner;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.host.ListedEvent;
import io.fairbuzz.core.model.QuestionSettings;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Question 1 is ruled with reactions of 300 and 500 ms, and without the silent player "late". */
class LateWinnerTest {
    final ShardFixture shard = new ShardFixture();
    final TestConnection first = shard.joinPlayer(shard.gatewayA, "first");
    final TestConnection second = shard.joinPlayer(shard.gatewayA, "second");
    final TestConnection late = shard.joinPlayer(shard.gatewayA, "late");

    LateWinnerTest() {
        late.answersControlPings = false;
        shard.openQuestion(1, new QuestionSettings("1", 600_000, 100_000, List.of("a"), null, List.of(), "00"));
        shard.advanceMillis(500);
        sendAnswer(first, 300, "a");
        sendAnswer(second, 500, "a");
        shard.advanceMillis(6000);
    }

    @ParameterizedTest
    @CsvSource({"250, a, 1", "250, b, 0", "99, a, 0", "301, a, 0"})
    void onlyAValidFasterAnswerIsReportedAndOnlyOnce(int reactionMillis, String choice, int expectedCount) {
        shard.restartFromSnapshot();
        sendAnswer(late, reactionMillis, choice);
        shard.advanceMillis(2000);
        sendAnswer(late, reactionMillis, choice);

        assertThat(listReported())
                .hasSize(expectedCount)
                .isEqualTo(shard.getJudgedRuling(1).lateWinners());
        assertThat(shard.lateWinnerCount).isEqualTo(expectedCount);
        assertThat(shard.getJudgedRuling(1).outcome().getWinnerId()).isEqualTo("first");
    }

    @Test
    void disqualificationReportsALateAnswerThatBeatsTheSuccessor() {
        sendAnswer(late, 400, "a");
        shard.judgeQuestion("first");
        shard.judgeQuestion("second");

        assertThat(listEvents())
                .extracting(event -> event.item().type())
                .containsExactly(
                        FeedItem.Type.RULING,
                        FeedItem.Type.JUDGEMENT,
                        FeedItem.Type.LATE_WINNER,
                        FeedItem.Type.JUDGEMENT);
        assertThat(listReported()).containsExactly(new LateWinner("late", 400_000));
        assertThat(shard.lateWinnerCount).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void judgementResolvesItButTheFeedKeepsIt(boolean voids) {
        sendAnswer(late, 250, "a");
        shard.judgeQuestion(voids ? null : "late");

        assertThat(shard.getJudgedRuling(1).lateWinners()).isEmpty();
        assertThat(listReported()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void erasureRemovesThePlayerButNotTheDoubt(boolean disqualified) {
        sendAnswer(late, 250, "a");
        if (disqualified) {
            shard.judgeQuestion("late");
        }
        shard.submitRequest(new HostRequest.ErasePlayer(ShardFixture.ROOM, "late"));
        shard.advanceMillis(200);

        assertThat(shard.getJudgedRuling(1).lateWinners())
                .isEqualTo(disqualified ? List.of() : List.of(new LateWinner("", 250_000)));
        assertThat(listReported()).isEmpty();
    }

    @Test
    void disqualificationReportsAnErasedLateAnswerThatBeatsTheSuccessor() {
        sendAnswer(late, 400, "a");
        shard.submitRequest(new HostRequest.ErasePlayer(ShardFixture.ROOM, "late"));
        shard.advanceMillis(200);
        assertThat(shard.getJudgedRuling(1).lateWinners()).isEmpty();

        shard.judgeQuestion("first");

        assertThat(shard.getJudgedRuling(1).outcome().getWinnerId()).isEqualTo("second");
        assertThat(shard.getJudgedRuling(1).lateWinners()).containsExactly(new LateWinner("", 400_000));

        shard.judgeQuestion(null);
        assertThat(shard.getJudgedRuling(1).lateWinners()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"550, a, false", "400, wrong, false", "400, a, true"})
    void erasedLateAnswerThatCannotBeatTheSuccessorIsNotReported(
            int reactionMillis, String choice, boolean disqualified) {
        sendAnswer(late, reactionMillis, choice);
        if (disqualified) {
            shard.judgeQuestion("late");
        }
        shard.submitRequest(new HostRequest.ErasePlayer(ShardFixture.ROOM, "late"));
        shard.advanceMillis(200);

        shard.judgeQuestion("first");

        assertThat(shard.getJudgedRuling(1).outcome().getWinnerId()).isEqualTo("second");
        assertThat(shard.getJudgedRuling(1).lateWinners()).isEmpty();
    }

    @Test
    void deletionErasesIt() {
        sendAnswer(late, 250, "a");
        shard.submitRequest(new HostRequest.DeleteRoom(ShardFixture.ROOM));
        shard.advanceMillis(500);

        assertThat(listEvents()).hasSize(4);
        assertThat(listReported()).isEmpty();
    }

    private void sendAnswer(TestConnection connection, long reactionMillis, String choice) {
        connection.session.onAnswer(1, connection.prompt.stamp(), reactionMillis * 1000, choice, shard.now, shard.now);
        shard.advanceMillis(150);
    }

    private List<ListedEvent> listEvents() {
        return ((HostReply.FeedPage) shard.runQuery(new HostRequest.GetFeed(0, 100, 0, false))).events();
    }

    private List<LateWinner> listReported() {
        return listEvents().stream()
                .map(ListedEvent::lateWinner)
                .filter(Objects::nonNull)
                .toList();
    }
}
