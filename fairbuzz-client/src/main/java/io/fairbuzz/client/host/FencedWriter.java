package io.fairbuzz.client.host;

import io.fairbuzz.protocol.host.FencingTokenResponse;
import io.netty.handler.codec.http.HttpMethod;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Sends a write with a fencing token, and again with a new one while the token is stale, until {@code retryTimeout}. */
record FencedWriter(RetryingTransport transport, Duration retryTimeout) {
    CompletableFuture<HostResponse> sendWrite(String scopePath, HostCall write) {
        return sendWrite(
                new HostCall(HttpMethod.GET, scopePath + "/fencing-token", new byte[0], 0, false),
                write,
                System.nanoTime());
    }

    private CompletableFuture<HostResponse> sendWrite(HostCall tokenRead, HostCall write, long startNanos) {
        return transport
                .sendWithRetry(tokenRead)
                .thenCompose(response -> transport.sendWithRetry(addToken(write, response)))
                .thenCompose(response -> isStale(response) && System.nanoTime() - startNanos < retryTimeout.toNanos()
                        ? sendWrite(tokenRead, write, startNanos)
                        : CompletableFuture.completedFuture(response));
    }

    /** A cluster has no tokens until every node runs release 0.3.0. */
    private static HostCall addToken(HostCall write, HostResponse tokenResponse) {
        String token = tokenResponse.status() == 404
                ? null
                : tokenResponse.decodeBody(FencingTokenResponse.class).fencingToken();
        return token == null
                ? write
                : new HostCall(write.method(), write.target() + "?fencing_token=" + token, write.body(), 0, false);
    }

    private static boolean isStale(HostResponse response) {
        return response.status() == 409
                && "stale_fencing_token"
                        .equals(new HostApiException(response).getProblem().code());
    }
}
