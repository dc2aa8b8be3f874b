package io.fairbuzz.server.api;

import io.fairbuzz.server.auth.Access;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One operation of the HTTP interface.
 *
 * @param segments the path split at slashes; {@code {name}} matches any non-empty segment
 */
record Route(HttpMethod method, List<String> segments, Access access, Handler handler) {
    /** Usually called on a player event loop, so it must not block. It rejects a request with {@link ApiException}. */
    @FunctionalInterface
    interface Handler {
        CompletableFuture<FullHttpResponse> handleRequest(ApiRequest request);
    }

    Route(HttpMethod method, String pathTemplate, Access access, Handler handler) {
        this(method, splitPath(pathTemplate), access, handler);
    }

    static List<String> splitPath(String path) {
        return List.of(path.split("/", -1));
    }

    /** Returns the still percent-encoded path parameters, or null if {@code pathSegments} is another path. */
    @Nullable
    Map<String, String> matchPath(List<String> pathSegments) {
        if (pathSegments.size() != segments.size()) {
            return null;
        }
        Map<String, String> parameters = new HashMap<>();
        for (int index = 0; index < segments.size(); index++) {
            String expected = segments.get(index);
            String actual = pathSegments.get(index);
            if (expected.startsWith("{") && !actual.isEmpty()) {
                parameters.put(expected.substring(1, expected.length() - 1), actual);
            } else if (!expected.equals(actual)) {
                return null;
            }
        }
        return parameters;
    }
}
