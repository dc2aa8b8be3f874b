package io.fairbuzz.client.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fairbuzz.protocol.host.HostJson;
import io.fairbuzz.protocol.host.HostLimits;
import io.fairbuzz.protocol.host.PlayerGrant;
import io.fairbuzz.protocol.host.TokenRequest;
import io.fairbuzz.protocol.host.TokenResponse;
import io.netty.handler.codec.http.HttpMethod;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The kinds of request that the calls for rooms and for shows share. Each is retried on any node. */
record HostRequests(RetryingTransport transport) {
    static final int LONG_POLL_MS = 10_000;
    static final byte[] EMPTY_BODY = new byte[0];

    <T> CompletableFuture<T> readPage(String path, @Nullable String after, int limit, Class<T> type) {
        return readDocument(path + "?" + formatPageQuery(after, limit), type);
    }

    <T> CompletableFuture<T> readDocument(String target, Class<T> type) {
        return sendRead(target, 0).thenApply(response -> response.decodeBody(type));
    }

    CompletableFuture<HostResponse> sendRead(String target, int waitMs) {
        return transport.sendWithRetry(new HostCall(HttpMethod.GET, target, EMPTY_BODY, waitMs, false));
    }

    /** The result is empty for status 202. */
    <T> CompletableFuture<Optional<T>> pollDocument(String target, int waitMs, Class<T> type) {
        return sendRead(target, waitMs)
                .thenApply(response ->
                        response.status() == 202 ? Optional.empty() : Optional.of(response.decodeBody(type)));
    }

    CompletableFuture<HostResponse> sendWrite(HttpMethod method, String target, @Nullable Object body) {
        return transport.sendWithRetry(createWrite(method, target, body));
    }

    /** All attempts share one idempotency key. */
    CompletableFuture<HostResponse> sendKeyedWrite(HttpMethod method, String target, @Nullable Object body) {
        return transport.sendWithRetry(createWrite(method, target, body).withIdempotencyKey());
    }

    /** Sends {@code request} in consecutive batches, and returns the grants in its order. */
    static CompletableFuture<List<PlayerGrant>> createTokens(
            TokenRequest request, Function<TokenRequest, CompletableFuture<HostResponse>> sendBatch) {
        List<String> playerIds = List.copyOf(request.playerIds());
        CompletableFuture<List<PlayerGrant>> result = CompletableFuture.completedFuture(new ArrayList<>());
        for (int start = 0; start < playerIds.size(); start += HostLimits.MAX_TOKEN_COUNT) {
            int end = Math.min(playerIds.size(), start + HostLimits.MAX_TOKEN_COUNT);
            TokenRequest batch = new TokenRequest(playerIds.subList(start, end), request.lifetimeS(), request.role());
            result = result.thenCompose(grants -> sendBatch.apply(batch).thenApply(response -> {
                grants.addAll(response.decodeBody(TokenResponse.class).tokens());
                return grants;
            }));
        }
        return result;
    }

    static HostCall createWrite(HttpMethod method, String target, @Nullable Object body) {
        return new HostCall(method, target, body == null ? EMPTY_BODY : HostJson.encode(body), 0, false);
    }

    static String formatPageQuery(@Nullable String after, int limit) {
        return "limit=" + limit + (after == null ? "" : "&after=" + encodeComponent(after));
    }

    /** A proxy resolves "." and "..", so that removing the player ".." would delete the room. A lone surrogate would become "?". */
    static String encodeSegment(String id) {
        if (id.isEmpty()
                || id.equals(".")
                || id.equals("..")
                || !UTF_8.newEncoder().canEncode(id)) {
            throw new IllegalArgumentException("the ID \"" + id + "\" is not a valid path segment");
        }
        return encodeComponent(id);
    }

    static String encodeComponent(String text) {
        return URLEncoder.encode(text, UTF_8).replace("+", "%20");
    }
}
