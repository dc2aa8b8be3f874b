package io.fairbuzz.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A large gateway's round trips pass a queue that the process cannot see. */
class QueueDelayTest {
    private static final int PLAYER_COUNT = 1_500;

    final ShardFixture shard = new ShardFixture();
    final List<TestConnection> mains = new ArrayList<>();
    final List<TestConnection> standbys = new ArrayList<>();

    QueueDelayTest() {
        for (int index = 0; index < PLAYER_COUNT; index++) {
            mains.add(shard.joinPlayer(shard.gatewayA, "p" + index));
            standbys.add(shard.joinStandby(shard.gatewayB, "p" + index));
        }
        shard.advanceMillis(5_000);
    }

    @Test
    void growingQueueHedgesOnlyTheSilentPlayer() {
        for (int index = 0; index < PLAYER_COUNT; index++) {
            mains.get(index).pongDelayMillis = 700L * index / PLAYER_COUNT;
        }
        mains.getFirst().silent = true;
        shard.openQuestion(1, 5_000);
        shard.advanceMillis(1_050);

        assertThat(standbys.getFirst().prompt).isNotNull();
        assertThat(countHedges()).isLessThan(PLAYER_COUNT / 20);
    }

    @Test
    void queueOfTwoSecondsHedgesFewPlayers() {
        for (int index = 0; index < PLAYER_COUNT; index++) {
            mains.get(index).pongDelayMillis = 2_000L * index / PLAYER_COUNT;
        }
        mains.getFirst().silent = true;
        shard.openQuestion(1, 5_000);
        shard.advanceMillis(10);
        mains.forEach(main -> main.pongDelayMillis = 2_000); // Later pings queue behind the prompts.
        shard.advanceMillis(2_500);

        assertThat(standbys.getFirst().prompt).isNotNull();
        assertThat(countHedges()).isLessThan(PLAYER_COUNT / 10);
    }

    @Test
    void silenceOfEveryConnectionIsHedgedWithoutDelay() {
        mains.forEach(main -> main.silent = true);
        shard.openQuestion(1, 5_000);
        shard.advanceMillis(350);

        assertThat(countHedges()).isEqualTo(PLAYER_COUNT);
    }

    @Test
    void handoffsOfSomePlayersDelayNoHedge() {
        for (int index = 0; index < PLAYER_COUNT; index += 20) {
            mains.get(index).pongDelayMillis = 900;
        }
        shard.openQuestion(1, 5_000);
        shard.advanceMillis(350);

        assertThat(countHedges()).isEqualTo(PLAYER_COUNT / 20);
    }

    private long countHedges() {
        return standbys.stream().filter(standby -> standby.prompt != null).count();
    }
}
