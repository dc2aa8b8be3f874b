package io.fairbuzz.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.protocol.host.HostLimits;
import java.io.IOException;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HttpConnectionTest {
    private static final String BODY = "{\"prompt\":1}";
    private static final String LAST_REQUEST = "GET /healthz HTTP/1.1\r\nConnection: close\r\n\r\n";

    @AutoClose
    private final ApiServer server = new ApiServer().admitEveryWrite();

    @AutoClose
    private Socket socket;

    @BeforeEach
    void openSocket() throws IOException {
        socket = server.openSocket();
    }

    @Test
    void runsPipelinedRequestsConcurrentlyAndAnswersInOrder() throws IOException {
        CompletableFuture<HostReply> firstReply = new CompletableFuture<>();
        server.shard = request -> {
            if (((HostRequest.OpenQuestion) request).question() == 1) {
                return firstReply;
            }
            firstReply.completeAsync(() -> new HostReply.Created(false));
            return CompletableFuture.completedFuture(new HostReply.Failure(HostReply.Reason.PREVIOUS_QUESTION_OPEN));
        };
        sendText(createHead(1, "Content-Length: 12") + BODY + "GET /v1/feeds HTTP/1.1\r\n\r\n"
                + createHead(2, "Content-Length: 12") + BODY + LAST_REQUEST);
        assertThat(readStatusesUntilClose()).containsExactly(201, 401, 409, 200);
    }

    @Test
    void closesAConnectionWithTooManyUnansweredRequests() throws IOException {
        server.shard = _ -> new CompletableFuture<>();
        String read = "GET " + ApiServer.ROOM_PATH + " HTTP/1.1\r\nAuthorization: bearer "
                + server.keys.apiKeys().getFirst() + "\r\n\r\n";
        sendText(read.repeat(128) + LAST_REQUEST);
        assertThat(readStatusesUntilClose()).isEmpty();
        assertThat(server.shardRequests).hasSize(128);
    }

    @Test
    void delivers413ToAClientThatSendsItsWholeBodyFirst() throws IOException {
        sendText(createHead(1, "Connection: close\r\nContent-Length: 8000000") + " ".repeat(8_000_000));
        assertThat(readStatusesUntilClose()).containsExactly(413);
    }

    @Test
    void limitsAChunkedBodyAndKeepsTheConnection() throws IOException {
        for (int size : List.of(HostLimits.MAX_BODY_BYTES + 1, HostLimits.MAX_BODY_BYTES)) {
            sendText(createHead(1, "Transfer-Encoding: chunked") + Integer.toHexString(size) + "\r\n" + BODY
                    + " ".repeat(size - BODY.length()) + "\r\n0\r\n\r\n");
        }
        sendText(LAST_REQUEST);
        assertThat(readStatusesUntilClose()).containsExactly(413, 201, 200);
    }

    @Test
    void sendsContinueOnlyForAnAcceptableRequest() throws IOException {
        sendText(createHead(1, "Expect: 100-continue\r\nContent-Length: 12")
                + BODY
                + createHead(2, "Expect: 100-continue\r\nContent-Length: 2000000"));
        assertThat(readStatusesUntilClose()).containsExactly(100, 201, 413);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void answersThePlayerProbeRegardlessOfReadiness(boolean acceptingJoins) throws IOException {
        server.acceptingJoins = acceptingJoins;
        server.ready = !acceptingJoins;
        sendText("GET /v1/play HTTP/1.1\r\n\r\n");
        socket.shutdownOutput();
        assertThat(readStatusesUntilClose()).containsExactly(acceptingJoins ? 200 : 503);
    }

    @Test
    void rejectsMalformedRequests() throws IOException {
        sendText("GET /sdk/%zz HTTP/1.1\r\n\r\n" + createHead(1, "Content-Length: many"));
        assertThat(readStatusesUntilClose()).containsExactly(400, 400);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "GET /readyz HTTP/1.0",
                "HEAD /readyz HTTP/1.0",
                "OPTIONS /readyz HTTP/1.0",
                "OPTIONS / HTTP/1.0",
                "GET /readyz?probe=1 HTTP/1.1"
            })
    void answersAProbeThatHasNoHeadersAndHalfCloses(String requestLine) throws IOException {
        for (boolean ready : List.of(true, false)) {
            server.ready = ready;
            sendText(requestLine + "\r\n\r\n");
            socket.shutdownOutput();
            assertThat(readStatusesUntilClose()).containsExactly(ready ? 200 : 503);
            socket.close();
            openSocket();
        }
    }

    @Test
    void allowsCrossOriginRequestsIncludingRejectedOnes() throws IOException {
        String origin = "Origin: https://a.test\r\n";
        sendText("OPTIONS /v1/rooms HTTP/1.1\r\n" + origin + "Access-Control-Request-Method: POST\r\n\r\n");
        sendText("POST /v1/rooms HTTP/1.0\r\n" + origin + "\r\n");
        assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                .containsSubsequence(
                        "HTTP/1.1 204",
                        "allow-headers: authorization",
                        "allow-origin: *",
                        "HTTP/1.1 401",
                        "allow-origin: *");
    }

    private String createHead(int question, String headers) {
        return "PUT " + ApiServer.ROOM_PATH + "/questions/" + question + " HTTP/1.1\r\nAuthorization: bearer "
                + server.keys.apiKeys().getFirst() + "\r\n" + headers + "\r\n\r\n";
    }

    private void sendText(String text) throws IOException {
        socket.getOutputStream().write(text.getBytes(UTF_8));
    }

    private List<Integer> readStatusesUntilClose() throws IOException {
        return Pattern.compile("HTTP/1.1 (\\d{3})")
                .matcher(new String(socket.getInputStream().readAllBytes(), UTF_8))
                .results()
                .map(match -> Integer.valueOf(match.group(1)))
                .toList();
    }
}
