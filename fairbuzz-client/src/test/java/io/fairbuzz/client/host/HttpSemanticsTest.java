package io.fairbuzz.client.host;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import okhttp3.mockwebserver.MockResponse;
import okhttp3.mockwebserver.MockWebServer;
import okhttp3.mockwebserver.RecordedRequest;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The requirements of RFC 9110 on a client. */
@Timeout(60)
class HttpSemanticsTest {
    private static final Duration LONG_TIMEOUT = Duration.ofMinutes(5);

    private final MockWebServer server = new MockWebServer();
    private HostClient client;

    @BeforeEach
    void startServer() throws IOException {
        server.start(InetAddress.getLoopbackAddress(), 0);
    }

    @AfterEach
    void closeResources() throws IOException {
        client.close();
        server.close();
    }

    @Test
    void ignoresInterimResponses() throws Exception {
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            createClient(listener.getLocalPort(), LONG_TIMEOUT);
            CompletableFuture<HostResponse> response = client.sendOnce(0, "POST", "/", null);
            try (Socket socket = listener.accept()) {
                BufferedReader reader = new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
                assertThat(reader.lines().takeWhile(line -> !line.isEmpty()).toList())
                        .startsWith("POST / HTTP/1.1");
                socket.getOutputStream()
                        .write(("HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 103 Early Hints\r\n\r\n"
                                        + "HTTP/1.1 201 Created\r\nContent-Length: 2\r\n\r\n{}")
                                .getBytes(US_ASCII));
                assertThat(response.get().status()).isEqualTo(201);
                assertThat(response.get().body()).asString(US_ASCII).isEqualTo("{}");
            }
        }
    }

    @Test
    void waitsForRetryAfter() throws Exception {
        createClient(server.getPort(), LONG_TIMEOUT);
        enqueueRefusalAndSuccess(429, "1");
        long startNanos = System.nanoTime();
        assertThat(client.sendWithRetry("GET", "/", null).get().status()).isEqualTo(200);
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(Duration.ofSeconds(1));
    }

    @ParameterizedTest
    @ValueSource(strings = {"3600", "999999999999999999", "Fri, 31 Dec 2100 23:59:59 GMT"})
    void sendsNoRetryIfRetryAfterExceedsTheTimeout(String retryAfter) throws Exception {
        createClient(server.getPort(), Duration.ofMillis(300));
        enqueueRefusalAndSuccess(503, retryAfter);
        assertThat(client.sendWithRetry("GET", "/", null).get().retryAfter()).isGreaterThan(LONG_TIMEOUT);
        assertThat(server.getRequestCount()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "-1", "invalid", "Sun, 06 Nov 1994 08:49:37 GMT"})
    void retriesStatus408AndIgnoresAnInvalidOrPastRetryAfter(String retryAfter) throws Exception {
        createClient(server.getPort(), LONG_TIMEOUT);
        enqueueRefusalAndSuccess(408, retryAfter);
        assertThat(client.sendWithRetry("GET", "/", null).get().status()).isEqualTo(200);
    }

    @Test
    void sendsNoUserInfoOrContentHeadersInARead() throws Exception {
        client = new HostClient(
                HostClientOptions.of(List.of(URI.create("HTTP://user:secret@127.0.0.1:" + server.getPort())), "key"));
        server.enqueue(new MockResponse());
        client.sendWithRetry("GET", "/", null);
        RecordedRequest request = server.takeRequest();
        assertThat(request.getHeaders().names()).containsExactlyInAnyOrder("host", "authorization", "accept-encoding");
        assertThat(request.getHeader("host")).isEqualTo("127.0.0.1:" + server.getPort());
        assertThat(request.getHeader("accept-encoding")).isEqualTo("identity");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", ".", "..", "\ud800"})
    void refusesAnIdThatWouldAddressAnotherResource(String playerId) {
        createClient(server.getPort(), LONG_TIMEOUT);
        assertThatThrownBy(() -> client.removePlayer("r", playerId)).hasMessageContaining("not a valid path segment");
    }

    private void createClient(int port, Duration retryTimeout) {
        client = new HostClient(HostClientOptions.of(List.of(URI.create("http://127.0.0.1:" + port)), "key")
                .withTimeouts(LONG_TIMEOUT, retryTimeout));
    }

    private void enqueueRefusalAndSuccess(int status, String retryAfter) {
        server.enqueue(new MockResponse().setResponseCode(status).setHeader("Retry-After", retryAfter));
        server.enqueue(new MockResponse().setBody("{\"room_id\":\"r\"}"));
    }
}
