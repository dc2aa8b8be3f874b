package io.fairbuzz.client.host;

import io.fairbuzz.protocol.host.BulkMediaResponse;
import io.fairbuzz.protocol.host.FencingGroups;
import io.fairbuzz.protocol.host.FencingTokenResponse;
import io.fairbuzz.protocol.host.HostJson;
import io.fairbuzz.protocol.host.HostLimits;
import io.netty.handler.codec.http.HttpMethod;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Sends a write with a fencing token, and again with a new one while the token is stale, until {@code retryTimeout}. All
 * attempts share one idempotency key, so the write takes effect once.
 */
record FencedWriter(RetryingTransport transport, Duration retryTimeout) {
    private static final String TOKEN_PARAMETER = "fencing_token";

    /** A POST to {@code path}. {@code createBody} takes the room IDs of one request. */
    record Announcement(String path, Function<List<String>, Object> createBody) {}

    CompletableFuture<HostResponse> sendWrite(String scopePath, HostCall write) {
        return sendWrite(
                new HostCall(HttpMethod.GET, scopePath + "/fencing-token", new byte[0], 0, false),
                write.withIdempotencyKey(),
                System.nanoTime());
    }

    /** Sends one request for each group of {@code roomIds} that shares a token. */
    CompletableFuture<List<BulkMediaResponse.Failure>> announceToRooms(
            List<String> roomIds, Announcement announcement) {
        CompletableFuture<List<BulkMediaResponse.Failure>> result =
                CompletableFuture.completedFuture(new ArrayList<>());
        String key = UUID.randomUUID().toString();
        for (int start = 0; start < roomIds.size(); start += HostLimits.MAX_BULK_ROOM_COUNT) {
            List<String> batch =
                    roomIds.subList(start, Math.min(roomIds.size(), start + HostLimits.MAX_BULK_ROOM_COUNT));
            result = result.thenCombine(
                    announceToBatch(List.copyOf(batch), announcement, key, System.nanoTime()),
                    FencedWriter::appendFailures);
        }
        return result;
    }

    private static List<BulkMediaResponse.Failure> appendFailures(
            List<BulkMediaResponse.Failure> failures, List<BulkMediaResponse.Failure> added) {
        failures.addAll(added);
        return failures;
    }

    private CompletableFuture<HostResponse> sendWrite(HostCall tokenRead, HostCall write, long startNanos) {
        return transport
                .sendWithRetry(tokenRead)
                .thenCompose(response ->
                        transport.sendWithRetry(write.withParameter(TOKEN_PARAMETER, decodeToken(response))))
                .thenCompose(response -> needsNewToken(response, startNanos)
                        ? sendWrite(tokenRead, write, startNanos)
                        : CompletableFuture.completedFuture(response));
    }

    private CompletableFuture<List<BulkMediaResponse.Failure>> announceToBatch(
            List<String> roomIds, Announcement announcement, String key, long startNanos) {
        return transport
                .sendWithRetry(createPost("/v1/fencing-tokens", Map.of("room_ids", roomIds)))
                .thenCompose(response -> {
                    // Release 0.3.0 lacks the route.
                    List<FencingGroups.Group> groups = response.status() == 404
                            ? List.of(new FencingGroups.Group(roomIds, null))
                            : response.decodeBody(FencingGroups.class).groups();
                    CompletableFuture<List<BulkMediaResponse.Failure>> result =
                            CompletableFuture.completedFuture(new ArrayList<>());
                    for (FencingGroups.Group group : groups) {
                        result = result.thenCombine(
                                announceToGroup(group, announcement, key, startNanos), FencedWriter::appendFailures);
                    }
                    return result;
                });
    }

    private CompletableFuture<List<BulkMediaResponse.Failure>> announceToGroup(
            FencingGroups.Group group, Announcement announcement, String key, long startNanos) {
        if (Boolean.TRUE.equals(group.unavailable())) {
            return announceToBatch(group.roomIds(), announcement, key, startNanos);
        }
        return transport
                .sendWithRetry(createPost(
                                announcement.path() + "?idempotency_key=" + key,
                                announcement.createBody().apply(group.roomIds()))
                        .withParameter(TOKEN_PARAMETER, group.fencingToken()))
                .thenCompose(response -> needsNewToken(response, startNanos)
                        ? announceToBatch(group.roomIds(), announcement, key, startNanos)
                        : CompletableFuture.completedFuture(
                                response.decodeBody(BulkMediaResponse.class).failures()));
    }

    private static HostCall createPost(String target, Object body) {
        return new HostCall(HttpMethod.POST, target, HostJson.encode(body), 0, false);
    }

    /** There is no token until every node runs release 0.3.0, nor for a missing or deleted room, which the write reports. */
    private static @Nullable String decodeToken(HostResponse response) {
        return response.status() == 404 || response.status() == 410
                ? null
                : response.decodeBody(FencingTokenResponse.class).fencingToken();
    }

    private boolean needsNewToken(HostResponse response, long startNanos) {
        return response.status() == 409
                && "stale_fencing_token"
                        .equals(new HostApiException(response).getProblem().code())
                && System.nanoTime() - startNanos < retryTimeout.toNanos();
    }
}
