package io.fairbuzz.loadtest.generator;

import com.fasterxml.jackson.databind.JsonNode;
import io.fairbuzz.client.host.HostApiException;
import io.fairbuzz.client.host.HostClient;
import io.fairbuzz.client.host.HostResponse;
import io.fairbuzz.loadtest.history.JudgementHistory;
import io.fairbuzz.loadtest.history.QuestionRecord;
import io.fairbuzz.loadtest.history.RoomHistory;
import io.fairbuzz.protocol.host.CreatedRoom;
import io.fairbuzz.protocol.host.FeedEvent;
import io.fairbuzz.protocol.host.FeedEventPage;
import io.fairbuzz.protocol.host.HostJson;
import io.fairbuzz.protocol.host.Judgement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Judges each question of one room as soon as it is ruled, and deletes a room without players in each round, so that both requests meet the round's fault. Its methods block.
 */
final class JudgementDriver {
    private static final String REASON = "load test";
    private static final long RETRY_TIMEOUT_MICROS = 180_000_000;
    private static final long RETRY_INTERVAL_MICROS = 100_000;

    private final HostClient client;
    private final RoomHistory room;
    private final SplittableRandom random;
    private final JudgementHistory history = new JudgementHistory();

    JudgementDriver(HostClient client, RoomHistory room, SplittableRandom random) {
        this.client = client;
        this.room = room;
        this.random = random;
        room.judgements = history;
    }

    /** Returns the events of all partitions, by room ID. */
    static Map<String, List<FeedEvent>> readFeeds(HostClient client) throws InterruptedException {
        List<FeedEvent> events = new ArrayList<>();
        for (String partition : callWithRetry(client::listFeedPartitions)) {
            String cursor = null;
            while (true) {
                String after = cursor;
                FeedEventPage page = callWithRetry(() -> client.readFeedEvents(partition, after, 0, 1000));
                events.addAll(page.events());
                cursor = page.cursor();
                if (cursor.equals(after)) {
                    break;
                }
            }
        }
        return events.stream().collect(Collectors.groupingBy(FeedEvent::roomId));
    }

    void playRounds() {
        try {
            for (QuestionRecord question : room.questions) {
                String roomId = createRuledRoom(question.round);
                TimeUnit.MICROSECONDS.sleep(
                        question.scheduledAt + random.nextLong(-100_000, 900_000) - RunClock.getTimeMicros());
                // A deletion that meets the fault would delay the judgement beyond it, so the order alternates.
                if (random.nextBoolean()) {
                    deleteRoom(roomId);
                    judgeQuestion(question);
                } else {
                    judgeQuestion(question);
                    deleteRoom(roomId);
                }
            }
        } catch (CompletionException | InterruptedException exception) {
            history.failure = exception.toString();
        }
    }

    /** Call it after the last fault. */
    void readResults(Map<String, List<FeedEvent>> eventsByRoom, int nodeCount) throws InterruptedException {
        history.events.addAll(eventsByRoom.getOrDefault(room.roomId, List.of()));
        try {
            for (Judgement judgement : history.acknowledged) {
                readOutcome(judgement);
                readWinnerAnswer(judgement);
            }
            for (QuestionRecord question : room.questions) {
                question.outcome = callWithRetry(() -> client.getOutcome(room.roomId, question.round));
            }
            for (JudgementHistory.Deletion deletion : history.deletions) {
                history.events.addAll(eventsByRoom.getOrDefault(deletion.roomId(), List.of()));
                readDeletedRuling(deletion);
                for (int nodeIndex = 0; nodeIndex < nodeCount; nodeIndex++) {
                    deletion.localStatuses()
                            .add(client.sendOnce(nodeIndex, "GET", getRulingPath(deletion) + "?replica=local", null)
                                    .thenApply(HostResponse::status)
                                    .exceptionally(_ -> 0)
                                    .join());
                }
            }
        } catch (CompletionException exception) {
            history.failure = exception.toString();
        }
    }

    private String createRuledRoom(int round) throws InterruptedException {
        byte[] request = HostJson.encode(Map.of("idempotency_key", room.roomId + "/" + round));
        String roomId = callWithRetry(() -> client.sendWithRetry("POST", "/v1/rooms", request)
                .thenApply(response -> response.decodeBody(CreatedRoom.class).roomId()));
        JsonNode body = HostJson.MAPPER.valueToTree(Map.of("prompt", "", "answer_window_ms", 100));
        callWithRetry(() -> client.openQuestion(roomId, 1, body));
        callWithRetry(() -> client.awaitRuling(roomId, 1));
        return roomId;
    }

    private void deleteRoom(String roomId) throws InterruptedException {
        callWithRetry(() -> client.deleteRoom(roomId));
        history.deletions.add(new JudgementHistory.Deletion(roomId, new ArrayList<>(), new ArrayList<>()));
        readDeletedRuling(history.deletions.getLast());
    }

    private void judgeQuestion(QuestionRecord question) throws InterruptedException {
        while (question.openedAt == 0 && RunClock.getTimeMicros() < question.scheduledAt + RETRY_TIMEOUT_MICROS) {
            TimeUnit.MICROSECONDS.sleep(RETRY_INTERVAL_MICROS);
        }
        String winner = callWithRetry(() -> client.awaitRuling(room.roomId, question.round))
                .winner();
        if (winner != null) {
            recordJudgement(callWithRetry(() -> client.disqualifyPlayer(room.roomId, question.round, winner, REASON)));
        }
        if (random.nextInt(3) == 0) {
            recordJudgement(callWithRetry(() -> client.voidQuestion(room.roomId, question.round, REASON)));
        }
    }

    private void recordJudgement(Judgement judgement) throws InterruptedException {
        history.acknowledged.add(judgement);
        readOutcome(judgement);
    }

    private void readOutcome(Judgement judgement) throws InterruptedException {
        history.reads.add(new JudgementHistory.OutcomeRead(
                judgement, callWithRetry(() -> client.getOutcome(room.roomId, judgement.question()))));
    }

    private void readWinnerAnswer(Judgement judgement) throws InterruptedException {
        String winner = judgement.winner();
        if (winner != null
                && callWithRetry(() -> client.getAnswer(room.roomId, judgement.question(), winner))
                        .status()
                        .equals("unranked")) {
            history.unrankedAnswers.add(new JudgementHistory.UnrankedAnswer(judgement.question(), winner));
        }
    }

    private void readDeletedRuling(JudgementHistory.Deletion deletion) throws InterruptedException {
        deletion.readStatuses()
                .add(callWithRetry(() -> client.sendWithRetry("GET", getRulingPath(deletion), null)
                        .thenApply(
                                response -> (response.isRetryable() ? response.requireSuccess() : response).status())));
    }

    private static String getRulingPath(JudgementHistory.Deletion deletion) {
        return "/v1/rooms/" + deletion.roomId() + "/questions/1/ruling";
    }

    /** Outlasts faults that exceed the client's own retry timeout. Throws at once for a definite refusal. */
    private static <T> T callWithRetry(Supplier<CompletableFuture<T>> call) throws InterruptedException {
        long deadlineAt = RunClock.getTimeMicros() + RETRY_TIMEOUT_MICROS;
        while (true) {
            try {
                return call.get().join();
            } catch (CompletionException exception) {
                boolean isDefinite = exception.getCause() instanceof HostApiException refusal
                        && refusal.getProblem().status() != 429
                        && refusal.getProblem().status() != 503;
                if (isDefinite || RunClock.getTimeMicros() > deadlineAt) {
                    throw exception;
                }
            }
            TimeUnit.MICROSECONDS.sleep(RETRY_INTERVAL_MICROS);
        }
    }
}
