package io.fairbuzz.cli.quiz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.cli.launcher.LocalClusterOptions;
import io.fairbuzz.client.host.HostResponse;
import io.fairbuzz.protocol.host.HostJson;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class QuestionMemoryIT extends QuizFixture {
    private static final byte[] LARGE_BODY = HostJson.encode(QUESTION.withExcludedPlayers(
            IntStream.range(0, 10_000).mapToObj("%064d"::formatted).toList()));

    @Override
    LocalClusterOptions createOptions(Path directory) {
        return super.createOptions(directory).withJvmOptions(List.of("-Xmx512m"));
    }

    @Test
    void refusesLargeQuestionsPastTheBudgetUntilARulingFreesIt() throws Exception {
        List<String> openRoomIds = new ArrayList<>();
        HostResponse response;
        while (true) {
            joinRoom("silent", 0);
            response = openLargeQuestion(roomId);
            if (response.status() != 201) {
                break;
            }
            openRoomIds.add(roomId);
            assertThat(openRoomIds).hasSizeLessThan(64);
            createRoom();
        }
        assertThat(response.status()).isEqualTo(429);
        assertThat(new String(response.body(), UTF_8)).contains("open questions", "excluded_players");
        for (String openRoomId : openRoomIds) {
            assertThat(openLargeQuestion(openRoomId).status()).isEqualTo(200);
        }
        assertThat(host.openQuestion(roomId, 1, QUESTION).get()).isTrue();

        openRoomIds.add(roomId);
        for (String openRoomId : openRoomIds) {
            host.voidQuestion(openRoomId, 1, "test").get();
        }
        assertThat(callQuestionRoute(0, "PUT", "2", LARGE_BODY).get().status()).isEqualTo(201);
    }

    private HostResponse openLargeQuestion(String id) throws Exception {
        return host.sendOnce(0, "PUT", "/v1/rooms/" + id + "/questions/1", LARGE_BODY)
                .get();
    }
}
