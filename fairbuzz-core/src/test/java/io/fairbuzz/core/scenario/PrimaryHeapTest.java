package io.fairbuzz.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.host.QuestionId;
import io.fairbuzz.core.host.RevealTime;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.RoomSettings;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Rooms whose last question lists 10,000 players, which take about 60 MB for all rooms once they are decoded. */
class PrimaryHeapTest {
    private static final int ROOM_COUNT = 100;
    private static final long MAX_GROWTH_BYTES = 20 << 20;

    private final ShardFixture shard = new ShardFixture();
    private final List<TestConnection> players = new ArrayList<>();
    private final List<QuestionId> questions = new ArrayList<>();
    private final QuestionSettings settings = new QuestionSettings(
            "1",
            60_000_000,
            100_000,
            null,
            null,
            IntStream.range(0, 10_000).mapToObj(index -> "p" + index).toList(),
            "00");

    PrimaryHeapTest() {
        shard.deliveryCacheBytes = 4 << 20;
        for (int index = 0; index < ROOM_COUNT; index++) {
            String roomId = "r0-%016x".formatted(index);
            shard.submitRequest(new HostRequest.CreateRoom(roomId, new RoomSettings(1_000_000, 3_000_000)));
            var player = new TestConnection(shard);
            player.session = shard.gatewayA.core.joinPlayer(player, roomId, "ana", "session-1");
            players.add(player);
            questions.add(new QuestionId(roomId, 1));
            shard.advanceMillis(5);
        }
    }

    @Test
    void newPrimaryDoesNotKeepTheLastQuestions() {
        questions.forEach(id -> shard.submitRequest(new HostRequest.OpenQuestion(id.roomId(), 1, settings)));
        answerQuestion();
        assertThat(players).allSatisfy(player -> assertThat(player.ruling).isNotNull());
        long initialBytes = measureLiveBytes();

        shard.failOver();
        shard.advanceMillis(3000);

        assertThat(measureLiveBytes() - initialBytes).isLessThan(MAX_GROWTH_BYTES);
    }

    @Test
    void withheldRulingsStayWithinTheCacheAndAreAllReleased() {
        long initialBytes = measureLiveBytes();
        var reveal = new RevealTime(shard.getClockId(), shard.now + 60_000_000);
        questions.forEach(
                id -> shard.submitRequest(new HostRequest.OpenQuestions(List.of(id), settings, Map.of(), reveal)));
        answerQuestion();
        assertThat(players).allSatisfy(player -> assertThat(player.ruling).isNull());

        assertThat(measureLiveBytes() - initialBytes).isLessThan(MAX_GROWTH_BYTES);
        shard.advanceMillis(61_000);
        assertThat(players).allSatisfy(player -> assertThat(player.frames).endsWith("ruling 1 winner=ana RANKED"));
    }

    private void answerQuestion() {
        shard.advanceMillis(300);
        players.forEach(player -> player.sendAnswer(250));
        shard.advanceMillis(500);
    }

    private static long measureLiveBytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
