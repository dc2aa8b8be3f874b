package io.fairbuzz.server.api.http;

import io.fairbuzz.server.auth.Scope;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.util.concurrent.CompletableFuture;

/**
 * CORS, with which a page from one node fails over to another. Every origin is allowed, because no route accepts a
 * credential that a browser sends by itself. Netty's {@code CorsHandler} would answer a pipelined preflight out of order.
 */
final class CrossOrigin {
    static final Route PREFLIGHT_ROUTE = new Route(
            HttpMethod.OPTIONS, "*", Scope.PUBLIC, _ -> CompletableFuture.completedFuture(createPreflightResponse()));

    private CrossOrigin() {}

    static boolean isPreflight(HttpRequest head) {
        return head.method().equals(HttpMethod.OPTIONS)
                && head.headers().contains(HttpHeaderNames.ACCESS_CONTROL_REQUEST_METHOD);
    }

    static void allowEveryOrigin(FullHttpResponse response) {
        response.headers()
                .set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, "*")
                .set(HttpHeaderNames.ACCESS_CONTROL_EXPOSE_HEADERS, "retry-after, location");
    }

    private static FullHttpResponse createPreflightResponse() {
        FullHttpResponse response =
                new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.NO_CONTENT, Unpooled.EMPTY_BUFFER);
        response.headers()
                .set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_METHODS, "GET, POST, PUT, DELETE")
                .set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_HEADERS, "authorization, *")
                .setInt(HttpHeaderNames.ACCESS_CONTROL_MAX_AGE, 7_200);
        return response;
    }
}
