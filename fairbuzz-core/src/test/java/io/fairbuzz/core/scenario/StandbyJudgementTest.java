package io.fairbuzz.core.scenario;

import static io.fairbuzz.core.scenario.ShardFixture.ROOM;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.host.HostRequest;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The main connection has confirmed two rulings and then stalls. The standby must deliver what follows. */
class StandbyJudgementTest {
    enum Phase {
        IDLE,
        HEDGED,
        PROMOTED,
        AFTER_FAILOVER,
        AFTER_NEXT_RULING
    }

    final ShardFixture shard = new ShardFixture();
    final TestConnection main = shard.joinPlayer(shard.gatewayA, "player");
    final TestConnection standby = shard.joinStandby(shard.gatewayB, "player");

    StandbyJudgementTest() {
        playQuestion(1, main);
        playQuestion(2, main);
        shard.advanceMillis(10_000);
        main.silent = true;
    }

    @ParameterizedTest
    @CsvSource({
        "IDLE, 1", "HEDGED, 1", "PROMOTED, 1", "AFTER_FAILOVER, 1", "AFTER_NEXT_RULING, 1",
        "IDLE, 2", "HEDGED, 2", "PROMOTED, 2", "AFTER_FAILOVER, 2", "AFTER_NEXT_RULING, 2"
    })
    void deliversAJudgement(Phase phase, int question) {
        runPhases(phase, new HostRequest.Judge(ROOM, question, "player", "reason"));

        assertThat(standby.frames).contains("outcome " + question + " count=1");
    }

    @ParameterizedTest
    @EnumSource
    void deliversARemoval(Phase phase) {
        runPhases(phase, new HostRequest.RemovePlayer(ROOM, "player"));

        assertThat(standby.frames).endsWith("close REMOVED");
    }

    /** Submits {@code request} in {@code requestPhase}, and runs at least until the promotion. */
    private void runPhases(Phase requestPhase, HostRequest request) {
        for (Phase phase : Phase.values()) {
            if (phase.compareTo(requestPhase) > 0 && phase.compareTo(Phase.PROMOTED) > 0) {
                return;
            }
            switch (phase) {
                case IDLE -> {}
                case HEDGED -> shard.advanceMillis(6_000);
                case PROMOTED -> standby.session.onPromote(shard.now, shard.now);
                case AFTER_FAILOVER -> shard.failOver();
                case AFTER_NEXT_RULING -> playQuestion(3, standby);
            }
            shard.advanceMillis(phase == Phase.IDLE ? 0 : 2_000);
            if (phase == requestPhase) {
                shard.submitRequest(request);
                shard.advanceMillis(100);
            }
        }
    }

    private void playQuestion(int question, TestConnection connection) {
        shard.openQuestion(question, 600);
        shard.advanceMillis(300);
        connection.sendAnswer(300);
        shard.advanceMillis(500);
    }
}
