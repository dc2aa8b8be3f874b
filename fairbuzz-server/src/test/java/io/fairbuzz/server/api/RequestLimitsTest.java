package io.fairbuzz.server.api;

import static io.fairbuzz.server.api.ApiServer.LIMITS;
import static io.fairbuzz.server.api.ApiServer.ROOM_PATH;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.model.RulingSummary;
import io.fairbuzz.server.api.calls.SchedulingShardClient;
import io.fairbuzz.server.api.http.RequestDispatcher;
import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Each test exhausts one node-wide limit, and requires that other clients are still served. */
@Timeout(90)
class RequestLimitsTest {
    private static final String QUESTION_PATH = ROOM_PATH + "/questions/1";
    private static final String SMALL_BODY = "{\"prompt\":1}";

    @AutoClose
    private final ApiServer server = new ApiServer().admitEveryWrite();

    private final String authorization =
            "Authorization: Bearer " + server.keys.apiKeys().getFirst() + "\r\n";
    private final String longPoll =
            "GET " + QUESTION_PATH + "/ruling?wait_ms=30000 HTTP/1.1\r\n" + authorization + "\r\n";
    private final List<Socket> sockets = new ArrayList<>();

    @AfterEach
    void closeSockets() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    @Test
    void closesAnonymousConnectionsThatDoNotReadAndKeepsHosts() throws Exception {
        CompletableFuture<HostReply> pollReply = new CompletableFuture<>();
        server.shard = _ -> pollReply;
        Socket host = sendOnNewSocket(longPoll + "GET /openapi.yaml HTTP/1.0\r\n\r\n");
        server.shardRequests.take();
        while (getEvictionCount("anonymous_responses") == 0) {
            assertThat(sockets).hasSizeLessThan(200);
            sendOnNewSocket("GET /openapi.yaml HTTP/1.1\r\n\r\n".repeat(120));
            assertThat(getStatus("GET", "/healthz", "")).isEqualTo(200);
        }
        pollReply.complete(new HostReply.Pending());
        assertThat(new String(host.getInputStream().readAllBytes(), UTF_8))
                .containsSubsequence("HTTP/1.1 202", "HTTP/1.1 200");
    }

    @Test
    void limitsResponsesThatWaitBehindALongPoll() throws Exception {
        server.shard = _ -> new CompletableFuture<>();
        while (getEvictionCount("host_responses") == 0) {
            assertThat(sockets).hasSizeLessThan(200);
            sendOnNewSocket(longPoll + "GET /openapi.yaml HTTP/1.1\r\n\r\n".repeat(120));
            assertThat(getStatus("GET", "/v1/feeds", "")).isEqualTo(200);
        }
        assertThat(sockets.getFirst().getInputStream()).isEmpty();
    }

    @Test
    void refusesLargeBodiesPastTheBudgetUntilTheirHoldersDisconnect() throws Exception {
        String largeBody = SMALL_BODY + " ".repeat(1_000_000);
        String incompleteRequest =
                "PUT " + QUESTION_PATH + " HTTP/1.1\r\nContent-Length: 1000000\r\n" + authorization + "\r\n{";
        for (int index = 0; index < LIMITS.requestBodyBytes() / 1_000_000; index++) {
            sendOnNewSocket(incompleteRequest);
        }
        waitUntil(() -> getStatus("PUT", QUESTION_PATH, largeBody) == 429);
        HttpResponse<String> refusal = server.call("PUT", QUESTION_PATH, largeBody);
        assertThat(refusal.body()).contains("request bodies", Long.toString(LIMITS.requestBodyBytes() / 2));
        assertThat(getStatus("PUT", QUESTION_PATH, SMALL_BODY)).isEqualTo(201);

        closeSockets();
        waitUntil(() -> getStatus("PUT", QUESTION_PATH, largeBody) == 201);
        for (int index = 0; index < LIMITS.requestBodyBytes() / 1_000_000; index++) {
            assertThat(getStatus("PUT", QUESTION_PATH, largeBody)).isEqualTo(201);
        }
    }

    @Test
    void longPollsExcludeNoOtherRequestAndEndWithTheirConnections() throws Exception {
        server.shard = request -> request.waitMillis() > 0
                ? new CompletableFuture<>()
                : CompletableFuture.completedFuture(new HostReply.Created(false));
        for (int count = 0; count < RequestDispatcher.MAX_LONG_POLL_COUNT; count += 100) {
            sendOnNewSocket(longPoll.repeat(100));
        }
        waitUntil(() -> getLongPollCount() == RequestDispatcher.MAX_LONG_POLL_COUNT);
        assertThat(getStatus("GET", QUESTION_PATH + "/ruling?wait_ms=1", "")).isEqualTo(429);
        assertThat(getStatus("GET", "/healthz", "")).isEqualTo(200);
        assertThat(getStatus("PUT", QUESTION_PATH, SMALL_BODY)).isEqualTo(201);

        closeSockets();
        waitUntil(() -> getLongPollCount() == 0);
    }

    @Test
    void readsFewLargeRulingsAtATimeAndSmallOnesAtOnce() throws Exception {
        AtomicInteger largeReadCount = new AtomicInteger();
        CompletableFuture<Void> largeReadsAllowed = new CompletableFuture<>();
        server.shard = request -> {
            HostRequest.GetRuling read = (HostRequest.GetRuling) request;
            int rankedCount = read.question() == 1 ? 1_000 : SchedulingShardClient.MAX_SMALL_ITEM_COUNT;
            HostReply page = new HostReply.RulingPage(
                    new RulingSummary(read.roomId(), read.question(), 1, null, rankedCount, "00".repeat(32)),
                    List.of());
            if (read.limit() <= SchedulingShardClient.MAX_SMALL_ITEM_COUNT) {
                return CompletableFuture.completedFuture(page);
            }
            largeReadCount.incrementAndGet();
            return largeReadsAllowed.thenApply(_ -> page);
        };
        sendOnNewSocket(longPoll.repeat(20));
        waitUntil(() -> getLongPollCount() == 20 && largeReadCount.get() >= 3);
        assertThat(getStatus("GET", ROOM_PATH + "/questions/2/ruling", "")).isEqualTo(200);
        assertThat(largeReadCount).hasValue(3);
        largeReadsAllowed.complete(null);
        waitUntil(() -> getLongPollCount() == 0);
        assertThat(largeReadCount).hasValue(20);
    }

    @Test
    void oneRulingWakesManyPollsButFewPagesAreInProgress() throws Exception {
        int pollCount = 1_000;
        int rankedCount = 250;
        AtomicInteger receivedCount = new AtomicInteger();
        AtomicInteger pageReadCount = new AtomicInteger();
        CompletableFuture<Void> ruled = new CompletableFuture<>();
        CompletableFuture<Void> pagesAllowed = new CompletableFuture<>();
        HostReply page = new HostReply.RulingPage(
                new RulingSummary(ApiServer.ROOM_ID, 1, 1, null, rankedCount, "00".repeat(32)), List.of());
        server.shard = request -> {
            boolean isWholePage = ((HostRequest.GetRuling) request).limit() >= rankedCount;
            pageReadCount.addAndGet(isWholePage ? 1 : 0);
            receivedCount.incrementAndGet();
            return (isWholePage ? pagesAllowed : ruled).thenApply(_ -> page);
        };
        for (int count = 0; count < pollCount; count += 100) {
            sendOnNewSocket(longPoll.repeat(100));
        }
        waitUntil(() -> receivedCount.get() == pollCount);

        ruled.complete(null);

        // The budget holds 128 pages, and 16 more are scheduled.
        assertThat(pageReadCount).hasValueLessThanOrEqualTo(144);
        pagesAllowed.complete(null);
        waitUntil(() -> getLongPollCount() == 0);
        assertThat(pageReadCount).as("every poll gets the whole page").hasValue(pollCount);
    }

    private int getStatus(String method, String target, String body) throws Exception {
        return server.call(method, target, body).statusCode();
    }

    private long getLongPollCount() {
        return (long) server.meters
                .get("fairbuzz.http.active.requests")
                .tag("class", "long_poll")
                .gauge()
                .value();
    }

    private long getEvictionCount(String budget) {
        return (long) server.meters
                .get("fairbuzz.gateway.evictions")
                .tag("budget", budget)
                .counter()
                .count();
    }

    private Socket sendOnNewSocket(String text) throws IOException {
        Socket socket = server.openSocket();
        sockets.add(socket);
        socket.getOutputStream().write(text.getBytes(UTF_8));
        return socket;
    }

    /** The class's timeout fails the test if {@code condition} never holds. */
    private static void waitUntil(Callable<Boolean> condition) throws Exception {
        while (!condition.call()) {
            Thread.sleep(10);
        }
    }
}
