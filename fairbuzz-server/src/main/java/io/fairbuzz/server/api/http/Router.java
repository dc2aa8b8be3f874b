package io.fairbuzz.server.api.http;

import io.fairbuzz.core.model.RoomIds;
import io.fairbuzz.server.auth.ApiKey;
import io.fairbuzz.server.auth.ClientSecurity;
import io.fairbuzz.server.auth.Scope;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Finds the route of a request head and checks its credential, before any of the body is buffered. Thread-safe. */
public final class Router {
    /** Its route also serves a browser's navigation to an unknown path, such as a damaged join link. */
    public static final String NOT_FOUND_PATH = "/not-found";

    private static final String BEARER_PREFIX = "Bearer ";
    /** Further ones are ignored. Each takes about 150 bytes of heap until the response. */
    private static final int MAX_QUERY_PARAMETER_COUNT = 32;

    /** By method and path, the health route that answers a probe. HAProxy checks with OPTIONS, by default on "/". */
    private static final Map<HttpMethod, Map<String, String>> PROBE_PATHS =
            Map.of(HttpMethod.OPTIONS, Map.of("/", "/readyz", "/readyz", "/readyz", "/healthz", "/healthz"));

    private final List<Route> routes;
    private final ClientSecurity security;
    private final BooleanSupplier hasClusterMap;

    public Router(List<Route> routes, ClientSecurity security, BooleanSupplier hasClusterMap) {
        this.hasClusterMap = hasClusterMap;
        this.routes = routes;
        this.security = security;
    }

    /** Returns the valid API key in the value of an Authorization header, or null. */
    @Nullable
    ApiKey findApiKey(String header) {
        return header.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())
                ? security.findApiKey(header.substring(BEARER_PREFIX.length()).strip())
                : null;
    }

    /** Returns the request without its body, or throws {@link ApiException}. {@link #authorizeRequest} must follow. */
    ApiRequest resolveRequest(HttpRequest head, @Nullable ApiKey key) {
        if (CrossOrigin.isPreflight(head)) {
            return new ApiRequest(
                    CrossOrigin.PREFLIGHT_ROUTE,
                    null,
                    Map.of(),
                    Map.of(),
                    ContentNegotiation.parseHeaders(head.headers()),
                    new byte[0]);
        }
        QueryStringDecoder target = QueryStringDecoder.builder()
                .maxParams(MAX_QUERY_PARAMETER_COUNT)
                .build(head.uri());
        // HttpServerCodec omits the body of a response to HEAD.
        HttpMethod method = head.method().equals(HttpMethod.HEAD) ? HttpMethod.GET : head.method();
        String healthPath = PROBE_PATHS.getOrDefault(method, Map.of()).get(target.rawPath());
        return healthPath == null
                ? matchRoute(head, method, target, key)
                : matchRoute(head, HttpMethod.GET, new QueryStringDecoder(healthPath), key);
    }

    private ApiRequest matchRoute(
            HttpRequest head, HttpMethod method, QueryStringDecoder target, @Nullable ApiKey key) {
        List<String> segments = Route.splitPath(target.rawPath());
        List<String> allowedMethods = new ArrayList<>();
        for (Route route : routes) {
            Map<String, String> parameters = route.matchPath(segments);
            if (parameters == null) {
                continue;
            }
            if (route.method().equals(method)) {
                if (key == null && route.scope() != Scope.PUBLIC) {
                    throw createUnauthorizedError();
                }
                requireRevocations(route);
                return decodeParameters(route, route.scope() == Scope.PUBLIC ? null : key, parameters, target, head);
            }
            allowedMethods.add(route.method().name());
            if (route.method().equals(HttpMethod.GET)) {
                allowedMethods.add(HttpMethod.HEAD.name());
            }
        }
        if (target.rawPath().startsWith("/v1/")) {
            if (key == null) {
                throw createUnauthorizedError();
            }
        } else if (method.equals(HttpMethod.GET)
                && head.headers().get(HttpHeaderNames.ACCEPT, "").contains("text/html")) {
            return matchRoute(head, method, new QueryStringDecoder(NOT_FOUND_PATH), key);
        }
        if (allowedMethods.isEmpty()) {
            throw new ApiException(
                    ErrorCode.ROUTE_NOT_FOUND, "no route has the path " + ApiException.truncateValue(target.rawPath()));
        }
        String allowed = String.join(", ", allowedMethods);
        throw new ApiException(ErrorCode.METHOD_NOT_ALLOWED, "the method must be one of: " + allowed)
                .withHeader(HttpHeaderNames.ALLOW, allowed);
    }

    /** The metrics and the status of a node without a map hold nothing of the cluster, and show why it cannot join. */
    private void requireRevocations(Route route) {
        if (route.scope() != Scope.PUBLIC && route.scope() != Scope.METRICS && !hasClusterMap.getAsBoolean()) {
            throw new ApiException(
                    ErrorCode.UNAVAILABLE,
                    "this node has not joined the cluster yet, and so cannot tell whether the API key is revoked");
        }
    }

    private static ApiRequest decodeParameters(
            Route route,
            @Nullable ApiKey key,
            Map<String, String> parameters,
            QueryStringDecoder target,
            HttpRequest head) {
        try {
            if (!StandardCharsets.US_ASCII.newEncoder().canEncode(target.uri())) {
                throw new IllegalArgumentException("non-ASCII byte");
            }
            parameters.replaceAll((_, encoded) -> new QueryStringDecoder(encoded).path());
            return new ApiRequest(
                    route,
                    key,
                    parameters,
                    target.parameters(),
                    ContentNegotiation.parseHeaders(head.headers()),
                    new byte[0]);
        } catch (IllegalArgumentException e) {
            throw new ApiException(
                    ErrorCode.INVALID_REQUEST,
                    "the URL must be percent-encoded: " + ApiException.truncateValue(String.valueOf(e.getMessage())));
        }
    }

    /** A show's root and its partitions are stored as rooms, but only the show's routes may reach them. */
    private static void requireVisibleRoom(ApiRequest request) {
        String roomId = request.pathParameters().getOrDefault("room_id", "");
        if (!RoomIds.isVisible(roomId)) {
            throw new ApiException(
                    ErrorCode.ROOM_NOT_FOUND,
                    "room_id=" + roomId + " is not a room, but belongs to a show; use the routes under /v1/shows");
        }
    }

    /** Throws {@link ApiException} unless the key of {@code request} has the scope of its route, and the room or show of its path. */
    static void authorizeRequest(ApiRequest request) {
        Route route = request.route();
        if (route.scope() == Scope.PUBLIC) {
            return;
        }
        ApiKey key = request.getKey();
        request.requireScope(route.scope());
        if (key.namespace() != null && !route.allowsNamespaces()) {
            throw new ApiException(
                    ErrorCode.OUTSIDE_NAMESPACE,
                    "this route covers the whole cluster, but key id=" + key.id() + " is limited to namespace="
                            + key.namespace());
        }
        request.requireRooms(Route.ROOM_PARAMETERS.stream()
                .map(request.pathParameters()::get)
                .filter(Objects::nonNull)
                .toList());
        requireVisibleRoom(request);
    }

    static ApiException createUnauthorizedError() {
        return new ApiException(
                ErrorCode.UNAUTHORIZED, "the Authorization header must be \"Bearer <api_key>\" with a valid key");
    }
}
