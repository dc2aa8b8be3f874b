package io.fairbuzz.server.api;

import io.fairbuzz.server.auth.Access;
import io.fairbuzz.server.pages.QrCodes;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The browser pages and the SDK, served from the jar, and the QR codes that the host page shows. */
final class PageRoutes {
    private static final Pattern FILE_NAME = Pattern.compile("[a-z0-9-]+\\.(html|js|css|svg|yaml)");
    private static final Map<String, String> CONTENT_TYPES = Map.of(
            "html",
            "text/html; charset=utf-8",
            "js",
            "text/javascript; charset=utf-8",
            "css",
            "text/css; charset=utf-8",
            "svg",
            "image/svg+xml",
            "yaml",
            "application/yaml");
    private static final String CONTENT_SECURITY_POLICY =
            "default-src 'self'; connect-src 'self' ws: wss:; frame-ancestors 'none'; base-uri 'none'; form-action 'self'";

    /** Holds only resources that exist, so the jar bounds its size. */
    private final Map<String, byte[]> resourceCache = new ConcurrentHashMap<>();

    private final Executor workers;

    PageRoutes(Executor workers) {
        this.workers = workers;
    }

    List<Route> getRoutes() {
        return List.of(
                createPageRoute("/", "host.html"),
                createPageRoute("/host", "host.html"),
                createPageRoute("/play", "play.html"),
                createPageRoute("/cluster", "cluster.html"),
                new Route(
                        HttpMethod.GET,
                        "/pages/{file}",
                        Access.PUBLIC,
                        request -> serveFile("pages", request.getPathParameter("file"))),
                new Route(
                        HttpMethod.GET,
                        "/sdk/{file}",
                        Access.PUBLIC,
                        request -> serveFile("sdk", request.getPathParameter("file"))),
                new Route(HttpMethod.GET, "/openapi.yaml", Access.PUBLIC, _ -> serveFile("docs", "openapi.yaml")),
                new Route(
                        HttpMethod.POST,
                        "/v1/qr-codes",
                        Access.READ,
                        request -> CompletableFuture.supplyAsync(() -> createQrCode(request), workers)));
    }

    private Route createPageRoute(String path, String fileName) {
        return new Route(HttpMethod.GET, path, Access.PUBLIC, _ -> serveFile("pages", fileName));
    }

    private CompletableFuture<FullHttpResponse> serveFile(String directory, String fileName) {
        return CompletableFuture.supplyAsync(() -> createFileResponse(directory, fileName), workers);
    }

    private FullHttpResponse createFileResponse(String directory, String fileName) {
        Matcher name = FILE_NAME.matcher(fileName);
        byte[] content = name.matches()
                ? resourceCache.computeIfAbsent("/web/" + directory + "/" + fileName, PageRoutes::readResource)
                : null;
        if (content == null) {
            throw new ApiException(
                    ErrorCode.ROUTE_NOT_FOUND,
                    "/" + directory + " has no file " + ApiException.truncateValue(fileName));
        }
        FullHttpResponse response = Responses.createResponse(
                HttpResponseStatus.OK, Objects.requireNonNull(CONTENT_TYPES.get(name.group(1))), content);
        response.headers()
                .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_CACHE)
                .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY)
                .set("referrer-policy", "no-referrer");
        if (directory.equals("sdk")) {
            response.headers().set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, "*");
        }
        return response;
    }

    private static byte @Nullable [] readResource(String path) {
        try (InputStream input = PageRoutes.class.getResourceAsStream(path)) {
            return input == null ? null : input.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static FullHttpResponse createQrCode(ApiRequest request) {
        String text =
                JsonFields.parseBody(request.body(), List.of("text")).requireString("text", _ -> true, "a string");
        try {
            return Responses.createJson(HttpResponseStatus.OK, Map.of("rows", QrCodes.encodeRows(text)));
        } catch (IllegalArgumentException e) {
            throw new ApiException(ErrorCode.INVALID_FIELD, String.valueOf(e.getMessage()));
        }
    }
}
