package io.fairbuzz.core.scenario;

import static io.fairbuzz.core.scenario.ShardFixture.ROOM;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.archive.LateWinner;
import io.fairbuzz.core.codec.NodeProtocol;
import io.fairbuzz.core.host.AwaitedPlayers;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.model.CloseEvidence;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The host lists the awaited players, and ends the wait for them. */
class ClosedByHostTest {
    private static final HostReply DONE = new HostReply.Created(false);

    private final ShardFixture shard = new ShardFixture();
    private final TestConnection first = shard.joinPlayer(shard.gatewayA, "first");
    private final TestConnection second = shard.joinPlayer(shard.gatewayB, "second");
    private final TestConnection undecided = shard.joinPlayer(shard.gatewayA, "undecided");

    @BeforeEach
    void answerQuestion() {
        shard.joinSpectators(shard.gatewayA, 1);
        shard.openQuestion(1, 10_000);
        shard.runAfter(300, () -> first.sendAnswer(300));
        shard.runAfter(600, () -> second.sendAnswer(600));
        shard.advanceMillis(1000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void closeRanksTheAcceptedAnswersAndVerifiesNoWinner(boolean failsOver) {
        if (failsOver) {
            shard.restartFromSnapshot();
        }

        assertThat(sendRequest(new HostRequest.CloseQuestion(ROOM, 1))).isEqualTo(DONE);

        shard.advanceMillis(2000);
        assertThat(undecided.ruling.summary().closeReason()).isEqualTo(CloseEvidence.Reason.CLOSED_BY_HOST);
        assertThat(undecided.ruling.summary().winner()).isEqualTo("first");
        assertThat(undecided.ruling.summary().rankedCount()).isEqualTo(2);
        assertThat(undecided.ruling.summary().winnerVerified()).isFalse();
        shard.restartFromSnapshot();
        assertThat(shard.getJudgedRuling(1).header().evidence().missingCount()).isEqualTo(1);
        assertThat(((HostReply.RulingPage) shard.runQuery(new HostRequest.GetRuling(ROOM, 1, 0, 10, 0))).missingCount())
                .isEqualTo(1);
        shard.judgeQuestion("first");
        shard.advanceMillis(100);
        assertThat(shard.getJudgedRuling(1).outcome().getWinnerId()).isEqualTo("second");
        assertThat(shard.getJudgedRuling(1).outcome().winnerVerified()).isFalse();
    }

    @Test
    void closeOfARuledQuestionChangesNeitherItNorTheNextOne() {
        undecided.sendAnswer(1000);
        shard.advanceMillis(100);
        shard.openQuestion(2, 10_000);

        assertThat(sendRequest(new HostRequest.CloseQuestion(ROOM, 1))).isEqualTo(DONE);

        assertThat(shard.getJudgedRuling(1).outcome().winnerVerified()).isTrue();
        assertThat(shard.getJudgedRuling(1).header().evidence().missingCount()).isZero();
        assertThat(shard.getJudgedRuling(2)).isNull();
    }

    @Test
    void fasterAnswerAfterTheCloseIsRefusedAndReported() {
        sendRequest(new HostRequest.CloseQuestion(ROOM, 1));

        undecided.sendAnswer(200);
        shard.advanceMillis(200);

        assertThat(undecided.frames).contains("refusal LATE");
        assertThat(shard.getJudgedRuling(1).lateWinners()).containsExactly(new LateWinner("undecided", 200_000));
    }

    @Test
    void onlyUndecidedPlayersAreListedAndOnlyUntilTheRuling() {
        assertThat(listAwaitedPlayers().players())
                .map(AwaitedPlayers.Entry::playerId)
                .containsExactly("undecided");

        sendRequest(new HostRequest.CloseQuestion(ROOM, 1));

        assertThat(listAwaitedPlayers()).isEqualTo(AwaitedPlayers.NONE);
    }

    @Test
    void unknownQuestionOrRoomIsRefused() {
        assertThat(sendRequest(new HostRequest.CloseQuestion(ROOM, 2)))
                .isEqualTo(new HostReply.Failure(HostReply.Reason.QUESTION_NOT_FOUND));
        assertThat(sendRequest(new HostRequest.ListAwaitedPlayers("r0-unknown", 1)))
                .isEqualTo(new HostReply.Failure(HostReply.Reason.ROOM_NOT_FOUND));
    }

    @Test
    void delayedCloseDoesNotEndAQuestionThatWasOpenedAfterItsToken() {
        var issued = (HostReply.FencingTokenIssued) sendRequest(new HostRequest.GetFencingToken());
        sendRequest(new HostRequest.CloseQuestion(ROOM, 1));
        shard.openQuestion(2, 10_000);

        assertThat(sendRequest(new HostRequest.Fenced(issued.token(), new HostRequest.CloseQuestion(ROOM, 2), "key")))
                .isEqualTo(new HostReply.FencingTokenStale());
        assertThat(shard.getJudgedRuling(2)).isNull();
    }

    @Test
    void nothingOfProtocolVersion5IsLoggedDuringTheUpgrade() {
        shard.protocolVersion = NodeProtocol.VERSION_4;

        assertThat(sendRequest(new HostRequest.CloseQuestion(ROOM, 1)))
                .isEqualTo(new HostReply.Failure(HostReply.Reason.UNAVAILABLE));
        undecided.sendAnswer(1000);
        shard.advanceMillis(100);

        assertThat(shard.getJudgedRuling(1).header().evidence().hasMissingCount())
                .isFalse();
    }

    private AwaitedPlayers listAwaitedPlayers() {
        return ((HostReply.Awaited) sendRequest(new HostRequest.ListAwaitedPlayers(ROOM, 1))).players();
    }

    private HostReply sendRequest(HostRequest request) {
        var reply = shard.submitRequest(request);
        shard.advanceMillis(100);
        return reply.getNow(null);
    }
}
