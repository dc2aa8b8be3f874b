package io.fairbuzz.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.model.CloseEvidence;
import org.junit.jupiter.api.Test;

class SessionTest {
    final ShardFixture shard = new ShardFixture();
    final TestConnection original = shard.joinPlayer(shard.gatewayA, "player");

    @Test
    void newestSessionWinsAndIsToldTheElapsedTime() {
        shard.openQuestion(1, 5000);
        shard.advanceMillis(1000);
        var reloaded = shard.joinPlayer(shard.gatewayB, "player", "session-2");
        assertThat(reloaded.elapsedMicros).isEqualTo(1_000_000);
        assertThat(original.frames).endsWith("close SESSION_REPLACED");
        var stale = shard.joinPlayer(shard.gatewayB, "player");
        assertThat(stale.frames).containsExactly("close SESSION_REPLACED");
    }

    @Test
    void joinOnAConnectionOlderThanTheSeatedSessionMustBeRepeated() {
        var delayed = new TestConnection(shard);
        shard.advanceMillis(100);
        var reloaded = shard.joinPlayer(shard.gatewayB, "player", "reloaded");
        delayed.session = shard.gatewayA.core.joinPlayer(delayed, ShardFixture.ROOM, "player", "delayed");
        shard.advanceMillis(5);
        assertThat(delayed.frames).containsExactly("close STALE_JOIN");
        assertThat(reloaded.frames).containsExactly("welcome");

        assertThat(shard.joinPlayer(shard.gatewayA, "player", "delayed").frames).containsExactly("welcome");
        assertThat(reloaded.frames).endsWith("close SESSION_REPLACED");
    }

    @Test
    void joinThatIsDelayedBetweenNodesDoesNotEvictALaterSession() {
        shard.gatewayA.outboundDelayMillis = 500;
        var delayed = shard.joinPlayer(shard.gatewayA, "player", "delayed");
        shard.advanceMillis(100);
        var reloaded = shard.joinPlayer(shard.gatewayB, "player", "reloaded");
        shard.advanceMillis(450);
        assertThat(delayed.frames).containsExactly("close STALE_JOIN");
        assertThat(reloaded.frames).containsExactly("welcome");
    }

    @Test
    void joinThatReachesANewPrimaryFirstDoesNotEvictALaterSession() {
        shard.gatewayA.partitioned = true;
        var delayed = shard.joinPlayer(shard.gatewayA, "player", "delayed");
        var reloaded = shard.joinPlayer(shard.gatewayB, "player", "reloaded");
        shard.gatewayA.partitioned = false;
        shard.gatewayB.paused = true;
        shard.failOver();
        shard.advanceMillis(200);
        shard.gatewayB.paused = false;
        shard.advanceMillis(200);
        assertThat(delayed.frames).containsExactly("close STALE_JOIN");
        assertThat(reloaded.frames).containsExactly("welcome");
    }

    @Test
    void reloadDuringAFailoverNeedsNoSecondConnection() {
        shard.advanceMillis(100);
        shard.gatewayB.partitioned = true;
        var reloaded = shard.joinPlayer(shard.gatewayB, "player", "reloaded");
        shard.advanceMillis(500);
        shard.gatewayB.partitioned = false;
        shard.failOver();
        shard.advanceMillis(200);
        assertThat(reloaded.frames).containsExactly("welcome");
    }

    @Test
    void thirteenthConnectionClosesTheOldest() {
        for (int index = 0; index < 12; index++) {
            assertThat(original.frames).containsExactly("welcome");
            shard.joinPlayer(shard.gatewayB, "player");
        }
        assertThat(original.frames).endsWith("close TOO_MANY_CONNECTIONS");
    }

    @Test
    void welcomeIsFollowedByTheLastRulingThePromptAndTheVerdict() {
        shard.openQuestion(1, 600);
        original.session.onPass(1, shard.now, shard.now);
        shard.advanceMillis(0);
        var lateJoiner = shard.joinPlayer(shard.gatewayA, "lateJoiner");
        shard.openQuestion(2, 600);
        shard.advanceMillis(200);
        original.sendAnswer(200);
        original.session.onClosed(false);
        shard.advanceMillis(100);
        assertThat(shard.joinPlayer(shard.gatewayB, "player").frames)
                .containsExactly("welcome", "ruling 1 winner=null NO_ANSWER", "prompt 2", "receipt 200");
        assertThat(lateJoiner.frames).containsExactly("welcome", "prompt 2");
    }

    @Test
    void returningPlayerGetsTheLastRulingOfTheirEarlierSeat() {
        shard.openQuestion(1, 600);
        shard.advanceMillis(200);
        original.sendAnswer(200);
        original.session.onClosed(true);
        shard.advanceMillis(100);
        shard.openQuestion(2, 600);
        assertThat(shard.joinPlayer(shard.gatewayB, "player").frames)
                .containsExactly("welcome", "ruling 1 winner=player RANKED");
    }

    @Test
    void disconnectAtTheEndOfAReconnectWaitStartsANewWait() {
        shard.joinPlayer(shard.gatewayB, "player");
        shard.gatewayB.paused = true;
        shard.failOver();
        shard.advanceMillis(6000);
        original.session.onClosed(false);
        shard.openQuestion(1, 600);
        shard.advanceMillis(2500);
        assertThat(shard.joinPlayer(shard.gatewayA, "player").frames).containsExactly("welcome", "prompt 1");
    }

    @Test
    void rejoinDelayedByOverloadDoesNotCountAgainstThePlayer() {
        shard.joinPlayer(shard.gatewayB, "other");
        shard.openQuestion(1, 600);
        original.session.onClosed(false);
        for (int step = 0; step < 50; step++) {
            shard.gatewayB.reportDelayedJoins();
            shard.advanceMillis(100);
        }
        var returned = shard.joinPlayer(shard.gatewayB, "player");
        returned.sendAnswer(original.prompt, 200);
        shard.advanceMillis(0);
        assertThat(returned.frames).endsWith("receipt 200", "ruling 1 winner=player RANKED");
    }

    @Test
    void connectionThatStaysSilentAfterAnOutageIsRedirectedAndAwaited() {
        var other = shard.joinPlayer(shard.gatewayA, "other");
        original.silent = true;
        other.silent = true;
        shard.advanceMillis(13_700);
        assertThat(original.frames).endsWith("close IDLE_TIMEOUT");
        shard.openQuestion(1, 600);
        shard.advanceMillis(500);
        assertThat(shard.joinPlayer(shard.gatewayB, "player").frames).containsExactly("welcome", "prompt 1");
    }

    @Test
    void spectatorGetsPromptsAndRulingsButIsNotAwaited() {
        var spectator = shard.joinSpectators(shard.gatewayB, 1).getFirst();
        shard.openQuestion(1, 60_000);
        shard.advanceMillis(300);
        spectator.sendAnswer(200);
        original.sendAnswer(300);
        shard.advanceMillis(0);

        assertThat(spectator.frames)
                .containsExactly("welcome", "prompt 1", "refusal NOT_ELIGIBLE", "ruling 1 winner=player NO_ANSWER");
    }

    @Test
    void leavingPlayerIsNotAwaited() {
        shard.openQuestion(1, 60_000);
        original.session.onClosed(true);
        shard.advanceMillis(0);
        assertThat(shard.getAnswer(1, "player").close().reason()).isEqualTo(CloseEvidence.Reason.PLAYERS_AWAY);
    }
}
