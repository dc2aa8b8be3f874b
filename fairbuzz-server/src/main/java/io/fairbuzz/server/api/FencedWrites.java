package io.fairbuzz.server.api;

import io.fairbuzz.core.codec.NodeProtocol;
import io.fairbuzz.core.host.FencingToken;
import io.fairbuzz.protocol.host.FencingTokenResponse;
import io.fairbuzz.server.cluster.ClusterView;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Sends writes through one leader's {@link io.fairbuzz.core.host.WriteFence}. For a request without the parameter
 * {@code fencing_token}, it takes a token and then checks that the client still waits. So that token, too, precedes
 * whatever the client does after abandoning the request.
 */
record FencedWrites(ClusterView cluster, Supplier<CompletableFuture<FencingToken>> tokenSource) {
    private static final String PARAMETER = "fencing_token";
    private static final Pattern TOKEN_FORMAT = Pattern.compile("([0-9]{1,18})-([0-9]{1,18})");
    private static final long RETRY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

    @FunctionalInterface
    interface Write<T> {
        /** The result is empty if {@code token} is stale. A null {@code token} makes the write unconditional. */
        CompletableFuture<Optional<T>> sendWrite(@Nullable FencingToken token);
    }

    CompletableFuture<FullHttpResponse> serveToken() {
        CompletableFuture<FencingTokenResponse> document = isSupported()
                ? tokenSource
                        .get()
                        .thenApply(token -> new FencingTokenResponse(token.term() + "-" + token.writeCount()))
                : CompletableFuture.completedFuture(new FencingTokenResponse(null));
        return document.thenApply(body -> Responses.createJson(HttpResponseStatus.OK, body));
    }

    /** Must be called on the thread of the request's handler. */
    <T> CompletableFuture<T> submitWrite(ApiRequest request, Write<T> write) {
        FencingToken token = parseToken(request.findQueryParameter(PARAMETER));
        if (token == null && isSupported()) {
            return submitWithNewToken(write, Cancellation.getCurrent(), System.nanoTime());
        }
        return write.sendWrite(token)
                .thenApply(
                        result -> result.orElseThrow(
                                () -> new ApiException(
                                        ErrorCode.STALE_FENCING_TOKEN,
                                        "another write or a failover followed this fencing_token; an earlier attempt may have taken effect, but this one had none")));
    }

    private <T> CompletableFuture<T> submitWithNewToken(Write<T> write, Cancellation cancellation, long startNanos) {
        if (System.nanoTime() - startNanos > RETRY_TIMEOUT_NANOS) {
            throw new ApiException(
                    ErrorCode.UNAVAILABLE,
                    "other writes or a failover preceded every attempt; the request is safe to retry");
        }
        return tokenSource
                .get()
                .thenCompose(token -> cancellation.confirmConnected().thenCompose(_ -> write.sendWrite(token)))
                .thenCompose(result -> result.map(CompletableFuture::completedFuture)
                        .orElseGet(() -> submitWithNewToken(write, cancellation, startNanos)));
    }

    private boolean isSupported() {
        return cluster.getProtocolVersion() >= NodeProtocol.VERSION_3;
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
