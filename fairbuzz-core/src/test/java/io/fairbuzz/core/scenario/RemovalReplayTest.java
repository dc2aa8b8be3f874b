package io.fairbuzz.core.scenario;

import static io.fairbuzz.core.scenario.ShardFixture.ROOM;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.log.ShardState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RemovalReplayTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void removalClosesASpectator(boolean failsOver) {
        ShardFixture shard = new ShardFixture();
        var spectators = shard.joinSpectators(shard.gatewayA, 2);
        submitDuringPause(shard, failsOver, new HostRequest.RemovePlayer(ROOM, "spectator0"));

        assertThat(spectators.get(0).frames).endsWith("close REMOVED");
        assertThat(spectators.get(1).frames).containsExactly("welcome");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void liftedBanClosesAPlayer(boolean failsOver) {
        ShardFixture shard = new ShardFixture();
        TestConnection player = shard.joinPlayer(shard.gatewayA, "player");
        submitDuringPause(
                shard,
                failsOver,
                new HostRequest.SetBan(ROOM, "player", "reason"),
                new HostRequest.SetBan(ROOM, "player", null));

        assertThat(player.frames).endsWith("close BANNED");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void erasureClosesASpectator(boolean failsOver) {
        ShardFixture shard = new ShardFixture();
        var spectators = shard.joinSpectators(shard.gatewayA, 2);
        submitDuringPause(shard, failsOver, new HostRequest.ErasePlayer(ROOM, "spectator0"));
        assertThat(spectators.get(0).frames).endsWith("close REMOVED");
        assertThat(spectators.get(1).frames).containsExactly("welcome");

        TestConnection rejoined = shard.joinSpectators(shard.gatewayA, 1).getFirst();
        submitDuringPause(shard, failsOver);
        assertThat(rejoined.frames).containsExactly("welcome");
    }

    @ParameterizedTest
    @CsvSource({"false", "true"})
    void replayedConnectionDoesNotUndoALeave(boolean failsOver) {
        ShardFixture shard = new ShardFixture();
        TestConnection replayed = shard.joinPlayer(shard.gatewayA, "ana");
        shard.gatewayA.paused = true;
        shard.advanceMillis(6_000);
        shard.joinPlayer(shard.gatewayB, "ana").session.onClosed(true);
        shard.advanceMillis(600);
        assertThat(new ShardState(new Archive(shard.copySnapshot())).hasSeat(ROOM, "ana"))
                .isFalse();

        submitDuringPause(shard, failsOver);

        assertThat(new ShardState(new Archive(shard.copySnapshot())).hasSeat(ROOM, "ana"))
                .isFalse();
        assertThat(replayed.frames).endsWith("close STALE_JOIN");
        assertThat(shard.joinPlayer(shard.gatewayA, "ana").frames).containsExactly("welcome");
    }

    @Test
    void erasureDeletesAStoredEviction() {
        ShardFixture shard = new ShardFixture();
        shard.submitRequest(new HostRequest.RemovePlayer(ROOM, "ana"));
        shard.advanceMillis(200);
        assertThat(new Archive(shard.copySnapshot()).getRoster().findEvictionAfter(ROOM, "ana", 0))
                .isNotNull();

        shard.submitRequest(new HostRequest.ErasePlayer(ROOM, "ana"));
        shard.advanceMillis(200);
        assertThat(new Archive(shard.copySnapshot()).getRoster().findEvictionAfter(ROOM, "ana", 0))
                .isNull();
    }

    @Test
    void joinBeforeTheCommitOfARemovalSurvivesAFailover() {
        ShardFixture shard = new ShardFixture();
        shard.commitsHeld = true;
        shard.submitRequest(new HostRequest.RemovePlayer(ROOM, "ana"));
        TestConnection ana = new TestConnection(shard);
        ana.session = shard.gatewayA.core.joinPlayer(ana, ROOM, "ana", "session");
        shard.advanceMillis(100);
        shard.commitsHeld = false;
        submitDuringPause(shard, true);

        assertThat(ana.frames).containsExactly("welcome");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void connectionsThatJoinedAfterARemovalSurviveAReplay(boolean failsOver) {
        ShardFixture shard = new ShardFixture();
        shard.submitRequest(new HostRequest.RemovePlayer(ROOM, "spectator0"));
        shard.submitRequest(new HostRequest.SetBan(ROOM, "ana", "reason"));
        shard.submitRequest(new HostRequest.SetBan(ROOM, "ana", null));
        shard.advanceMillis(200);
        TestConnection ana = shard.joinPlayer(shard.gatewayA, "ana");
        TestConnection spectator = shard.joinSpectators(shard.gatewayA, 1).getFirst();
        submitDuringPause(shard, failsOver);
        shard.openQuestion(1, 5_000);
        shard.advanceMillis(200);

        assertThat(ana.frames).containsExactly("welcome", "prompt 1");
        assertThat(spectator.frames).containsExactly("welcome", "prompt 1");
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false"})
    void aReplayedConnectionDoesNotUndoARemoval(boolean erases, boolean commitsHeld) {
        ShardFixture shard = new ShardFixture();
        TestConnection ana = shard.joinPlayer(shard.gatewayA, "ana");
        shard.advanceMillis(200);
        shard.gatewayA.paused = true;
        shard.advanceMillis(3_000);
        shard.commitsHeld = commitsHeld;
        shard.submitRequest(
                erases ? new HostRequest.ErasePlayer(ROOM, "ana") : new HostRequest.RemovePlayer(ROOM, "ana"));
        shard.gatewayA.paused = false;
        shard.advanceMillis(300);
        shard.commitsHeld = false;
        shard.advanceMillis(1_000);

        assertThat(ana.frames).endsWith("close REMOVED");
        assertThat(((HostReply.PlayerList) shard.runQuery(new HostRequest.ListPlayers(ROOM, "", 9))).players())
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sessionThatMissedItsRemovalCannotReconnect(boolean erases) {
        ShardFixture shard = new ShardFixture();
        TestConnection disconnected = shard.joinPlayer(shard.gatewayA, "ana", "old");
        shard.advanceMillis(200);
        disconnected.session.onClosed(false);
        for (int attempt = 0; attempt < 2; attempt++) {
            shard.submitRequest(
                    erases ? new HostRequest.ErasePlayer(ROOM, "ana") : new HostRequest.RemovePlayer(ROOM, "ana"));
            shard.advanceMillis(200);
        }

        TestConnection reconnected = shard.joinPlayer(shard.gatewayB, "ana", "old");
        TestConnection reloaded = shard.joinPlayer(shard.gatewayB, "ana", "new");
        shard.advanceMillis(200);

        assertThat(reconnected.frames).containsExactly("close REMOVED");
        assertThat(reloaded.frames).containsExactly("welcome");
    }

    @ParameterizedTest
    @CsvSource({"false, 200", "true, 200", "false, 330000", "true, 330000"})
    void offlineSessionStaysRemovedAfterAFailover(boolean erases, int offlineMillis) {
        ShardFixture shard = new ShardFixture();
        disconnectNewSession(shard, "old");
        shard.advanceMillis(offlineMillis);
        shard.submitRequest(
                erases ? new HostRequest.ErasePlayer(ROOM, "ana") : new HostRequest.RemovePlayer(ROOM, "ana"));
        shard.advanceMillis(200);
        shard.failOver();
        TestConnection reconnected = shard.joinPlayer(shard.gatewayB, "ana", "old");
        shard.advanceMillis(2_000);

        assertThat(reconnected.frames).containsExactly("close REMOVED");
        var roster = new Archive(shard.copySnapshot()).getRoster();
        assertThat(roster.hasJoined(ROOM, "ana")).isFalse();
        assertThat(roster.getSessions().listReleasedSessions(ROOM, "ana")).isEmpty();
        assertThat(shard.joinPlayer(shard.gatewayB, "other", "old").frames).containsExactly("welcome");
        assertThat(shard.joinPlayer(shard.gatewayB, "ana", "new").frames).containsExactly("welcome");
    }

    @ParameterizedTest
    @ValueSource(strings = {"removal", "expiry", "replacement"})
    void removalEndsEveryEarlierSession(String firstSessionEnd) {
        ShardFixture shard = new ShardFixture();
        disconnectNewSession(shard, "first");
        if (firstSessionEnd.equals("removal")) {
            shard.submitRequest(new HostRequest.RemovePlayer(ROOM, "ana"));
        }
        shard.advanceMillis(firstSessionEnd.equals("expiry") ? 330_000 : 200);
        disconnectNewSession(shard, "second");
        shard.submitRequest(new HostRequest.RemovePlayer(ROOM, "ana"));
        shard.advanceMillis(200);

        for (String sessionId : new String[] {"first", "second"}) {
            TestConnection reconnected = shard.joinPlayer(shard.gatewayB, "ana", sessionId);
            shard.advanceMillis(200);
            assertThat(reconnected.frames).as(sessionId).containsExactly("close REMOVED");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sessionWithAnExpiredSeatRejoinsUnlessItsRemovalIsProposed(boolean removes) {
        ShardFixture shard = new ShardFixture();
        disconnectNewSession(shard, "old");
        shard.advanceMillis(330_000);
        shard.commitsHeld = true;
        shard.submitRequest(new HostRequest.RemovePlayer(ROOM, removes ? "ana" : "other"));
        TestConnection reconnected = new TestConnection(shard);
        reconnected.session = shard.gatewayB.core.joinPlayer(reconnected, ROOM, "ana", "old");
        shard.advanceMillis(100);
        shard.commitsHeld = false;
        shard.advanceMillis(500);

        assertThat(reconnected.frames).containsExactly(removes ? "close REMOVED" : "welcome");
    }

    @ParameterizedTest
    @CsvSource({"main, false", "standby, false", "bare 1000, true", "reconnect, true"})
    void leaveBesideADeadConnectionGivesUpTheSeat(String variant, boolean keepsSeat) {
        ShardFixture shard = new ShardFixture();
        TestConnection dead = shard.joinPlayer(shard.gatewayA, "ana");
        dead.silent = true;
        TestConnection other = variant.equals("standby")
                ? shard.joinStandby(shard.gatewayB, "ana")
                : shard.joinPlayer(shard.gatewayB, "ana");
        if (variant.equals("bare 1000")) {
            other.session.onNormalClose();
        } else {
            other.session.onClosed(true);
        }
        if (variant.equals("reconnect")) {
            shard.joinPlayer(shard.gatewayB, "ana").session.onClosed(false);
        }
        shard.advanceMillis(20_000);

        assertThat(new ShardState(new Archive(shard.copySnapshot())).hasSeat(ROOM, "ana"))
                .isEqualTo(keepsSeat);
    }

    @Test
    void answerCountsAlthoughALeaveOnAnotherConnectionOvertakesIt() {
        ShardFixture shard = new ShardFixture();
        TestConnection slow = shard.joinPlayer(shard.gatewayA, "ana");
        TestConnection fast = shard.joinPlayer(shard.gatewayB, "ana");
        shard.openQuestion(1, 5_000);
        shard.advanceMillis(300);
        fast.session.onClosed(true);
        shard.advanceMillis(300);
        slow.sendAnswer(250);
        shard.advanceMillis(500);

        assertThat(slow.frames).contains("ruling 1 winner=ana RANKED");
    }

    private static void disconnectNewSession(ShardFixture shard, String sessionId) {
        TestConnection connection = shard.joinPlayer(shard.gatewayA, "ana", sessionId);
        shard.advanceMillis(200);
        assertThat(connection.frames).containsExactly("welcome");
        connection.session.onClosed(false);
    }

    static void submitDuringPause(ShardFixture shard, boolean failsOver, HostRequest... requests) {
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
}
