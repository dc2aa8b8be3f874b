package io.fairbuzz.server.api.http;

import io.fairbuzz.server.auth.Scope;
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
 * @param allowsNamespaces whether a key with a namespace may call it. {@link Router} checks the room or show in the path, so this is
 *     true for a path that has one. Any other route is closed to such a key unless it calls {@link #allowNamespaces}
 */
public record Route(HttpMethod method, List<String> segments, Scope scope, boolean allowsNamespaces, Handler handler) {
    /** The path parameters that name a room or show. */
    static final List<String> ROOM_PARAMETERS = List.of("room_id", "show_id");

    /** Usually called on a player event loop, so it must not block. It rejects a request with {@link ApiException}. */
    @FunctionalInterface
    public interface Handler {
        CompletableFuture<FullHttpResponse> handleRequest(ApiRequest request);
    }

    public Route(HttpMethod method, String pathTemplate, Scope scope, Handler handler) {
        this(
                method,
                splitPath(pathTemplate),
                scope,
                ROOM_PARAMETERS.stream().anyMatch(name -> pathTemplate.contains("{" + name + "}")),
                handler);
    }

    /** Declares that the handler passes each room ID of the request to {@link ApiRequest#requireRooms}, and responds only with the key's rooms. */
    public Route allowNamespaces() {
        return new Route(method, segments, scope, true, handler);
    }

    public static List<String> splitPath(String path) {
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
