package io.fairbuzz.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fairbuzz.core.codec.NodeProtocol;
import io.fairbuzz.server.api.http.ApiException;
import io.fairbuzz.server.api.http.ApiRequest;
import io.fairbuzz.server.api.http.ContentNegotiation;
import io.fairbuzz.server.api.http.ErrorCode;
import io.fairbuzz.server.api.http.Responses;
import io.fairbuzz.server.api.http.Route;
import io.fairbuzz.server.api.http.Router;
import io.fairbuzz.server.api.json.JsonFields;
import io.fairbuzz.server.auth.Scope;
import io.fairbuzz.server.pages.QrCodes;
import io.fairbuzz.server.pages.StaticFile;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntSupplier;
import java.util.regex.Pattern;

/** The browser pages and the SDK, served from the jar, and the QR codes that the host page shows. */
final class PageRoutes {
    private static final Pattern MODULE_NAME = Pattern.compile("[a-z0-9-]+\\.js");

    /** With one older node among 30, a module's attempts all miss it once in 26,000 imports. */
    private static final int MAX_MODULE_ATTEMPT_COUNT = 300;

    private final Executor workers;

    private final IntSupplier protocolVersion;

    /** {@code protocolVersion} supplies the cluster's. */
    PageRoutes(IntSupplier protocolVersion, Executor workers) {
        this.protocolVersion = protocolVersion;
        this.workers = workers;
    }

    List<Route> getRoutes() {
        return List.of(
                createFileRoute("/", HttpResponseStatus.OK, "pages/host.html"),
                createFileRoute("/host", HttpResponseStatus.OK, "pages/host.html"),
                createFileRoute("/play", HttpResponseStatus.OK, "pages/play.html"),
                createFileRoute("/cluster", HttpResponseStatus.OK, "pages/cluster.html"),
                createFileRoute(Router.NOT_FOUND_PATH, HttpResponseStatus.NOT_FOUND, "pages/not-found.html"),
                new Route(
                        HttpMethod.GET,
                        "/sdk/{file}",
                        Scope.PUBLIC,
                        request -> CompletableFuture.supplyAsync(() -> createSdkResponse(request), workers)),
                createFileRoute("/openapi.yaml", HttpResponseStatus.OK, "docs/openapi.yaml"),
                new Route(
                                HttpMethod.POST,
                                "/v1/qr-codes",
                                Scope.READ,
                                request -> CompletableFuture.supplyAsync(() -> createQrCode(request), workers))
                        .allowNamespaces());
    }

    private Route createFileRoute(String pathTemplate, HttpResponseStatus status, String filePath) {
        return new Route(
                HttpMethod.GET,
                pathTemplate,
                Scope.PUBLIC,
                request -> CompletableFuture.supplyAsync(
                        () -> createFileResponse(filePath, status, request.negotiation()), workers));
    }

    /**
     * Before protocol version 6, a node's {@code index.js} imports the other modules, which must be of its release. While
     * such a node may exist, the response re-exports the same file under a new URL, which repeats the request until the
     * load balancer chooses that node. Redirects would do the same, but browsers follow only 20.
     */
    private FullHttpResponse createSdkResponse(ApiRequest request) {
        String fileName = request.getPathParameter("file");
        String path = "sdk/" + fileName;
        if (!MODULE_NAME.matcher(fileName).matches()) {
            throw createMissingFileError(path);
        }
        long attemptCount = request.getQueryInteger("attempt", 1, 1, MAX_MODULE_ATTEMPT_COUNT);
        if (path.equals(StaticFile.SDK_PATH)
                || protocolVersion.getAsInt() >= NodeProtocol.VERSION_6
                || attemptCount == MAX_MODULE_ATTEMPT_COUNT) {
            return createFileResponse(path, HttpResponseStatus.OK, request.negotiation());
        }
        String source = "export * from './" + fileName + "?attempt=" + (attemptCount + 1) + "';\n";
        FullHttpResponse response = Responses.createResponse(
                HttpResponseStatus.OK, "text/javascript; charset=utf-8", source.getBytes(UTF_8));
        response.headers()
                .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
                .set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, "*");
        return response;
    }

    private static FullHttpResponse createFileResponse(
            String path, HttpResponseStatus status, ContentNegotiation negotiation) {
        StaticFile file = StaticFile.findFile(path);
        if (file == null) {
            throw createMissingFileError(path);
        }
        FullHttpResponse response = Responses.createResponse(
                status, file.contentType(), negotiation.acceptsGzip() ? file.gzipContent() : file.content());
        response.headers()
                .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_CACHE)
                .set(HttpHeaderNames.ETAG, file.entityTag())
                .set(HttpHeaderNames.VARY, HttpHeaderNames.ACCEPT_ENCODING)
                .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, file.contentSecurityPolicy())
                .set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, "*")
                .set("referrer-policy", "no-referrer");
        if (status.equals(HttpResponseStatus.OK) && negotiation.isCached(file.entityTag())) {
            response.headers().remove(HttpHeaderNames.CONTENT_LENGTH);
            return response.replace(Unpooled.EMPTY_BUFFER).setStatus(HttpResponseStatus.NOT_MODIFIED);
        }
        if (negotiation.acceptsGzip()) {
            response.headers().set(HttpHeaderNames.CONTENT_ENCODING, HttpHeaderValues.GZIP);
        }
        return response;
    }

    private static ApiException createMissingFileError(String path) {
        return new ApiException(ErrorCode.ROUTE_NOT_FOUND, "no file has the path /" + ApiException.truncateValue(path));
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
