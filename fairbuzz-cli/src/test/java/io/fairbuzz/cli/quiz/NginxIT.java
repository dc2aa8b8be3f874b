package io.fairbuzz.cli.quiz;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.cli.proxy.BalancerProcess;
import io.fairbuzz.loadtest.faults.Polling;
import io.fairbuzz.protocol.host.PlayerGrant;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the files of deploy/ in nginx, on loopback addresses and without TLS. */
@Tag("slow")
class NginxIT extends QuizFixture {
    private final HttpClient client =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private BalancerProcess nginx;
    private String proxyAddress;

    @BeforeAll
    void startNginx(@TempDir Path directory) throws Exception {
        int port = BalancerProcess.findFreePort();
        proxyAddress = "127.0.0.1:" + port;
        nginx = BalancerProcess.startNginx(
                directory,
                port,
                manifest.nodes().stream()
                        .map(node -> URI.create(node.httpUrl()).getAuthority())
                        .toList());
    }

    @AfterAll
    void stopNginx() {
        client.shutdownNow();
        if (nginx != null) {
            nginx.close();
        }
    }

    @Test
    void enablesTls13WhateverTheDefaultOfTheInstalledVersion() throws Exception {
        assertThat(Files.readString(Path.of("../deploy/nginx.conf")))
                .containsPattern("(?m)^ *ssl_protocols [^;]*TLSv1\\.3;");
    }

    @Test
    void admitsMorePlayersThanTheDefaultConnectionLimit() throws Exception {
        for (PlayerGrant grant : host.createTokens(
                        roomId,
                        IntStream.range(0, 400).mapToObj(index -> "p" + index).toList())
                .get()) {
            joinThroughProxy(grant, "/n2");
        }
        assertThat(host.getRoom(roomId).get().playerCount()).isEqualTo(400);
    }

    @Test
    void passesLongPollsAndPercentEncodedPlayerIds() throws Exception {
        ScriptedConnection player = joinThroughProxy(
                host.createTokens(roomId, List.of("a/b?%")).get().getFirst(), "");
        String questionPath = "/v1/rooms/" + roomId + "/questions/1";
        host.openQuestion(roomId, 1, QUESTION).get();
        assertThat(sendRequest("GET", questionPath + "/ruling?wait_ms=1500").statusCode())
                .isEqualTo(202);
        player.sendAnswer(1, 1_000_000, "a");
        awaitRuling(1);
        for (String prefix : List.of("", "/n3")) {
            assertThat(sendRequest("GET", prefix + questionPath + "/answers/a%2Fb%3F%25")
                            .body())
                    .contains("\"status\":\"ranked\"");
        }
    }

    @Test
    void avoidsAPausedNodeAndRefusesItsOwnRequestsEarly() throws Exception {
        signalFirstNode("STOP");
        try {
            for (int index = 0; index < 6; index++) {
                assertThat(sendRequest("POST", "/v1/rooms/unknown/tokens").body())
                        .contains("room_not_found");
            }
            HttpResponse<String> refusal = sendRequest("GET", "/n1/v1/play");
            assertThat(refusal.statusCode()).isEqualTo(503);
            assertThat(refusal.headers().firstValue("retry-after")).contains("1");
            assertThat(refusal.body()).contains("\"code\":\"unavailable\"");
        } finally {
            signalFirstNode("CONT");
        }
    }

    @Test
    void passesAHandshakeForAPausedNodeToAnotherNode() throws Exception {
        signalFirstNode("STOP");
        try {
            joinThroughProxy(host.createTokens(roomId, List.of("a")).get().getFirst(), "/n1");
            assertThat(host.getRoom(roomId).get().playerCount()).isEqualTo(1);
        } finally {
            signalFirstNode("CONT");
        }
    }

    @Test
    void servesThePlayerPageWhileEveryRunningNodeIsIsolated() throws Exception {
        String probePath = "/n3/readyz?reject_isolated=1";
        signalNode(0, "STOP");
        signalNode(1, "STOP");
        try {
            Polling.waitUntil(
                    () -> sendRequest("GET", probePath).body().contains("isolated"),
                    "n3 to be isolated",
                    Duration.ofSeconds(30));
            for (int index = 0; index < 3; index++) {
                assertThat(sendRequest("GET", "/play").statusCode()).isEqualTo(200);
            }
        } finally {
            signalNode(0, "CONT");
            signalNode(1, "CONT");
        }
        assertThat(host.getRoom(roomId).get().playerCount()).isZero();
    }

    private void signalFirstNode(String signal) throws Exception {
        signalNode(0, signal);
    }

    private void signalNode(int index, String signal) throws Exception {
        String command = "kill -" + signal + " " + manifest.nodes().get(index).pid();
        assertThat(new ProcessBuilder("sh", "-c", command).start().waitFor()).isZero();
    }

    private ScriptedConnection joinThroughProxy(PlayerGrant grant, String prefix) throws InterruptedException {
        List<String> endpoints = List.of("ws://" + proxyAddress + prefix + "/v1/play");
        return ScriptedConnection.joinRoom(
                client, new PlayerGrant(grant.playerId(), grant.token(), endpoints), 0, "session");
    }

    /** Each request has a cookie above nginx's default limit, and a timeout below its {@code proxy_read_timeout}. */
    private HttpResponse<String> sendRequest(String method, String target) throws IOException, InterruptedException {
        return client.send(
                HttpRequest.newBuilder(URI.create("http://" + proxyAddress + target))
                        .header("Authorization", "Bearer " + manifest.apiKey())
                        .header("Cookie", "session=" + "a".repeat(20_000))
                        .method(
                                method,
                                HttpRequest.BodyPublishers.ofString(
                                        method.equals("POST") ? "{\"player_ids\":[\"a\"]}" : ""))
                        .timeout(Duration.ofSeconds(10))
                        .build(),
                HttpResponse.BodyHandlers.ofString());
    }
}
