package io.fairbuzz.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.model.CloseEvidence.Reason;
import io.fairbuzz.core.model.RulingSummary;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Every client of the shard is lost. A party of up to 7 gets a ranking at the time limit, and a mass loss gets none. */
class LastClientsTest {
    enum Loss {
        SILENCE,
        RESET,
        GOING_AWAY;

        void loseConnection(TestConnection connection) {
            switch (this) {
                case SILENCE -> connection.silent = true;
                case RESET -> connection.session.onClosed(false);
                case GOING_AWAY -> connection.session.onGoingAway();
            }
        }
    }

    final ShardFixture shard = new ShardFixture();
    final TestConnection fastest = shard.joinPlayer(shard.gatewayA, "fastest");
    final TestConnection slower = shard.joinPlayer(shard.gatewayB, "slower");
    final List<TestConnection> connections = new ArrayList<>(List.of(fastest, slower));

    @ParameterizedTest
    @CsvSource({"SILENCE, 2", "SILENCE, 7", "RESET, 2", "RESET, 7", "GOING_AWAY, 2", "GOING_AWAY, 7"})
    void partyThatIsLostTogetherLeavesAnUnverifiedWinner(Loss loss, int playerCount) {
        openQuestionAndAnswer(playerCount);
        connections.forEach(loss::loseConnection);
        shard.advanceMillis(63_000);
        assertThat(shard.getJudgedRuling(1)).isNull();
        shard.advanceMillis(1000);

        assertUnconfirmedWin();
    }

    @ParameterizedTest
    @CsvSource({"500", "1500", "2500", "4000"})
    void awaitedPlayerWhoIsLostLastLeavesAnUnverifiedWinner(int gapMillis) {
        openQuestionAndAnswer(2, 10_000);
        slower.silent = true;
        shard.advanceMillis(gapMillis);
        fastest.silent = true;
        shard.advanceMillis(74_000);

        assertUnconfirmedWin();
    }

    @Test
    void fasterAnswerAfterAStallOfSeventySecondsIsALateWinner() {
        openQuestionAndAnswer(2);
        connections.forEach(Loss.SILENCE::loseConnection);
        shard.advanceMillis(70_000);
        shard.joinPlayer(shard.gatewayA, "fastest").sendAnswer(fastest.prompt, 250);
        shard.advanceMillis(2000);

        assertUnconfirmedWin();
        assertThat(shard.getJudgedRuling(1).lateWinners())
                .extracting("playerId")
                .containsExactly("fastest");
    }

    @ParameterizedTest
    @EnumSource
    void massLossOfTheShardLeavesNoWinner(Loss loss) {
        openQuestionAndAnswer(8);
        connections.forEach(loss::loseConnection);
        shard.advanceMillis(64_000);

        assertThat(getSummary().closeReason()).isEqualTo(Reason.TIME_LIMIT);
        assertThat(getSummary().winner()).isNull();
    }

    /** Spectators stand for the players of other shards. */
    @ParameterizedTest
    @EnumSource
    void massLossOfANodeLeavesNoWinner(Loss loss) {
        connections.addAll(shard.joinSpectators(shard.gatewayB, 8));
        openQuestionAndAnswer(2);
        connections.forEach(loss::loseConnection);
        shard.advanceMillis(64_000);

        assertThat(getSummary().closeReason()).isEqualTo(Reason.TIME_LIMIT);
        assertThat(getSummary().winner()).isNull();
    }

    private void openQuestionAndAnswer(int playerCount) {
        openQuestionAndAnswer(playerCount, 600);
    }

    private void openQuestionAndAnswer(int playerCount, int windowMillis) {
        IntStream.range(2, playerCount)
                .forEach(index -> connections.add(
                        shard.joinPlayer(index % 2 == 0 ? shard.gatewayA : shard.gatewayB, "p" + index)));
        shard.advanceMillis(5000);
        shard.openQuestion(1, windowMillis);
        shard.advanceMillis(400);
        slower.sendAnswer(400);
        shard.advanceMillis(100);
    }

    private void assertUnconfirmedWin() {
        assertThat(getSummary().closeReason()).isEqualTo(Reason.UNCONFIRMED);
        assertThat(getSummary().winner()).isEqualTo("slower");
        assertThat(getSummary().winnerVerified()).isFalse();
    }

    private RulingSummary getSummary() {
        return shard.getJudgedRuling(1).header().summary();
    }
}
