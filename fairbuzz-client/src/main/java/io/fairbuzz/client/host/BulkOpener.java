package io.fairbuzz.client.host;

import io.fairbuzz.protocol.host.BulkOpenRequest;
import io.fairbuzz.protocol.host.BulkOpenResponse;
import io.fairbuzz.protocol.host.BulkOpenResult;
import io.fairbuzz.protocol.host.HostJson;
import io.fairbuzz.protocol.host.HostLimits;
import io.fairbuzz.protocol.host.OpenedQuestion;
import io.fairbuzz.protocol.host.QuestionBody;
import io.netty.handler.codec.http.HttpMethod;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** Splits a bulk opening into requests within the API's limits, and repeats each for its rooms with 429 or 503. */
final class BulkOpener {
    private static final Executor RETRY_DELAY =
            CompletableFuture.delayedExecutor(500, TimeUnit.MILLISECONDS, Runnable::run);

    private final RetryingTransport transport;
    private final Duration retryTimeout;

    BulkOpener(RetryingTransport transport, Duration retryTimeout) {
        this.transport = transport;
        this.retryTimeout = retryTimeout;
    }

    CompletableFuture<List<BulkOpenResult>> openQuestions(List<OpenedQuestion> rooms, QuestionBody body) {
        long deadlineNanos = System.nanoTime() + retryTimeout.toNanos();
        int batchSize = Math.min(
                HostLimits.MAX_BULK_ROOM_COUNT, Math.max(1, HostLimits.MAX_BULK_BYTES / HostJson.encode(body).length));
        CompletableFuture<List<BulkOpenResult>> future = CompletableFuture.completedFuture(new ArrayList<>());
        for (int start = 0; start < rooms.size(); start += batchSize) {
            List<OpenedQuestion> batch = rooms.subList(start, Math.min(rooms.size(), start + batchSize));
            future = future.thenCombine(openBatch(batch, body, deadlineNanos), (results, batchResults) -> {
                results.addAll(batchResults);
                return results;
            });
        }
        return future;
    }

    private CompletableFuture<List<BulkOpenResult>> openBatch(
            List<OpenedQuestion> rooms, QuestionBody body, long deadlineNanos) {
        byte[] json = HostJson.encode(new BulkOpenRequest(rooms, body));
        return transport
                .sendWithRetry(new HostCall(HttpMethod.POST, "/v1/questions", json, 0, true))
                .thenCompose(response ->
                        retryRooms(response.decodeBody(BulkOpenResponse.class).results(), body, deadlineNanos));
    }

    private CompletableFuture<List<BulkOpenResult>> retryRooms(
            List<BulkOpenResult> results, QuestionBody body, long deadlineNanos) {
        List<OpenedQuestion> rooms = results.stream()
                .filter(result -> HostResponse.isRetryable(result.status()))
                .map(result -> new OpenedQuestion(result.roomId(), result.question()))
                .toList();
        if (rooms.isEmpty() || System.nanoTime() - deadlineNanos >= 0) {
            return CompletableFuture.completedFuture(results);
        }
        return CompletableFuture.completedFuture(rooms)
                .thenComposeAsync(batch -> openBatch(batch, body, deadlineNanos), RETRY_DELAY)
                .thenApply(retryResults -> {
                    Iterator<BulkOpenResult> replacements = retryResults.iterator();
                    return results.stream()
                            .map(result -> HostResponse.isRetryable(result.status()) ? replacements.next() : result)
                            .toList();
                });
    }
}
