package io.fairbuzz.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A stall of an honest player's connection for longer than {@code max_link_delay_ms} is no {@code excessive_delay}. */
class StalledAnswerTest {
    private static final int STALL_MILLIS = 3200;
    private static final int STEP_MILLIS = 10;

    enum Fault {
        NONE,
        FAILOVER,
        /** The gateway hears no primary at the start of the stall, and so sends no pings. */
        SILENT_PRIMARY
    }

    @ParameterizedTest
    @CsvSource({"4, NONE", "4, FAILOVER", "4, SILENT_PRIMARY", "5, NONE", "5, FAILOVER", "5, SILENT_PRIMARY"})
    void stalledAnswerIsAccepted(int protocolVersion, Fault fault) {
        List<String> failures = new ArrayList<>();
        for (int reactionMillis : List.of(150, 400, 1200, 2600)) {
            for (int stallStartMillis : List.of(0, 100, reactionMillis)) {
                for (boolean stallsDownlink : List.of(false, true)) {
                    var schedule = new Schedule(reactionMillis, stallStartMillis, stallsDownlink);
                    List<String> frames = playQuestion(protocolVersion, fault, schedule);
                    if (!frames.contains("receipt " + reactionMillis)) {
                        failures.add(schedule + " " + frames);
                    }
                }
            }
        }
        assertThat(failures).isEmpty();
    }

    private record Schedule(int reactionMillis, int stallStartMillis, boolean stallsDownlink) {}

    /** Returns the frames of a client that answers every frame in order. */
    private static List<String> playQuestion(int protocolVersion, Fault fault, Schedule schedule) {
        ShardFixture shard = new ShardFixture();
        shard.protocolVersion = protocolVersion;
        shard.joinSpectators(shard.gatewayA, 3);
        TestConnection player = shard.joinPlayer(shard.gatewayA, "player");
        shard.advanceMillis(1000);
        player.silent = true;
        int readPingCount = player.pingCount;
        shard.openQuestion(1, schedule.reactionMillis() + 300);

        Queue<Runnable> uplink = new ArrayDeque<>();
        int answerMillis = -1;
        for (int millis = 0; millis < 8000; millis += STEP_MILLIS) {
            int stalledMillis = millis - schedule.stallStartMillis();
            boolean stalled = stalledMillis >= 0 && stalledMillis < STALL_MILLIS;
            shard.gatewayA.inboundBlocked = fault == Fault.SILENT_PRIMARY && stalled && stalledMillis < 1400;
            if (fault == Fault.FAILOVER && stalledMillis == 500) {
                shard.failOver();
            }
            if (millis == answerMillis) {
                uplink.add(() -> player.sendAnswer(schedule.reactionMillis()));
            }
            boolean reading = !(stalled && schedule.stallsDownlink());
            if (reading && answerMillis < 0) {
                answerMillis = millis + schedule.reactionMillis();
                uplink.add(() -> player.session.onDisplayed(1, shard.now, shard.now));
            }
            while (reading && readPingCount < player.pingCount) {
                int pingId = ++readPingCount;
                uplink.add(() -> player.session.onControlPong(pingId, shard.now, shard.now));
                uplink.add(() -> player.session.onPong(pingId, shard.now, shard.now));
            }
            while (!stalled && !uplink.isEmpty()) {
                uplink.remove().run();
            }
            shard.advanceMillis(STEP_MILLIS);
        }
        return player.frames;
    }
}
