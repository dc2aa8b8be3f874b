package io.fairbuzz.core.scenario;

import static io.fairbuzz.core.scenario.KnownTimingIssuesTest.expectFailure;
import static io.fairbuzz.core.scenario.ShardFixture.ROOM;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.archive.LateWinner;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each {@code expectFailure} states the right behavior, and is expected to fail. */
class KnownModerationIssuesTest {
    final ShardFixture shard = new ShardFixture();

    /** A spectator has no roster entry whose absence could show the removal to a later primary. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void removalClosesASpectator(boolean failsOver) {
        TestConnection spectator = shard.joinSpectators(shard.gatewayA, 1).getFirst();
        submitRequests(failsOver, new HostRequest.RemovePlayer(ROOM, "spectator0"));

        assertClosed(spectator, failsOver);
    }

    /** The roster keeps no trace of a lifted ban for a later primary. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void liftedBanClosesAPlayer(boolean failsOver) {
        TestConnection player = shard.joinPlayer(shard.gatewayA, "player");
        submitRequests(
                failsOver,
                new HostRequest.SetBan(ROOM, "player", "reason"),
                new HostRequest.SetBan(ROOM, "player", null));

        assertClosed(player, failsOver);
    }

    /** The erasure removes the only link between the player ID and the late answer. */
    @Test
    void disqualificationResolvesAnErasedLateWinner() {
        TestConnection winner = shard.joinPlayer(shard.gatewayA, "winner");
        TestConnection late = shard.joinPlayer(shard.gatewayA, "late");
        late.answersControlPings = false;
        shard.openQuestion(1, 600);
        shard.advanceMillis(500);
        winner.sendAnswer(300);
        shard.advanceMillis(6000);
        late.sendAnswer(250);
        shard.advanceMillis(150);
        shard.submitRequest(new HostRequest.ErasePlayer(ROOM, "late"));
        shard.advanceMillis(200);
        assertThat(shard.getJudgedRuling(1).lateWinners()).containsExactly(new LateWinner("", 250_000));

        var reply = shard.submitRequest(new HostRequest.Judge(ROOM, 1, "late", "reason"));
        shard.advanceMillis(200);

        assertThat(reply).isCompleted();
        expectFailure(
                () -> assertThat(reply.join()).isNotEqualTo(new HostReply.Failure(HostReply.Reason.PLAYER_NOT_FOUND)));
        expectFailure(() -> assertThat(shard.getJudgedRuling(1).lateWinners()).isEmpty());
    }

    private void submitRequests(boolean failsOver, HostRequest... requests) {
        shard.advanceMillis(200);
        shard.gatewayA.paused = true;
        shard.advanceMillis(3_000);
        for (HostRequest request : requests) {
            shard.submitRequest(request);
            shard.advanceMillis(50);
        }
        if (failsOver) {
            shard.failOver();
        }
        shard.gatewayA.paused = false;
        shard.advanceMillis(1_300);
    }

    private static void assertClosed(TestConnection connection, boolean expectsFailure) {
        Runnable assertion = () -> assertThat(connection.frames).containsAnyOf("close REMOVED", "close BANNED");
        if (expectsFailure) {
            expectFailure(assertion::run);
        } else {
            assertion.run();
        }
    }
}
