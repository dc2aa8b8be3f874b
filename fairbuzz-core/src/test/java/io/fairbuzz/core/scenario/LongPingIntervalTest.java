package io.fairbuzz.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.stream.SessionIdentity;
import io.fairbuzz.core.timing.Timeouts;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The primary's node has so many players that it pings them every 8 s. Their standbys are on the other node. */
class LongPingIntervalTest {
    private static final int PLAYER_COUNT = 8000;

    final ShardFixture shard = new ShardFixture();
    final List<TestConnection> mains = new ArrayList<>();
    final List<TestConnection> standbys = new ArrayList<>();

    LongPingIntervalTest() {
        for (int index = 0; index < PLAYER_COUNT; index++) {
            SessionIdentity identity = SessionIdentity.ofPlayer(ShardFixture.ROOM, "p" + index, "session-1");
            TestConnection main = new TestConnection(shard);
            main.session = shard.gatewayB.core.joinRoom(main, identity, Timeouts.NEVER);
            mains.add(main);
            if (index % 5 == 0) {
                shard.advanceMillis(5);
            }
        }
        for (int index = 0; index < PLAYER_COUNT; index++) {
            SessionIdentity identity = SessionIdentity.ofPlayer(ShardFixture.ROOM, "p" + index, "session-1");
            TestConnection standby = new TestConnection(shard);
            standby.session = shard.gatewayA.core.joinStandby(standby, identity, Timeouts.NEVER);
            standbys.add(standby);
            if (index % 5 == 0) {
                shard.advanceMillis(5);
            }
        }
        shard.advanceMillis(10_000);
    }

    @Test
    void smallStallClosesNoConnectionBeforeItsAlarm() {
        stallPlayers(45);
        for (int step = 0;
                step < 100 && !shard.gatewayB.silenceMonitor.getTrafficState().isAlarm();
                step++) {
            shard.advanceMillis(100);
        }

        assertThat(shard.gatewayB.silenceMonitor.getTrafficState().isAlarm()).isTrue();
        assertThat(countClosedMains()).isZero();
    }

    /** The stall ends after the first connections' timeout, and before enough have been pinged for an alarm. */
    @Test
    void smallStallThatEndsDuringTheCensusClosesNoConnection() {
        stallPlayers(45);
        shard.advanceMillis(3600);
        // Every eighth one has yet to resume.
        for (int index = 45; index < PLAYER_COUNT; index += 45) {
            if (index % (8 * 45) != 0) {
                mains.get(index).silent = false;
                mains.get(index).session.onPong(Integer.MAX_VALUE, shard.now, shard.now);
            }
        }
        shard.advanceMillis(500);

        assertThat(countClosedMains()).isZero();
    }

    @Test
    void departuresOfHalfAPercentRaiseNoAlarm() {
        stallPlayers(200);
        shard.advanceMillis(12_300);

        assertThat(shard.gatewayB.silenceMonitor.getAlarmMicros()).isZero();
        assertThat(countClosedMains()).isEqualTo(PLAYER_COUNT / 200);
    }

    @Test
    void clientOfAFrozenNodeIsAwaitedUntilItCanHaveNoticed() {
        TestConnection main = shard.joinPlayer(shard.gatewayA, "player");
        TestConnection standby = shard.joinStandby(shard.gatewayB, "player");
        shard.advanceMillis(1000);
        main.silent = true;
        standby.silent = true;
        shard.openQuestion(1, 600);
        shard.advanceMillis(200);
        mains.forEach(other -> other.session.onPass(1, shard.now, shard.now));
        shard.gatewayA.paused = true;
        shard.peerUnresponsive = true;
        shard.advanceMillis(13_500);
        assertThat(shard.getJudgedRuling(1)).isNull();
        shard.advanceMillis(1000);

        assertThat(shard.getJudgedRuling(1)).isNotNull();
    }

    private void stallPlayers(int playersPerStall) {
        for (int index = 0; index < PLAYER_COUNT; index += playersPerStall) {
            mains.get(index).silent = true;
            standbys.get(index).silent = true;
        }
    }

    private long countClosedMains() {
        return mains.stream()
                .filter(main -> main.frames.contains("close IDLE_TIMEOUT"))
                .count();
    }
}
