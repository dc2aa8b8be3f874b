package io.fairbuzz.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.codec.NodeProtocol;
import io.fairbuzz.server.api.http.ApiRequest;
import io.fairbuzz.server.api.http.ContentNegotiation;
import io.fairbuzz.server.api.http.Route;
import io.netty.buffer.ByteBufInputStream;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.FullHttpResponse;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PageRoutesTest {
    @ParameterizedTest
    @CsvSource({"/play, 200", "/host, 200", "/cluster, 200", "/not-found, 404"})
    void servesPageAsOneDocument(String path, int expectedStatus) {
        FullHttpResponse response = getPage(path, "accept", "text/html");

        assertThat(response.status().code()).isEqualTo(expectedStatus);
        assertThat(response.content().toString(UTF_8))
                .contains("<script type=\"module\">", "<style>")
                .doesNotContainPattern("(src|href)=\"[^\"]+\\.(js|css|svg)\"");
        assertThat(response.headers().get("content-security-policy"))
                .contains("'sha256-")
                .doesNotContain("unsafe");
    }

    @Test
    void omitsBodyOnlyForCurrentEntityTag() {
        FullHttpResponse first = getPage("/play", "if-none-match", "W/\"previous-release\"");
        FullHttpResponse second =
                getPage("/play", "if-none-match", first.headers().get("etag"));

        assertThat(first.status().code()).isEqualTo(200);
        assertThat(second.status().code()).isEqualTo(304);
        assertThat(second.content().readableBytes()).isZero();
    }

    @Test
    void compressesOnlyIfGzipIsAccepted() throws IOException {
        FullHttpResponse plain = getPage("/play", "accept-encoding", "gzip;q=0.0, br");
        FullHttpResponse compressed = getPage("/play", "accept-encoding", "br, gzip;q=0.5");

        assertThat(plain.headers().get("content-encoding")).isNull();
        assertThat(compressed.headers().get("content-encoding")).isEqualTo("gzip");
        try (GZIPInputStream input = new GZIPInputStream(new ByteBufInputStream(compressed.content()))) {
            assertThat(new String(input.readAllBytes(), UTF_8))
                    .isEqualTo(plain.content().toString(UTF_8));
        }
    }

    @Test
    void comparesEntityTagsWeaklyInEveryFieldLine() {
        String entityTag = getPage("/play", "accept", "*/*").headers().get("etag");

        for (String[] lines : new String[][] {{"*"}, {entityTag.substring("W/".length())}, {"\"other\"", entityTag}}) {
            assertThat(getPage("/play", "if-none-match", lines).status().code())
                    .as(String.join(",", lines))
                    .isEqualTo(304);
        }
        assertThat(getPage("/not-found", "if-none-match", "*").status().code()).isEqualTo(404);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "GZIP|gzip",
                "x-gzip|gzip",
                "identity;q=0, *|gzip",
                "*;q=0, gzip;q=0.001|gzip",
                "gzip;Q=0|",
                "gzip\t;\tq=0|",
                "*, gzip;q=0|",
                "pack200-gzip|",
                "''|"
            })
    void parsesAcceptEncoding(String codings, @Nullable String expectedCoding) {
        assertThat(getPage("/play", "accept-encoding", codings).headers().get("content-encoding"))
                .isEqualTo(expectedCoding);
    }

    @ParameterizedTest
    @CsvSource({"4", "6"})
    void servesSdkAsOneModule(int protocolVersion) {
        assertThat(getSdkFile("index.js", protocolVersion, 1).content().toString(UTF_8))
                .containsPattern("export const \\{[^}]*joinRoom, Player")
                .doesNotContain("from './", "= await (async");
    }

    @ParameterizedTest
    @CsvSource({"4, 1, true", "5, 1, true", "5, 299, true", "5, 300, false", "6, 1, false"})
    void repeatsTheRequestsOfOtherSdkModulesDuringAnUpgrade(int protocolVersion, int attemptCount, boolean repeats) {
        FullHttpResponse response = getSdkFile("player.js", protocolVersion, attemptCount);

        assertThat(response.status().code()).isEqualTo(200);
        assertThat(response.content().toString(UTF_8))
                .contains(repeats ? "export * from './player.js?attempt=" + (attemptCount + 1) + "';" : "class Player");
        assertThat(response.headers().get("content-type")).startsWith("text/javascript");
        assertThat(response.headers().get("cache-control")).isEqualTo(repeats ? "no-store" : "no-cache");
        assertThat(response.headers().get("access-control-allow-origin")).isEqualTo("*");
    }

    private static FullHttpResponse getSdkFile(String fileName, int protocolVersion, int attemptCount) {
        Map<String, List<String>> query = attemptCount == 1 ? Map.of() : Map.of("attempt", List.of("" + attemptCount));
        return callRoute(protocolVersion, "/sdk/{file}", Map.of("file", fileName), query, "accept", "*/*");
    }

    private static FullHttpResponse getPage(String path, String headerName, String... lines) {
        return callRoute(NodeProtocol.VERSION_6, path, Map.of(), Map.of(), headerName, lines);
    }

    private static FullHttpResponse callRoute(
            int protocolVersion,
            String path,
            Map<String, String> pathParameters,
            Map<String, List<String>> queryParameters,
            String headerName,
            String... lines) {
        Route route = new PageRoutes(() -> protocolVersion, Runnable::run)
                .getRoutes().stream()
                        .filter(candidate -> candidate.segments().equals(Route.splitPath(path)))
                        .findFirst()
                        .orElseThrow();
        ContentNegotiation negotiation =
                ContentNegotiation.parseHeaders(new DefaultHttpHeaders().set(headerName, List.of(lines)));
        return route.handler()
                .handleRequest(new ApiRequest(route, null, pathParameters, queryParameters, negotiation, new byte[0]))
                .join();
    }
}
