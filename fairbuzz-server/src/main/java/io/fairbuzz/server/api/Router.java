package io.fairbuzz.server.api;

import io.fairbuzz.server.auth.Access;
import io.fairbuzz.server.auth.ClientSecurity;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Finds the route of a request head and checks its credential, before any of the body is buffered. Thread-safe. */
final class Router {
    private static final String BEARER_PREFIX = "Bearer ";
    /** Further ones are ignored. Each takes about 150 bytes of heap until the response. */
    private static final int MAX_QUERY_PARAMETER_COUNT = 32;

    /** By method and path, the health route that answers a probe. HAProxy checks with OPTIONS, by default on "/". */
    private static final Map<HttpMethod, Map<String, String>> PROBE_PATHS =
            Map.of(HttpMethod.OPTIONS, Map.of("/", "/readyz", "/readyz", "/readyz", "/healthz", "/healthz"));

    private final List<Route> routes;
    private final ClientSecurity security;

    Router(List<Route> routes, ClientSecurity security) {
        this.routes = routes;
        this.security = security;
    }

    /** Returns the privilege of the API key in the value of an Authorization header. */
    Access getAccess(String header) {
        return header.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())
                ? security.getAccess(header.substring(BEARER_PREFIX.length()).strip())
                : Access.PUBLIC;
    }

    /** Returns the request without its body, or throws {@link ApiException}. */
    ApiRequest resolveRequest(HttpRequest head, Access granted) {
        if (CrossOrigin.isPreflight(head)) {
            return new ApiRequest(
                    CrossOrigin.PREFLIGHT_ROUTE,
                    granted,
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
                ? matchRoute(head, method, target, granted)
                : matchRoute(head, HttpMethod.GET, new QueryStringDecoder(healthPath), granted);
    }

    private ApiRequest matchRoute(HttpRequest head, HttpMethod method, QueryStringDecoder target, Access granted) {
        List<String> segments = Route.splitPath(target.rawPath());
        List<String> allowedMethods = new ArrayList<>();
        for (Route route : routes) {
            Map<String, String> parameters = route.matchPath(segments);
            if (parameters == null) {
                continue;
            }
            if (route.method().equals(method)) {
                requireAccess(granted, route.access());
                return decodeParameters(route, granted, parameters, target, head);
            }
            allowedMethods.add(route.method().name());
            if (route.method().equals(HttpMethod.GET)) {
                allowedMethods.add(HttpMethod.HEAD.name());
            }
        }
        if (target.rawPath().startsWith("/v1/")) {
            requireAccess(granted, Access.READ);
        } else if (method.equals(HttpMethod.GET)
                && head.headers().get(HttpHeaderNames.ACCEPT, "").contains("text/html")) {
            return matchRoute(head, method, new QueryStringDecoder(PageRoutes.NOT_FOUND_PATH), granted);
        }
        if (allowedMethods.isEmpty()) {
            throw new ApiException(
                    ErrorCode.ROUTE_NOT_FOUND, "no route has the path " + ApiException.truncateValue(target.rawPath()));
        }
        String allowed = String.join(", ", allowedMethods);
        throw new ApiException(ErrorCode.METHOD_NOT_ALLOWED, "the method must be one of: " + allowed)
                .withHeader(HttpHeaderNames.ALLOW, allowed);
    }

    private static ApiRequest decodeParameters(
            Route route, Access granted, Map<String, String> parameters, QueryStringDecoder target, HttpRequest head) {
        try {
            if (!StandardCharsets.US_ASCII.newEncoder().canEncode(target.uri())) {
                throw new IllegalArgumentException("non-ASCII byte");
            }
            parameters.replaceAll((_, encoded) -> new QueryStringDecoder(encoded).path());
            return new ApiRequest(
                    route,
                    granted,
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

    static void requireAccess(Access granted, Access required) {
        if (granted.includes(required)) {
            return;
        }
        throw granted == Access.PUBLIC
                ? new ApiException(
                        ErrorCode.UNAUTHORIZED,
                        "the Authorization header must be \"Bearer <api_key>\" with a valid key")
                : new ApiException(ErrorCode.READ_ONLY_KEY, "the key in the Authorization header is read-only");
    }
}
