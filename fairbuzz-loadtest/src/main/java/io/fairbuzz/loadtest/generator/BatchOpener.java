package io.fairbuzz.loadtest.generator;

import com.fasterxml.jackson.databind.JsonNode;
import io.fairbuzz.client.host.HostClient;
import io.fairbuzz.loadtest.workload.Workload;
import io.fairbuzz.protocol.host.BulkOpenResponse;
import io.fairbuzz.protocol.host.HostJson;
import io.fairbuzz.protocol.host.OpenedQuestion;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Opens the questions that are due together with one {@code POST /v1/questions}. Confined to {@code executor}. */
final class BatchOpener {
    private record Batch(List<OpenedQuestion> rooms, CompletableFuture<BulkOpenResponse> response) {}

    private final HostClient client;
    private final Workload workload;
    private final Executor executor;
    private final Map<Integer, Batch> unsentBatchesByRound = new HashMap<>();

    /** {@code executor} must run the tasks that are already due before a new one. */
    BatchOpener(HostClient client, Workload workload, Executor executor) {
        this.client = client;
        this.workload = workload;
        this.executor = executor;
    }

    /** Completes with whether the question has opened, and never fails. */
    CompletableFuture<Boolean> openQuestion(String roomId, int round) {
        Batch batch = unsentBatchesByRound.computeIfAbsent(round, this::scheduleBatch);
        int index = batch.rooms().size();
        batch.rooms().add(new OpenedQuestion(roomId, round));
        if (batch.rooms().size() == workload.host().batchSize()) {
            unsentBatchesByRound.remove(round);
        }
        return batch.response()
                .thenApply(response -> response.results().get(index).status() / 100 == 2)
                .exceptionally(_ -> false);
    }

    private Batch scheduleBatch(int round) {
        List<OpenedQuestion> rooms = new ArrayList<>();
        JsonNode body = workload.question().buildBody(round);
        return new Batch(
                rooms,
                CompletableFuture.runAsync(() -> unsentBatchesByRound.remove(round), executor)
                        .thenCompose(_ -> client.sendWithRetry(
                                "POST", "/v1/questions", HostJson.encode(Map.of("rooms", rooms, "body", body))))
                        .thenApply(response -> response.decodeBody(BulkOpenResponse.class)));
    }
}
