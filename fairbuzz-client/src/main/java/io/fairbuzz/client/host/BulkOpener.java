package io.fairbuzz.client.host;

import io.fairbuzz.protocol.host.BulkOpenRequest;
import io.fairbuzz.protocol.host.BulkOpenResponse;
import io.fairbuzz.protocol.host.BulkOpenResult;
import io.fairbuzz.protocol.host.BulkOpenRoom;
import io.fairbuzz.protocol.host.HostJson;
import io.fairbuzz.protocol.host.HostLimits;
import io.fairbuzz.protocol.host.QuestionBody;
import io.netty.handler.codec.http.HttpMethod;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Splits a bulk opening into requests within the API's limits, and repeats each for its retryable results. */
final class BulkOpener {
    private static final Executor RETRY_DELAY =
            CompletableFuture.delayedExecutor(500, TimeUnit.MILLISECONDS, Runnable::run);

    private final RetryingTransport transport;
    private final Duration retryTimeout;

    BulkOpener(RetryingTransport transport, Duration retryTimeout) {
        this.transport = transport;
        this.retryTimeout = retryTimeout;
    }

    CompletableFuture<List<BulkOpenResult>> openQuestions(List<BulkOpenRoom> rooms, QuestionBody body) {
        long deadlineNanos = System.nanoTime() + retryTimeout.toNanos();

        CompletableFuture<List<BulkOpenResult>> future = CompletableFuture.completedFuture(new ArrayList<>());
        for (List<BulkOpenRoom> batch : splitRooms(rooms, body)) {
            String key = UUID.randomUUID().toString();
            future = future.thenCombine(openBatch(batch, body, key, deadlineNanos), (results, batchResults) -> {
                results.addAll(batchResults);
                return results;
            });
        }
        return future;
    }

    private static List<List<BulkOpenRoom>> splitRooms(List<BulkOpenRoom> rooms, QuestionBody body) {
        int emptyRequestBytes = HostJson.encode(new BulkOpenRequest(List.of(), body)).length;
        int maxRoomCount = Math.min(HostLimits.MAX_BULK_ROOM_COUNT, HostLimits.MAX_BULK_BYTES / emptyRequestBytes);
        List<List<BulkOpenRoom>> batches = new ArrayList<>();
        List<BulkOpenRoom> batch = new ArrayList<>();
        long requestBytes = 0;
        for (BulkOpenRoom room : rooms) {
            int roomBytes = HostJson.encode(room).length + 1;
            if (batches.isEmpty()
                    || batch.size() >= maxRoomCount
                    || requestBytes + roomBytes > HostLimits.MAX_BODY_BYTES) {
                batch = new ArrayList<>();
                batches.add(batch);
                requestBytes = emptyRequestBytes;
            }
            batch.add(room);
            requestBytes += roomBytes;
        }
        return batches;
    }

    private CompletableFuture<List<BulkOpenResult>> openBatch(
            List<BulkOpenRoom> rooms, QuestionBody body, String key, long deadlineNanos) {
        byte[] json = HostJson.encode(new BulkOpenRequest(rooms, body));
        return transport
                .sendWithRetry(
                        new HostCall(HttpMethod.POST, "/v1/questions?idempotency_key=" + key, json, 0, true),
                        deadlineNanos)
                .thenCompose(response -> retryRooms(
                        rooms, response.decodeBody(BulkOpenResponse.class).results(), body, key, deadlineNanos));
    }

    private CompletableFuture<List<BulkOpenResult>> retryRooms(
            List<BulkOpenRoom> requestedRooms,
            List<BulkOpenResult> results,
            QuestionBody body,
            String key,
            long deadlineNanos) {
        List<BulkOpenRoom> rooms = IntStream.range(0, results.size())
                .filter(index -> isRetryable(results.get(index)))
                .mapToObj(requestedRooms::get)
                .toList();
        if (rooms.isEmpty() || System.nanoTime() - deadlineNanos >= 0) {
            return CompletableFuture.completedFuture(results);
        }
        return CompletableFuture.completedFuture(rooms)
                .thenComposeAsync(batch -> openBatch(batch, body, key, deadlineNanos), RETRY_DELAY)
                .thenApply(retryResults -> {
                    Iterator<BulkOpenResult> replacements = retryResults.iterator();
                    return results.stream()
                            .map(result -> isRetryable(result) ? replacements.next() : result)
                            .toList();
                })
                // The other rooms have opened, and these keep their retryable status.
                .exceptionally(failure -> results);
    }

    /** {@code data_may_be_lost} is permanent, and retrying it would withhold the other rooms' results. */
    private static boolean isRetryable(BulkOpenResult result) {
        return HostResponse.isRetryable(result.status()) && !"data_may_be_lost".equals(result.code());
    }
}
