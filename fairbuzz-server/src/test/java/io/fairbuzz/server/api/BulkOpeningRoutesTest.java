package io.fairbuzz.server.api;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.host.QuestionId;
import io.fairbuzz.protocol.host.BulkOpenResponse;
import io.fairbuzz.protocol.host.BulkOpenResult;
import io.fairbuzz.protocol.host.HostJson;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** All rooms are in one scripted shard. */
@Timeout(60)
class BulkOpeningRoutesTest {
    private static final String PUNCTUAL = "r1-000000000000000a";
    private static final String LATE = "r1-000000000000000b";
    private static final String LATER = "r1-000000000000000c";
    private static final String CLOSED = "r1-000000000000000d";

    @AutoClose
    private final ApiServer server = new ApiServer().admitEveryWrite();

    /** Each opening releases the first of them. */
    private final List<QuestionId> withheld = new CopyOnWriteArrayList<>();

    private final Set<String> busyRoomIds = ConcurrentHashMap.newKeySet();
    private final List<List<String>> openedRoomIds = new CopyOnWriteArrayList<>();
    private final Map<QuestionId, Long> revealTimes = new ConcurrentHashMap<>();
    private List<QuestionId> linkedQuestions = List.of();
    private Map<String, Object> questionBody = Map.of("prompt", "?", "correct_choices", List.of("b"));
    private volatile long secretMicros = 600_000_000;

    @BeforeEach
    void scriptShard() {
        server.cluster.raiseProtocolVersion();
        server.shard = request -> completedFuture(serveRequest(request));
    }

    @Test
    void eachRoomWaitsOnlyForItsOwnRelease() throws Exception {
        withheld.addAll(List.of(new QuestionId(LATE, 1), new QuestionId(LATER, 1)));

        List<Integer> statuses =
                openQuestions(new QuestionId(LATER, 2), new QuestionId(LATE, 2), new QuestionId(PUNCTUAL, 2));

        assertThat(statuses).containsExactly(201, 201, 201);
        assertThat(openedRoomIds).containsExactly(List.of(PUNCTUAL), List.of(LATE), List.of(LATER));
    }

    @Test
    void splitOpeningWaitsOnlyUntilALinkedRoomCanOpen() throws Exception {
        withheld.addAll(List.of(new QuestionId(LATE, 1), new QuestionId(LATER, 1)));
        linkedQuestions = List.of(new QuestionId(LATE, 2), new QuestionId(LATER, 2), new QuestionId(CLOSED, 2));
        server.shard = request -> {
            if (request instanceof HostRequest.GetWithheldRulings && openedRoomIds.isEmpty()) {
                withheld.remove(new QuestionId(LATE, 1));
            }
            if (request instanceof HostRequest.OpenQuestions) {
                assertThat(withheld).containsExactly(new QuestionId(LATER, 1));
            }
            return completedFuture(serveRequest(request));
        };

        assertThat(openQuestions(new QuestionId(PUNCTUAL, 2))).containsExactly(201);
    }

    @Test
    void retryOfAFailedRoomInheritsTheReveal() throws Exception {
        failLateRoomBesideAReveal();

        openQuestions(new QuestionId(LATE, 2));

        assertThat(revealTimes.get(new QuestionId(LATE, 2))).isNotPositive();
    }

    @Test
    void nextQuestionWithAnEqualBodyInheritsNoRevealFromARoomThatSkipped() throws Exception {
        failLateRoomBesideAReveal();

        openQuestions(new QuestionId(LATE, 2), new QuestionId(PUNCTUAL, 3));

        assertThat(revealTimes.get(new QuestionId(PUNCTUAL, 3))).isPositive();
    }

    @Test
    void splitOpeningWhoseLinksAllRefuseHasNoSecret() throws Exception {
        linkedQuestions = List.of(new QuestionId(CLOSED, 2));

        assertThat(openQuestions(new QuestionId(PUNCTUAL, 2))).containsExactly(201);

        assertThat(revealTimes.get(new QuestionId(PUNCTUAL, 2))).isLessThan(secretMicros / 2);
    }

    @Test
    void requestWhoseOwnLinksRefuseOpensOnlyAfterAnotherRequest() throws Exception {
        linkedQuestions = List.of(new QuestionId(CLOSED, 2), new QuestionId(LATE, 2));
        questionBody = Map.of("prompt", "?", "correct_choices", List.of("b"), "answer_window_ms", 120_000);
        QuestionId[] questions = {new QuestionId(CLOSED, 2), new QuestionId(PUNCTUAL, 2)};
        assertThat(sendOpening(questions).statusCode()).isEqualTo(503);
        assertThat(openedRoomIds).isEmpty();

        server.shard = request -> {
            HostReply reply = serveRequest(request);
            secretMicros = 119_000_000;
            return completedFuture(reply);
        };
        assertThat(openQuestions(questions)).endsWith(201);
        assertThat(revealTimes.get(new QuestionId(PUNCTUAL, 2))).isPositive();
    }

    @Test
    void newPrimaryGetsTheRevealTimeOnItsOwnClock() throws Exception {
        long successorReading = 5_000_000_000L;
        server.shard = request -> completedFuture(
                request instanceof HostRequest.OpenQuestions open
                                && open.reveal().clockId() != 2
                        ? new HostReply.OpeningsPrepared(2, successorReading, 0)
                        : serveRequest(request));

        assertThat(openQuestions(new QuestionId(PUNCTUAL, 2))).containsExactly(201);

        assertThat(revealTimes.get(new QuestionId(PUNCTUAL, 2)) - successorReading)
                .isBetween(secretMicros / 2, secretMicros);
    }

    @Test
    void openingThatWithholdsNothingIsSurveyedToo() throws Exception {
        questionBody = Map.of("prompt", "?");

        openQuestions(new QuestionId(PUNCTUAL, 2));

        assertThat(revealTimes.get(new QuestionId(PUNCTUAL, 2))).isPositive();
        assertThat(server.shardRequests)
                .last()
                .isInstanceOfSatisfying(
                        HostRequest.OpenQuestions.class,
                        open -> assertThat(open.reveal()
                                        .applyTo(open.settings(), 1, 0)
                                        .withholding())
                                .isNull());
    }

    @Test
    void releaseIsRepeatedUntilItTakesEffect() throws Exception {
        var deferral = new HostReply.WithheldRulings(List.of(new QuestionId(LATE, 1)));
        AtomicInteger releaseCount = new AtomicInteger();
        server.shard = request -> completedFuture(
                switch (request) {
                    case HostRequest.GetRuling _ -> new HostReply.RulingPage(RulingEncoderTest.SUMMARY, List.of());
                    case HostRequest.ReleaseRuling _
                    when releaseCount.incrementAndGet() == 3 -> new HostReply.Created(false);
                    default -> deferral;
                });
        String body = HostJson.MAPPER.writeValueAsString(Map.of("rooms", describeRooms(deferral.questions())));

        assertThat(server.call("POST", "/v1/releases", body).statusCode()).isEqualTo(204);
        assertThat(releaseCount).hasValue(3);
    }

    @Test
    void repeatedBuzzerBodyIsARetryOnlyForFailedRoomsAlone() throws Exception {
        questionBody = Map.of("prompt", "Buzz!");
        failLateRoomBesideAReveal();

        openQuestions(new QuestionId(LATE, 2), new QuestionId(LATER, 1));
        assertThat(revealTimes.get(new QuestionId(LATER, 1))).isPositive();

        openQuestions(new QuestionId(LATE, 2));
        assertThat(revealTimes.get(new QuestionId(LATE, 2))).isNotPositive();
    }

    private void failLateRoomBesideAReveal() throws Exception {
        busyRoomIds.add(LATE);
        secretMicros = 0;
        assertThat(openQuestions(new QuestionId(LATE, 2), new QuestionId(PUNCTUAL, 2)))
                .containsExactly(409, 201);
        busyRoomIds.clear();
        secretMicros = 600_000_000;
    }

    private HttpResponse<String> sendOpening(QuestionId... questions) throws Exception {
        String body = HostJson.MAPPER.writeValueAsString(Map.of(
                "rooms",
                describeRooms(List.of(questions)),
                "other_rooms",
                describeRooms(linkedQuestions),
                "body",
                questionBody));
        return server.call("POST", "/v1/questions", body);
    }

    private List<Integer> openQuestions(QuestionId... questions) throws Exception {
        return HostJson.MAPPER.readValue(sendOpening(questions).body(), BulkOpenResponse.class).results().stream()
                .map(BulkOpenResult::status)
                .toList();
    }

    private static List<Map<String, Object>> describeRooms(List<QuestionId> questions) {
        return questions.stream()
                .map(id -> Map.<String, Object>of("room_id", id.roomId(), "question", id.question()))
                .toList();
    }

    private HostReply serveRequest(HostRequest request) {
        return switch (request) {
            case HostRequest.GetWithheldRulings read ->
                new HostReply.WithheldRulings(withheld.stream()
                        .filter(id -> read.question() == null || id.equals(read.question()))
                        .toList());
            case HostRequest.PrepareOpenings prepare
            when !listBlocking(prepare.questions()).isEmpty() ->
                new HostReply.WithheldRulings(listBlocking(prepare.questions()));
            case HostRequest.PrepareOpenings prepare ->
                new HostReply.OpeningsPrepared(
                        1,
                        0,
                        secretMicros,
                        prepare.linkedQuestions().stream()
                                .filter(id -> !id.roomId().equals(CLOSED))
                                .toList());
            case HostRequest.OpenQuestions open
            when !listBlocking(open.questions()).isEmpty() ->
                new HostReply.WithheldRulings(listBlocking(open.questions()));
            case HostRequest.OpenQuestions open -> openRooms(open);
            default -> throw new IllegalArgumentException("request=" + request);
        };
    }

    private List<QuestionId> listBlocking(List<QuestionId> questions) {
        return questions.stream()
                .map(id -> new QuestionId(id.roomId(), id.question() - 1))
                .filter(withheld::contains)
                .toList();
    }

    private HostReply openRooms(HostRequest.OpenQuestions open) {
        openedRoomIds.add(open.questions().stream().map(QuestionId::roomId).toList());
        if (!withheld.isEmpty()) {
            withheld.removeFirst();
        }
        List<HostReply> replies = new ArrayList<>();
        for (QuestionId id : open.questions()) {
            revealTimes.put(id, open.reveal().earliestAt());
            replies.add(
                    busyRoomIds.contains(id.roomId())
                            ? new HostReply.Failure(HostReply.Reason.PREVIOUS_QUESTION_OPEN)
                            : new HostReply.Created(false));
        }
        return new HostReply.Replies(replies);
    }
}
