package io.fairbuzz.server.api.calls;

import io.fairbuzz.core.host.FencingToken;
import io.fairbuzz.protocol.host.FencingTokenResponse;
import io.fairbuzz.protocol.host.HostLimits;
import io.fairbuzz.server.api.http.ApiException;
import io.fairbuzz.server.api.http.ApiRequest;
import io.fairbuzz.server.api.http.Cancellation;
import io.fairbuzz.server.api.http.ErrorCode;
import io.fairbuzz.server.api.http.Responses;
import io.fairbuzz.server.api.json.RequestDecoder;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Sends writes through one leader's {@link io.fairbuzz.core.host.WriteFence}. For a request without the parameter
 * {@code fencing_token}, it takes a token and then checks that the client still waits. So that token, too, precedes
 * whatever the client does after abandoning the request. For one without {@code idempotency_key}, it generates a key,
 * which covers the node's own attempts.
 */
public record FencedWrites(Supplier<CompletableFuture<FencingToken>> tokenSource) {
    private static final String PARAMETER = "fencing_token";
    private static final String KEY_PARAMETER = "idempotency_key";
    private static final Pattern TOKEN_FORMAT = Pattern.compile("([0-9]{1,18})-([0-9]{1,18})");
    private static final long RETRY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

    @FunctionalInterface
    public interface Write<T> {
        /** The result is empty if {@code token} is stale. */
        CompletableFuture<Optional<T>> sendWrite(FencingToken token, String idempotencyKey);
    }

    public CompletableFuture<FullHttpResponse> serveToken() {
        return readToken()
                .thenApply(token -> Responses.createJson(HttpResponseStatus.OK, new FencingTokenResponse(token)));
    }

    /** Returns a value for the parameter {@code fencing_token}. */
    CompletableFuture<String> readToken() {
        return tokenSource.get().thenApply(token -> token.term() + "-" + token.writeCount());
    }

    /** A token is valid in one shard only, so a request for {@code shardCount > 1} shards must have none. */
    public static void checkTokenScope(ApiRequest request, int shardCount) {
        String token = request.findQueryParameter(PARAMETER);
        if (token != null && shardCount > 1) {
            throw ApiException.createFieldError(
                    PARAMETER, "absent unless all rooms are in one group of POST /v1/fencing-tokens", token);
        }
    }

    /** Must be called on the thread of the request's handler. */
    public <T> CompletableFuture<T> submitWrite(ApiRequest request, Write<T> write) {
        FencingToken token = parseToken(request.findQueryParameter(PARAMETER));
        String key = Objects.requireNonNullElseGet(
                findClientKey(request), () -> UUID.randomUUID().toString());
        if (token == null) {
            return submitWithNewToken(
                    newToken -> write.sendWrite(newToken, key), Cancellation.getCurrent(), System.nanoTime());
        }
        return write.sendWrite(token, key)
                .thenApply(
                        result -> result.orElseThrow(
                                () -> new ApiException(
                                        ErrorCode.STALE_FENCING_TOKEN,
                                        "another write or a failover followed this fencing_token; an earlier attempt may have taken effect, but this one had none")));
    }

    private <T> CompletableFuture<T> submitWithNewToken(
            Function<FencingToken, CompletableFuture<Optional<T>>> write, Cancellation cancellation, long startNanos) {
        if (System.nanoTime() - startNanos > RETRY_TIMEOUT_NANOS) {
            throw new ApiException(
                    ErrorCode.UNAVAILABLE,
                    "other writes or a failover preceded every attempt; the request is safe to retry");
        }
        return tokenSource
                .get()
                .thenCompose(token -> cancellation.confirmConnected().thenCompose(_ -> write.apply(token)))
                .thenCompose(result -> result.map(CompletableFuture::completedFuture)
                        .orElseGet(() -> submitWithNewToken(write, cancellation, startNanos)));
    }

    /** Returns the key of a creation: its field {@code bodyKey}, or else the query parameter that other writes have. */
    public static @Nullable String findCreationKey(ApiRequest request, @Nullable String bodyKey) {
        return bodyKey == null ? findClientKey(request) : bodyKey;
    }

    private static @Nullable String findClientKey(ApiRequest request) {
        String clientKey = request.findQueryParameter(KEY_PARAMETER);
        if (clientKey != null && !HostLimits.isValidName(clientKey)) {
            throw ApiException.createFieldError(KEY_PARAMETER, RequestDecoder.NAME_REQUIREMENT, clientKey);
        }
        return clientKey;
    }

    private static @Nullable FencingToken parseToken(@Nullable String text) {
        if (text == null) {
            return null;
        }
        Matcher matcher = TOKEN_FORMAT.matcher(text);
        if (!matcher.matches()) {
            throw ApiException.createFieldError(PARAMETER, "a value from GET .../fencing-token", text);
        }
        return new FencingToken(Long.parseLong(matcher.group(1)), Long.parseLong(matcher.group(2)));
    }
}
