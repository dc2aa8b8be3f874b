package io.fairbuzz.cli.quiz;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.protocol.host.BulkOpenResult;
import io.fairbuzz.protocol.host.OpenedQuestion;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class KnockOutIT extends QuizFixture {
    @Test
    void aPlayerWhoSkippedTheFirstRoundWatchesTheFinalThroughAFailover() throws Exception {
        String emptyRoomId = roomId;
        var eliminated = joinRoom("eliminated", 0);
        createRoom();
        // The first endpoint is the primary.
        var finalist = joinRoom("finalist", 1);
        host.openQuestion(roomId, 1, QUESTION).get();
        finalist.sendAnswer(1, 1_000, "a");
        List<String> finalists = List.of(awaitRuling(1).winner());
        var newcomer = joinRoom("newcomer", 2);

        assertThat(host.openQuestions(
                                List.of(new OpenedQuestion(roomId, 2), new OpenedQuestion(emptyRoomId, 1)),
                                QUESTION,
                                Map.of(roomId, finalists, emptyRoomId, List.of()))
                        .get())
                .map(BulkOpenResult::status)
                .containsExactly(201, 201);
        assertThat(eliminated.awaitFrame("ruling", 1).at("/you/eligible").asText())
                .isEqualTo("false");
        assertThat(newcomer.awaitFrame("prompt", 2).path("eligible").asText()).isEqualTo("false");
        cluster.killNode(host.getRoom(roomId).get().primary());
        assertThat(host.openQuestion(roomId, 2, QUESTION.withAllowedPlayers(finalists))
                        .get())
                .as("the retry opened the question")
                .isFalse();
        assertProblem(host.openQuestion(roomId, 2, QUESTION), "body_differs");
        newcomer.sendAnswer(2, 1_000, "a");
        assertThat(newcomer.awaitFrame("refusal", 2).get("reason").asText()).isEqualTo("not_eligible");
        finalist.sendAnswer(2, 2_000, "a");

        assertThat(awaitRuling(2).winner()).isEqualTo("finalist");
        assertThat(newcomer.awaitFrame("ruling", 2).get("ranked_count").asInt()).isOne();
    }
}
