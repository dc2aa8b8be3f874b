package io.fairbuzz.cli.quiz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.client.host.HostClient;
import io.fairbuzz.client.host.HostResponse;
import io.fairbuzz.protocol.cluster.BackupCheckpoint;
import io.fairbuzz.protocol.host.BulkOpenRequest;
import io.fairbuzz.protocol.host.BulkOpenResponse;
import io.fairbuzz.protocol.host.BulkOpenResult;
import io.fairbuzz.protocol.host.BulkOpenRoom;
import io.fairbuzz.protocol.host.FeedEvent;
import io.fairbuzz.protocol.host.HostJson;
import io.fairbuzz.protocol.host.OpenedQuestion;
import io.fairbuzz.protocol.host.Publication;
import io.fairbuzz.protocol.host.QuestionBody;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Tag("slow")
class WithheldRulingIT extends QuizFixture {
    static final Duration WINDOW = Duration.ofSeconds(10);

    enum Retry {
        ALL_ROOMS_ON_ANOTHER_NODE,
        OTHER_ROOMS_ON_ANOTHER_NODE,
        FAILED_ROOM_ON_THE_SAME_NODE
    }

    HostClient reader;
    String secret;
    QuestionBody body;

    @BeforeEach
    void createReader() throws Exception {
        reader = createReadOnlyClient();
        secret = UUID.randomUUID().toString();
        body = QUESTION.withCorrectChoices(List.of(secret)).withAnswerWindowMs((int) WINDOW.toMillis());
    }

    @AfterEach
    void closeReader() {
        reader.close();
    }

    @Test
    void noReadOnlyRouteRevealsTheRulingWithinTheWindow() throws Exception {
        var winner = joinRoom("winner", 0);
        long startNanos = System.nanoTime();
        host.openQuestions(List.of(new OpenedQuestion(roomId, 1)), body).get();
        winner.sendAnswer(1, 1_000, secret);
        assertThat(awaitRuling(1).winnerVerified()).isTrue();
        String cursor =
                host.readFeedEvents(getPartition(), null, 0, 1_000).get().cursor();
        host.disqualifyPlayer(roomId, 1, "winner", "test").get();

        List<CompletableFuture<?>> calls = List.of(
                reader.awaitRuling(roomId, 1),
                reader.readFeedEvents(getPartition(), cursor, 20_000, 10)
                        .thenAccept(page ->
                                assertThat(page.events()).map(FeedEvent::type).containsExactly("judgement")),
                reader.sendWithRetry("GET", createBackupTarget(), null).thenApply(HostResponse::requireSuccess),
                host.openQuestion(roomId, 2, QUESTION));
        List<CompletableFuture<Duration>> durations = calls.stream()
                .map(call -> call.thenApply(_ -> measureElapsed(startNanos)))
                .toList();
        for (String target : listReadTargets()) {
            String text = readText(target);
            // A machine that stalls for the whole window makes the read legitimate.
            if (measureElapsed(startNanos).compareTo(WINDOW) < 0) {
                assertThat(text).as(target).doesNotContain(secret, "correct", "\"ranked\"", "digest", "certificate");
            }
        }

        String feed = readText("/v1/feeds/" + getPartition() + "?limit=1000");
        if (measureElapsed(startNanos).compareTo(WINDOW) < 0) {
            assertThat(feed).contains("cursor").doesNotContain(roomId);
        }

        winner.awaitFrame("ruling", 1);
        assertThat(measureElapsed(startNanos)).isGreaterThanOrEqualTo(WINDOW);
        for (CompletableFuture<Duration> duration : durations) {
            assertThat(duration.get()).isGreaterThanOrEqualTo(WINDOW);
        }
        winner.awaitFrame("prompt", 2);
        assertThat(winner.frames.stream().map(frame -> frame.get("type").asText()))
                .containsSubsequence("prompt", "ruling", "outcome", "prompt");
        assertThat(readText("/v1/rooms/" + roomId + "/questions/1")).contains(secret);
    }

    @Test
    void failoverAndCloseDoNotReleaseTheRuling() throws Exception {
        // The first endpoint is the primary.
        var winner = joinRoom("winner", 1);
        long startNanos = System.nanoTime();
        host.openQuestions(List.of(new OpenedQuestion(roomId, 1)), body).get();
        winner.sendAnswer(1, 1_000, secret);
        awaitRuling(1);

        String primary = host.getRoom(roomId).get().primary();

        cluster.killNode(primary);
        var close = host.closeRoom(roomId);

        winner.awaitFrame("ruling", 1);
        assertThat(measureElapsed(startNanos)).isGreaterThanOrEqualTo(WINDOW);
        close.get();
        assertThat(winner.closeReason.get()).isEqualTo("room_closed");
        cluster.restartNode(primary);
        cluster.waitUntilReady(primary);
    }

    @Test
    void hostCanOptOut() throws Exception {
        var winner = joinRoom("winner", 0);
        host.openQuestions(
                        List.of(new OpenedQuestion(roomId, 1)),
                        body.withAnswerWindowMs(120_000),
                        Publication.IMMEDIATELY)
                .get();
        winner.sendAnswer(1, 1_000, secret);

        assertThat(winner.awaitFrame("ruling", 1).at("/winner_entry/choice").asText())
                .isEqualTo(secret);
    }

    @ParameterizedTest
    @EnumSource
    void roomThatOpensAfterTheRevealHasNoVerifiedWinner(Retry retry) throws Exception {
        body = body.withAnswerWindowMs(2_000);
        var early = new BulkOpenRoom(roomId, 1, null);
        var informant = joinRoom("informant", 0);
        createRoom();
        var late = new BulkOpenRoom(roomId, 2, null);
        var cheat = joinRoom("cheat", 0);
        host.openQuestion(roomId, 1, QUESTION).get();
        assertThat(sendOpening(0, new BulkOpenRequest(List.of(early, late), body)))
                .containsExactly(201, 409);
        cheat.sendAnswer(1, 1_000, "a");
        informant.sendAnswer(1, 1_000, secret);
        String choice =
                informant.awaitFrame("ruling", 1).at("/winner_entry/choice").asText();
        awaitRuling(1);

        List<OpenedQuestion> otherRooms = List.of(new OpenedQuestion(early.roomId(), 1));
        List<Integer> statuses = switch (retry) {
            case ALL_ROOMS_ON_ANOTHER_NODE -> sendOpening(1, new BulkOpenRequest(List.of(early, late), body));
            case OTHER_ROOMS_ON_ANOTHER_NODE ->
                sendOpening(1, new BulkOpenRequest(List.of(late), body, null, otherRooms));
            case FAILED_ROOM_ON_THE_SAME_NODE -> sendOpening(0, new BulkOpenRequest(List.of(late), body));
        };
        cheat.sendAnswer(2, 1_000, choice);

        assertThat(statuses).endsWith(201);
        assertThat(awaitRuling(2).winner()).isEqualTo("cheat");
        assertThat(awaitRuling(2).winnerVerified()).isFalse();
        assertThat(host.getAnswer(roomId, 2, "cheat")
                        .get()
                        .evidence()
                        .path("may_follow_reveal")
                        .asBoolean())
                .isTrue();
        cheat.awaitFrame("ruling", 2);
    }

    @Test
    void readOnlyKeyLearnsNoChoiceOfAnOpenQuestion() throws Exception {
        var winner = joinRoom("winner", 0);
        joinRoom("undecided", 0);
        host.openQuestion(roomId, 1, body.withAnswerWindowMs(120_000)).get();
        winner.sendAnswer(1, 1_000, secret);
        winner.awaitFrame("receipt", 1);

        for (String target : listReadTargets()) {
            assertThat(readText(target)).as(target).doesNotContain(secret);
        }
        assertThat(new String(
                        reader.sendWithRetry("GET", createBackupTarget(), null)
                                .get()
                                .body(),
                        ISO_8859_1))
                .contains(roomId)
                .doesNotContain(secret);
        assertThat(reader.getQuestion(roomId, 1).get().answerCount()).isOne();
        assertThat(host.getQuestion(roomId, 1).get().body().correctChoices()).containsExactly(secret);
        assertThat(host.getAnswer(roomId, 1, "winner")
                        .get()
                        .evidence()
                        .get("choice")
                        .asText())
                .isEqualTo(secret);
    }

    private List<String> listReadTargets() {
        String questions = "/v1/rooms/" + roomId + "/questions";
        return List.of(
                questions,
                questions + "/1",
                questions + "/1/ruling",
                questions + "/1/ruling?replica=local",
                questions + "/1/outcome",
                questions + "/1/certificate",
                questions + "/1/answers",
                questions + "/1/answers/winner");
    }

    private String readText(String target) throws Exception {
        return new String(reader.sendOnce(0, "GET", target, null).get().body(), ISO_8859_1);
    }

    private List<Integer> sendOpening(int nodeIndex, BulkOpenRequest request) throws Exception {
        HostResponse response = host.sendOnce(nodeIndex, "POST", "/v1/questions", HostJson.encode(request))
                .get();
        return response.decodeBody(BulkOpenResponse.class).results().stream()
                .map(BulkOpenResult::status)
                .toList();
    }

    private String createBackupTarget() throws Exception {
        String path = "/v1/cluster/shards/" + getPartition();
        return path + "/backup?checkpoint_id="
                + reader.sendWithRetry("POST", path + "/checkpoints", null)
                        .get()
                        .decodeBody(BackupCheckpoint.class)
                        .checkpointId();
    }

    private static Duration measureElapsed(long startNanos) {
        return Duration.ofNanos(System.nanoTime() - startNanos);
    }
}
