package io.fairbuzz.cli.quiz;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.model.RoomIds;
import io.fairbuzz.loadtest.faults.Polling;
import io.fairbuzz.protocol.host.RoomSettings;
import io.fairbuzz.protocol.host.Ruling;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Each of the three nodes leads two shards. */
@Tag("slow")
class SeveralShardsIT extends QuizFixture {
    private static final int SHARD_COUNT = 6;

    @Override
    Map<String, String> getNodeSettings() {
        return Map.of("node.shard_count", "2");
    }

    @Test
    void everyShardRulesAndKeepsItsRulingsAfterTheLossOfANode() throws Exception {
        Map<Integer, String> roomIdsByShard = new HashMap<>();
        Polling.waitUntil(
                () -> {
                    String createdId = host.createRoom(RoomSettings.DEFAULT).join();
                    roomIdsByShard.putIfAbsent(RoomIds.parseShard(createdId), createdId);
                    return roomIdsByShard.size() == SHARD_COUNT;
                },
                "a room on each of " + SHARD_COUNT + " shards",
                Duration.ofSeconds(80));

        Map<String, Ruling> rulingsByRoom = new HashMap<>();
        for (String shardRoomId : roomIdsByShard.values()) {
            roomId = shardRoomId;
            var slow = joinRoom("slow", 0);
            var fast = joinRoom("fast", 1);
            host.openQuestion(roomId, 1, QUESTION).get();
            slow.sendAnswer(1, 2_000, "a");
            fast.sendAnswer(1, 1_000, "a");
            rulingsByRoom.put(roomId, awaitRuling(1));
        }
        assertThat(rulingsByRoom.values()).extracting(Ruling::winner).containsOnly("fast");

        cluster.killNode("n1");
        for (Map.Entry<String, Ruling> entry : rulingsByRoom.entrySet()) {
            roomId = entry.getKey();
            assertThat(awaitRuling(1).digest()).isEqualTo(entry.getValue().digest());
            host.openQuestion(roomId, 2, QUESTION).get();
        }
    }
}
