package io.fairbuzz.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.codec.NodeProtocol;
import io.fairbuzz.core.gateway.StandbyPermit;
import io.fairbuzz.core.stream.SessionIdentity;
import io.fairbuzz.core.timing.Timeouts;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A gateway with over 1,000 connections keeps its clients from dialing in an overload. It is not on the primary's node. */
class ReconnectStormTest {
    final ShardFixture shard = new ShardFixture();
    final List<TestConnection> players = new ArrayList<>();

    @Test
    void everyConnectionGetsExtendedTimeoutsOnceWhenTheGatewayBecomesLarge() {
        joinPlayers(1_000);
        assertThat(players).allMatch(player -> player.timeoutsFrameCount == 0);

        joinPlayers(1);

        assertThat(players).allMatch(player -> player.timeoutsFrameCount == 1);
    }

    @Test
    void noTimeoutIsExtendedWhileAReplicaCannotReadTheAnnouncement() {
        shard.protocolVersion = NodeProtocol.VERSION_5;
        joinPlayers(1_100);

        assertThat(players).allMatch(player -> player.timeoutsFrameCount == 0);
    }

    @Test
    void connectionsResumeAfterTheGatewayWasCutOff() {
        joinPlayers(1_100);
        shard.gatewayA.partitioned = true;
        shard.advanceMillis(20_000);
        TestConnection joining = shard.joinPlayer(shard.gatewayA, "joining");
        shard.advanceMillis(3_000);

        shard.gatewayA.partitioned = false;
        shard.advanceMillis(1_500);
        shard.openQuestion(1, 600);
        shard.advanceMillis(500);

        players.add(joining);
        assertThat(players).extracting(player -> player.frames).containsOnly(List.of("welcome", "prompt 1"));
    }

    @Test
    void cutOffGatewayRefusesAJoinAfterFiveSecondsAndClosesTheOthersAfterAMinute() {
        joinPlayers(1_100);
        shard.gatewayA.partitioned = true;
        TestConnection joining = shard.joinPlayer(shard.gatewayA, "joining");
        shard.advanceMillis(5_600);
        assertThat(joining.frames).containsExactly("close PRIMARY_UNREACHABLE");

        shard.advanceMillis(53_000);
        assertThat(players).allMatch(player -> player.frames.equals(List.of("welcome")));
        shard.advanceMillis(4_000);

        assertThat(players).allMatch(player -> player.frames.getLast().equals("close PRIMARY_UNREACHABLE"));
    }

    @Test
    void unansweredProbesAreRepeatedFourTimesASecond() {
        joinPlayers(1_100);
        shard.gatewayA.partitioned = true;
        shard.advanceMillis(2_000);
        int initialCount = shard.gatewayA.probeCount;

        shard.advanceMillis(10_000);

        assertThat(shard.gatewayA.probeCount - initialCount).isBetween(35, 40);
    }

    @Test
    void onlyLatePongsOfMostPlayersAreACongestion() {
        joinPlayers(1_100);
        for (int index = 0; index < players.size(); index += 10) {
            players.get(index).pongDelayMillis = 900;
        }
        shard.advanceMillis(5_000);
        assertThat(shard.gatewayA.core.isCongested(shard.now)).isFalse();

        players.forEach(player -> player.pongDelayMillis = 900);
        shard.advanceMillis(2_000);
        players.forEach(player -> player.permitTimes.clear());
        shard.advanceMillis(30_000);
        assertThat(shard.gatewayA.core.isCongested(shard.now)).isTrue();
        assertThat(players)
                .allMatch(player -> player.permitTimes.isEmpty() && player.lastPermit == StandbyPermit.WITHHELD);

        players.forEach(player -> player.pongDelayMillis = 0);
        shard.advanceMillis(2_500);
        assertThat(shard.gatewayA.core.isCongested(shard.now)).isFalse();
    }

    @Test
    void standbyPermitsResumeSlowlyAfterACongestion() {
        joinPlayers(3_000);
        players.forEach(player -> player.pongDelayMillis = 900);
        shard.advanceMillis(35_000);
        players.forEach(player -> player.pongDelayMillis = 0);

        assertThat(countPermits(10_000)).isBetween(200, 400);
        assertThat(countPermits(10_000)).isBetween(700, 900);
    }

    @Test
    void cutOffGatewaySendsNoPingsEvenInACongestion() {
        joinPlayers(1_100);
        TestConnection player = players.getFirst();
        shard.gatewayA.partitioned = true;
        shard.advanceMillis(2_000);
        assertThat(countPings(player, 30_000)).isZero();

        shard.gatewayA.partitioned = false;
        players.forEach(other -> other.pongDelayMillis = 900);
        shard.advanceMillis(5_000);
        shard.gatewayA.partitioned = true;
        shard.advanceMillis(2_000);

        assertThat(countPings(player, 35_500)).isZero();
        assertThat(shard.gatewayA.core.isCongested(shard.now)).isTrue();
    }

    @Test
    void gatewayKeepsPingingDuringAnElection() {
        joinPlayers(1_100);
        shard.stopLeading();
        shard.advanceMillis(2_000);

        assertThat(countPings(players.getFirst(), 10_000)).isGreaterThanOrEqualTo(4);
    }

    @Test
    void timeoutOfAPlayerWithoutAStandbyStartsSoonAfterThePrompt() {
        joinPlayers(2_000);
        players.subList(0, 10).forEach(player -> player.silent = true);
        shard.openQuestion(1, 10_000);
        shard.advanceMillis(1_000);
        players.stream().skip(10).forEach(player -> player.session.onPass(1, shard.now, shard.now));
        shard.advanceMillis(10_000);
        assertThat(shard.getJudgedRuling(1)).isNull();

        shard.advanceMillis(1_300);

        assertThat(shard.getJudgedRuling(1)).isNotNull();
    }

    @Test
    void newPrimaryAwaitsTheClientOfAFrozenNodeWithALongerPingInterval() {
        joinPlayers(8_000);
        var standbys = players.stream().map(_ -> new TestConnection(shard)).toList();
        for (int index = 0; index < standbys.size(); index++) {
            standbys.get(index).session =
                    shard.gatewayB.core.joinStandby(standbys.get(index), createIdentity(index), Timeouts.NEVER);
            shard.advanceMillis(index % 5 == 0 ? 5 : 0);
        }
        shard.advanceMillis(10_000);
        shard.openQuestion(1, 600);
        shard.advanceMillis(200);
        players.stream().skip(1).forEach(player -> player.session.onPass(1, shard.now, shard.now));
        shard.advanceMillis(100);

        standbys.getFirst().silent = true;
        shard.gatewayA.paused = true;
        shard.peerUnresponsive = true;
        shard.failOver();
        shard.advanceMillis(12_400);
        assertThat(shard.getJudgedRuling(1)).isNull();
        shard.advanceMillis(1_500);

        assertThat(shard.getJudgedRuling(1)).isNotNull();
    }

    private void joinPlayers(int count) {
        for (int index = 0; index < count; index++) {
            TestConnection player = new TestConnection(shard);
            player.session = shard.gatewayA.core.joinRoom(player, createIdentity(players.size()), Timeouts.NEVER);
            players.add(player);
            shard.advanceMillis(index % 5 == 0 ? 5 : 0);
        }
        shard.advanceMillis(5_000);
    }

    private int countPermits(long durationMillis) {
        players.forEach(player -> player.permitTimes.clear());
        shard.advanceMillis(durationMillis);
        return players.stream().mapToInt(player -> player.permitTimes.size()).sum();
    }

    private int countPings(TestConnection player, long durationMillis) {
        int initialCount = player.pingCount;
        shard.advanceMillis(durationMillis);
        return player.pingCount - initialCount;
    }

    private static SessionIdentity createIdentity(int index) {
        return SessionIdentity.ofPlayer(ShardFixture.ROOM, "p" + index, "session-1");
    }
}
