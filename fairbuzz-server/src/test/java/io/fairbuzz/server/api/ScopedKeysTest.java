package io.fairbuzz.server.api;

import static io.fairbuzz.server.api.ApiServer.ROOM_ID;
import static io.fairbuzz.server.api.ApiServer.ROOM_PATH;
import static io.fairbuzz.server.api.ApiServer.getSecret;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.protocol.host.HostJson;
import io.fairbuzz.server.api.http.Route;
import io.fairbuzz.server.auth.Scope;
import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ScopedKeysTest {
    private static final String OWN_ROOM_ID = "r1-a-0123456789abcdef";
    private static final String TRACEPARENT = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01";

    @AutoClose
    private final ApiServer server = new ApiServer().admitEveryWrite();

    @Test
    void everyRouteRefusesEachKeyWithoutItsScope() throws Exception {
        Map<Scope, List<String>> refusedKeyIds = Map.of(
                Scope.PUBLIC, List.of(),
                Scope.METRICS, List.of("read", "host", "judge"),
                Scope.READ, List.of("metrics"),
                Scope.HOST, List.of("metrics", "read", "judge", "operate"),
                Scope.JUDGE, List.of("metrics", "read", "host", "operate"),
                Scope.OPERATE, List.of("metrics", "read", "host", "judge"));
        for (Route route : server.api.getRoutes()) {
            for (String keyId : refusedKeyIds.get(route.scope())) {
                assertThat(readCode(callRoute(keyId, route, ROOM_ID)))
                        .as("%s %s", keyId, route)
                        .isIn("missing_scope", "read_only_key");
            }
        }
        assertThat(server.shardRequests).isEmpty();
    }

    @Test
    void onlyAJudgeChangesAnOutcome() {
        assertThat(server.api.getRoutes())
                .filteredOn(
                        route -> String.join("/", route.segments()).matches(".*/(void|disqualifications/.*|regrade.*)")
                                && !route.method().name().equals("GET"))
                .hasSizeGreaterThanOrEqualTo(4)
                .allMatch(route -> route.scope() == Scope.JUDGE);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {ROOM_ID, "r1-b-0123456789abcdef", "r1-a-b-0123456789abcdef", "r1-b-a-0123456789abcdef", "a"})
    void everyRouteRefusesARoomOfAnotherNamespace(String roomId) throws Exception {
        for (Route route : server.api.getRoutes()) {
            boolean namesRoom =
                    route.segments().contains("{room_id}") || route.segments().contains("{show_id}");
            if (route.scope() != Scope.PUBLIC && (namesRoom || !route.allowsNamespaces())) {
                assertThat(readCode(callRoute(route.scope() == Scope.JUDGE ? "a-judge" : "a-host", route, roomId)))
                        .as("%s", route)
                        .isEqualTo(
                                route.scope() == Scope.METRICS || route.scope() == Scope.OPERATE
                                        ? "missing_scope"
                                        : "outside_namespace");
            }
        }
        assertThat(server.shardRequests).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            value = {
                "/v1/questions | {'rooms':[{'room_id':'OWN','question':1},{'room_id':'OTHER','question':1}],'body':{'prompt':1}}",
                "/v1/questions | {'rooms':[{'room_id':'OWN','question':1}],'other_rooms':[{'room_id':'OTHER','question':1}],'body':{'prompt':1}}",
                "/v1/releases | {'rooms':[{'room_id':'OWN','question':1},{'room_id':'OTHER','question':1}]}",
                "/v1/media | {'room_ids':['OWN','OTHER'],'urls':['https://example.com/a']}",
                "/v1/messages | {'room_ids':['OWN','OTHER'],'message':1}",
                "/v1/fencing-tokens | {'room_ids':['OWN','OTHER']}",
                "/v1/shows | {'room_ids':['OWN','OTHER']}"
            })
    void oneForeignRoomRefusesABulkRequest(String path, String body) throws Exception {
        HttpResponse<String> response = server.callWithKey(
                getSecret("a-host"),
                "POST",
                path,
                body.replace('\'', '"').replace("OWN", OWN_ROOM_ID).replace("OTHER", ROOM_ID));

        assertThat(readCode(response)).as(response.body()).isEqualTo("outside_namespace");
        assertThat(server.shardRequests).isEmpty();
    }

    @Test
    void revocationRefusesTheKeyAndEndsItsLongPoll() throws Exception {
        server.cluster.raiseProtocolVersion();
        CompletableFuture<HostReply> page = new CompletableFuture<>();
        server.shard = _ -> page;
        try (Socket poll = sendRequest("GET", "/v1/feeds/1/events?wait_ms=20000", "host", "")) {
            server.shardRequests.take();

            assertThat(server.call("PUT", "/v1/keys/host/revocation", "").statusCode())
                    .isEqualTo(200);
            page.complete(new HostReply.FeedPage(List.of(), 0, false));

            assertThat(new String(poll.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                    .startsWith("HTTP/1.1 401");
        }
        assertThat(readCode(server.callWithKey(getSecret("host"), "GET", "/v1/feeds", "")))
                .isEqualTo("unauthorized");
        assertThat(readCode(server.call("PUT", "/v1/keys/hosts/revocation", "")))
                .isEqualTo("key_not_found");
        assertThat(server.call("GET", "/v1/keys", "").body())
                .contains("{\"key_id\":\"host\",\"scopes\":[\"host\"],\"namespace\":null,\"revoked\":true}")
                .doesNotContain("ssss", server.keys.apiKeys().getFirst());
    }

    @Test
    void logsOneLineForEachWriteAndRefusalWithoutPlayerIdsOrSecrets() throws Exception {
        BlockingQueue<String> lines = new LinkedBlockingQueue<>();
        server.api.setAuditOutput(lines::add);

        server.callWithKey(getSecret("host"), "GET", "/v1/feeds", "");
        try (Socket socket = sendRequest("DELETE", ROOM_PATH + "/players/ana", "host", TRACEPARENT)) {
            socket.getInputStream().readAllBytes();
        }
        try (Socket socket = sendRequest("PUT", ROOM_PATH + "/questions/7/void", "a-judge", "\"forged")) {
            socket.getInputStream().readAllBytes();
        }
        server.callWithKey(getSecret("operate"), "PUT", "/v1/keys/" + getSecret("host") + "/revocation", "");

        assertThat(takeLine(lines))
                .isEqualTo(
                        "{'actor':'host','method':'DELETE','route':'/v1/rooms/{room_id}/players/{player_id}','room_ids':['%s'],'status':204,'peer':'127.0.0.1','traceparent':'%s'}",
                        ROOM_ID, TRACEPARENT);
        assertThat(takeLine(lines))
                .isEqualTo(
                        "{'actor':'a-judge','namespace':'a','method':'PUT','route':'/v1/rooms/{room_id}/questions/{question}/void','room_ids':['%s'],'parameters':{'question':'7'},'status':403,'peer':'127.0.0.1'}",
                        ROOM_ID);
        assertThat(takeLine(lines)).contains("revocation").doesNotContain("ssss");
    }

    private static String takeLine(BlockingQueue<String> lines) throws InterruptedException {
        return lines.poll(20, TimeUnit.SECONDS)
                .replaceFirst("\"time\":\"[-0-9T:.]+Z\",", "")
                .replace('"', '\'');
    }

    private Socket sendRequest(String method, String target, String keyId, String traceparent) throws IOException {
        Socket socket = server.openSocket();
        socket.getOutputStream()
                .write("%s %s HTTP/1.1\r\nAuthorization: Bearer %s\r\ntraceparent: %s\r\nConnection: close\r\n\r\n"
                        .formatted(method, target, getSecret(keyId), traceparent)
                        .getBytes(StandardCharsets.UTF_8));
        return socket;
    }

    private HttpResponse<String> callRoute(String keyId, Route route, String roomId) throws Exception {
        String path = String.join("/", route.segments())
                .replace("{room_id}", roomId)
                .replace("{show_id}", "s" + roomId.substring(1))
                .replaceAll("\\{\\w+}", "1");
        return server.callWithKey(getSecret(keyId), route.method().name(), path, "{}");
    }

    private static String readCode(HttpResponse<String> response) throws IOException {
        JsonNode problem = HostJson.MAPPER.readTree(response.body());
        return problem.path("code").asText();
    }
}
