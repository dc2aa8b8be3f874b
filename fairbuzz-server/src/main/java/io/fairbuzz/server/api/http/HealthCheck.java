package io.fairbuzz.server.api.http;

import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Answers {@code /healthz}, {@code /readyz} or a plain {@code GET /v1/play} on the calling thread. */
public record HealthCheck(String nodeId, BooleanSupplier isHealthy, BooleanSupplier isIsolated)
        implements Route.Handler {
    /** Tells a proxy which node of a group has responded; deploy/nginx.conf routes on it. */
    private static final String NODE_HEADER = "fairbuzz-node";

    @Override
    public CompletableFuture<FullHttpResponse> handleRequest(ApiRequest request) {
        if (!isHealthy.getAsBoolean()) {
            throw new ApiException(
                    ErrorCode.UNAVAILABLE,
                    "this node is not ready: it is starting, recovering, overloaded, draining or stopping");
        }
        if (request.getQueryInteger("reject_isolated", 0, 0, 1) == 1 && isIsolated.getAsBoolean()) {
            throw new ApiException(
                    ErrorCode.UNAVAILABLE, "this node is isolated: a peer times out, and no leader is known");
        }
        FullHttpResponse response = Responses.createJson(HttpResponseStatus.OK, Map.of("status", "ok"));
        response.headers().set(NODE_HEADER, nodeId);
        return CompletableFuture.completedFuture(response);
    }
}
