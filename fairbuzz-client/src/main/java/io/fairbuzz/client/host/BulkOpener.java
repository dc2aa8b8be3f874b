package io.fairbuzz.client.host;

import io.fairbuzz.protocol.host.BulkOpenRequest;
import io.fairbuzz.protocol.host.BulkOpenResponse;
import io.fairbuzz.protocol.host.BulkOpenResult;
import io.fairbuzz.protocol.host.BulkOpenRoom;
import io.fairbuzz.protocol.host.HostJson;
import io.fairbuzz.protocol.host.HostLimits;
import io.fairbuzz.protocol.host.OpenedQuestion;
import io.fairbuzz.protocol.host.Publication;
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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Splits a bulk opening into requests within the API's limits, and repeats each for its retryable results. */
final class BulkOpener {
    private static final Executor RETRY_DELAY =
            CompletableFuture.delayedExecutor(500, TimeUnit.MILLISECONDS, Runnable::run);

    private static final int SAMPLED_ROOM_COUNT = 16;

    /** The links of all requests of a call, unless that leaves a request without one. */
    private static final int USUAL_LINK_COUNT = 64;

    /** For {@code publish} and {@code other_rooms}. */
    private static final long RESERVED_BYTES = 64 * 1024;

    private final RetryingTransport transport;
    private final Duration retryTimeout;

    BulkOpener(RetryingTransport transport, Duration retryTimeout) {
        this.transport = transport;
        this.retryTimeout = retryTimeout;
    }

    /** What all requests of one call share. {@code sampledRooms} is empty if one request holds every room. */
    private record Call(
            QuestionBody body, @Nullable Publication publish, List<OpenedQuestion> sampledRooms, long deadlineNanos) {
        /** The rooms that other requests open tell the service when the question was first shown. */
        BulkOpenRequest createRequest(List<BulkOpenRoom> rooms, List<BulkOpenRoom> openedRooms) {
            List<OpenedQuestion> otherRooms = Stream.concat(
                            sampledRooms.stream(),
                            sampleRooms(openedRooms, SAMPLED_ROOM_COUNT).stream()
                                    .map(BulkOpener::identifyQuestion))
                    .distinct()
                    .toList();
            return new BulkOpenRequest(rooms, body, publish, otherRooms.isEmpty() ? null : otherRooms);
        }
    }

    CompletableFuture<List<BulkOpenResult>> openQuestions(
            List<BulkOpenRoom> rooms, QuestionBody body, @Nullable Publication publish) {
        List<List<BulkOpenRoom>> batches = splitRooms(rooms, body);
        Call call = new Call(
                body,
                publish,
                batches.size() > 1 ? selectLinks(batches) : List.of(),
                System.nanoTime() + retryTimeout.toNanos());
        CompletableFuture<List<BulkOpenResult>> future = CompletableFuture.completedFuture(new ArrayList<>());
        for (List<BulkOpenRoom> batch : batches) {
            String key = UUID.randomUUID().toString();
            future = future.thenCombine(openBatch(call, batch, List.of(), key), (results, batchResults) -> {
                results.addAll(batchResults);
                return results;
            });
        }
        return future;
    }

    /** Returns rooms of every batch, through which each request learns that another has opened the question. */
    private static List<OpenedQuestion> selectLinks(List<List<BulkOpenRoom>> batches) {
        int countPerBatch = (USUAL_LINK_COUNT + batches.size() - 1) / batches.size();
        List<BulkOpenRoom> links = batches.stream()
                .flatMap(batch -> sampleRooms(batch, countPerBatch).stream())
                .toList();
        return sampleRooms(links, HostLimits.MAX_BULK_ROOM_COUNT - SAMPLED_ROOM_COUNT).stream()
                .map(BulkOpener::identifyQuestion)
                .toList();
    }

    private static OpenedQuestion identifyQuestion(BulkOpenRoom room) {
        return new OpenedQuestion(room.roomId(), room.question());
    }

    /** Returns evenly spaced rooms, starting with the first. */
    private static List<BulkOpenRoom> sampleRooms(List<BulkOpenRoom> rooms, int maxCount) {
        int sampleCount = Math.min(maxCount, rooms.size());
        return IntStream.range(0, sampleCount)
                .mapToObj(index -> rooms.get(index * rooms.size() / sampleCount))
                .toList();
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
                requestBytes = emptyRequestBytes + RESERVED_BYTES;
            }
            batch.add(room);
            requestBytes += roomBytes;
        }
        return batches;
    }

    /** {@code openedRooms} are those that earlier attempts have opened. */
    private CompletableFuture<List<BulkOpenResult>> openBatch(
            Call call, List<BulkOpenRoom> rooms, List<BulkOpenRoom> openedRooms, String key) {
        byte[] json = HostJson.encode(call.createRequest(rooms, openedRooms));
        return transport
                .sendWithRetry(
                        new HostCall(HttpMethod.POST, "/v1/questions?idempotency_key=" + key, json, 0, true),
                        call.deadlineNanos())
                .thenCompose(response -> retryRooms(
                        call,
                        rooms,
                        openedRooms,
                        key,
                        response.decodeBody(BulkOpenResponse.class).results()));
    }

    private CompletableFuture<List<BulkOpenResult>> retryRooms(
            Call call,
            List<BulkOpenRoom> requestedRooms,
            List<BulkOpenRoom> openedRooms,
            String key,
            List<BulkOpenResult> results) {
        List<BulkOpenRoom> rooms = new ArrayList<>();
        List<BulkOpenRoom> allOpenedRooms = new ArrayList<>(openedRooms);
        for (int index = 0; index < results.size(); index++) {
            if (isRetryable(results.get(index))) {
                rooms.add(requestedRooms.get(index));
            } else if (results.get(index).status() < 300) {
                allOpenedRooms.add(requestedRooms.get(index));
            }
        }
        if (rooms.isEmpty() || System.nanoTime() - call.deadlineNanos() >= 0) {
            return CompletableFuture.completedFuture(results);
        }
        return CompletableFuture.completedFuture(rooms)
                .thenComposeAsync(batch -> openBatch(call, batch, allOpenedRooms, key), RETRY_DELAY)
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
