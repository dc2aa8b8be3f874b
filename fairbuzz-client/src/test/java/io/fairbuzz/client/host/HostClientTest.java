package io.fairbuzz.client.host;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.fairbuzz.protocol.host.BulkOpenRequest;
import io.fairbuzz.protocol.host.BulkOpenResponse;
import io.fairbuzz.protocol.host.BulkOpenResult;
import io.fairbuzz.protocol.host.BulkOpenRoom;
import io.fairbuzz.protocol.host.FeedEntry;
import io.fairbuzz.protocol.host.FeedEventPage;
import io.fairbuzz.protocol.host.FeedPage;
import io.fairbuzz.protocol.host.FeedPartitions;
import io.fairbuzz.protocol.host.HostJson;
import io.fairbuzz.protocol.host.OpenedQuestion;
import io.fairbuzz.protocol.host.Problem;
import io.fairbuzz.protocol.host.Publication;
import io.fairbuzz.protocol.host.QuestionBody;
import io.fairbuzz.protocol.host.RankingEntry;
import io.fairbuzz.protocol.host.RoomState;
import io.fairbuzz.protocol.host.Ruling;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import okhttp3.mockwebserver.MockWebServer;
import okhttp3.tls.HandshakeCertificates;
import okhttp3.tls.HeldCertificate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class HostClientTest {
    /** Exceeds the timeout of a test, so that a slow machine causes no further request. */
    private static final Duration LONG_TIMEOUT = Duration.ofMinutes(5);

    private final List<HttpServer> servers = new ArrayList<>();

    @AutoClose
    private HostClient client;

    @AfterEach
    void stopServers() {
        servers.forEach(server -> server.stop(0));
    }

    @Test
    void retriesAnIdenticalBodyPastDroppedUnavailableAndSilentNodes() throws Exception {
        List<String> bodies = new CopyOnWriteArrayList<>();
        Set<Integer> ports = ConcurrentHashMap.newKeySet();
        client = new HostClient(startNodes(4, exchange -> {
            bodies.add(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
            ports.add(exchange.getLocalAddress().getPort());
            switch (bodies.size()) {
                case 1 -> exchange.close();
                case 2 -> sendProblem(exchange, 503);
                case 3 -> {}
                default -> sendJson(exchange, 200, Map.of());
            }
        }));
        assertThat(client.openQuestion("r", 1, QuestionBody.of("?").withCloseAfter(1, 50))
                        .get())
                .isFalse();
        assertThat(ports).hasSize(4);
        assertThat(bodies).containsOnly("""
                {"prompt":"?","answer_window_ms":10000,"min_reaction_ms":100,\
                "close_after":{"answer_count":1,"trailing_ms":50}}""");
    }

    @ParameterizedTest
    @CsvSource({"409,300000", "503,100"})
    void failsOnAPermanentErrorOrAtTheRetryTimeout(int status, int retryTimeoutMs) throws IOException {
        client = createClientWithoutHedging(startNodes(1, exchange -> sendProblem(exchange, status))
                .withTimeouts(LONG_TIMEOUT, Duration.ofMillis(retryTimeoutMs)));
        assertThatThrownBy(() -> client.getRoom("r").get())
                .cause()
                .isInstanceOfSatisfying(
                        HostApiException.class,
                        failure -> assertThat(failure.getProblem().status()).isEqualTo(status));
    }

    @ParameterizedTest
    @CsvSource({"unban,true", "invitation,true", "bulk media,true", "opening,false", "judgement,false"})
    void allAttemptsOfAWriteShareOneKey(String write, boolean isFenced) throws Exception {
        List<String> queries = new CopyOnWriteArrayList<>();
        client = createClientWithoutHedging(startNodes(1, exchange -> {
            exchange.getRequestBody().readAllBytes();
            if (exchange.getRequestURI().getPath().contains("fencing-token")) {
                var group = Map.of("room_ids", List.of("r"), "fencing_token", "1-0");
                sendJson(exchange, 200, Map.of("fencing_token", "1-0", "groups", List.of(group)));
                return;
            }
            queries.add(String.valueOf(exchange.getRequestURI().getQuery()));
            if (queries.size() > 1) {
                sendJson(exchange, 200, Map.of("tokens", List.of(), "failures", List.of()));
            } else {
                int status = isFenced ? 409 : 503;
                sendJson(exchange, status, Map.of("status", status, "code", "stale_fencing_token", "detail", "stale"));
            }
        }));
        CompletableFuture<?> result = switch (write) {
            case "unban" -> client.unbanPlayer("r", "ana");
            case "invitation" -> client.createTokens("r", List.of("ana"));
            case "bulk media" -> client.announceMediaToRooms(List.of("r"), List.of());
            case "opening" -> client.openQuestion("r", 1, QuestionBody.of("?"));
            default -> client.voidQuestion("r", 1, "reason");
        };
        result.get();

        assertThat(queries).hasSize(2).containsOnly(queries.get(0));
        assertThat(queries.get(0)).matches("idempotency_key=[-0-9a-f]{36}" + (isFenced ? "&fencing_token=1-0" : ""));
    }

    @Test
    void requestsTheTokenOfAnUnavailableGroupAgain() throws Exception {
        List<String> writes = new CopyOnWriteArrayList<>();
        client = createClientWithoutHedging(startNodes(1, exchange -> {
            String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
            if (exchange.getRequestURI().getPath().equals("/v1/media")) {
                writes.add(exchange.getRequestURI().getQuery().replaceFirst(".*&", ""));
                sendJson(exchange, 200, Map.of("failures", List.of()));
            } else {
                List<?> groups = body.contains("r1")
                        ? List.of(
                                Map.of("room_ids", List.of("r1"), "fencing_token", "1-0"),
                                Map.of("room_ids", List.of("r2"), "unavailable", true))
                        : List.of(Map.of("room_ids", List.of("r2"), "fencing_token", "2-0"));
                sendJson(exchange, 200, Map.of("groups", groups));
            }
        }));
        client.announceMediaToRooms(List.of("r1", "r2"), List.of()).get();

        assertThat(writes).containsExactlyInAnyOrder("fencing_token=1-0", "fencing_token=2-0");
    }

    @Test
    void matchesPipelinedResponsesToTheirRequests() throws IOException {
        client = createClientWithoutHedging(startNodes(
                2,
                exchange ->
                        sendJson(exchange, exchange.getRequestURI().getPath().endsWith("7") ? 201 : 200, Map.of())));
        List<CompletableFuture<Boolean>> results = IntStream.range(0, 500)
                .mapToObj(question -> client.openQuestion("r", question, QuestionBody.of("?")))
                .toList();
        assertThat(results)
                .map(CompletableFuture::join)
                .isEqualTo(IntStream.range(0, 500)
                        .mapToObj(question -> question % 10 == 7)
                        .toList());
    }

    /** Like nginx, the JDK's server handles the pipelined requests of a connection in sequence. */
    @Test
    void opensQuestionsThroughAProxyThatSendsSomeRequestsToAPausedNode() throws IOException {
        AtomicInteger requestCount = new AtomicInteger();
        client = new HostClient(startNodes(1, exchange -> {
            if (requestCount.getAndIncrement() % 3 != 0) {
                sendJson(exchange, 201, Map.of());
            }
        }));
        List<CompletableFuture<Boolean>> results = IntStream.range(0, 2)
                .mapToObj(index -> client.openQuestion("r" + index, 1, QuestionBody.of("?")))
                .toList();
        assertThat(results).allMatch(CompletableFuture::join);
    }

    @ParameterizedTest
    @CsvSource({
        "PUT,/v1/rooms/held/questions/2,POST,/v1/rooms/other/questions/1/close",
        "POST,/v1/rooms/held/close?idempotency_key=k,POST,/v1/rooms/other/close",
        "DELETE,/v1/rooms/held,PUT,/v1/rooms/other/questions/1",
        "PUT,/v1/rooms/held/questions/2,PUT,/v1/shows/other/questions/1",
        "POST,/v1/releases?held,POST,/v1/rooms/other/questions/1/close",
        "POST,/v1/questions?held,POST,/v1/questions"
    })
    void writeThatAwaitsAReleaseBlocksNoOtherRoom(String heldMethod, String heldTarget, String method, String target)
            throws Exception {
        client = createClientWithoutHedging(startNodes(1, exchange -> {
                    if (!exchange.getRequestURI().toString().contains("held")) {
                        sendJson(exchange, 200, Map.of());
                    }
                })
                .withTimeouts(LONG_TIMEOUT, LONG_TIMEOUT));

        var held = client.sendWithRetry(heldMethod, heldTarget, null);

        assertThat(client.sendWithRetry(method, target, null).get().status()).isEqualTo(200);
        assertThat(held).isNotDone();
    }

    @Test
    void awaitsARulingAndJoinsItsPages() throws Exception {
        List<RankingEntry> entries = List.of(
                new RankingEntry(1, "a", 1, null, null, List.of()), new RankingEntry(2, "b", 2, null, null, List.of()));
        Ruling ruling = new Ruling("r", 1, 5, "a", 2, "digest", entries);
        AtomicBoolean isClosed = new AtomicBoolean();
        client = createClientWithoutHedging(startNodes(
                1,
                exchange -> sendJson(
                        exchange,
                        isClosed.getAndSet(true) ? 200 : 202,
                        ruling.withRanking(List.of(
                                entries.get(exchange.getRequestURI().getQuery().equals("offset=1") ? 1 : 0))))));
        assertThat(client.awaitRuling("r", 1).get()).isEqualTo(ruling);
    }

    @ParameterizedTest
    @CsvSource({"127.0.0.1,false,certification path", "other.test,true,No subject alternative names"})
    void failsAtOnceWithTheCauseOfARejectedCertificate(
            String certificateHost, boolean isTrusted, String expectedCause, @TempDir Path directory)
            throws IOException {
        HeldCertificate certificate = new HeldCertificate.Builder()
                .addSubjectAlternativeName(certificateHost)
                .build();
        Path file = Files.writeString(directory.resolve("trusted.pem"), certificate.certificatePem());
        try (MockWebServer server = new MockWebServer()) {
            server.useHttps(
                    new HandshakeCertificates.Builder()
                            .heldCertificate(certificate)
                            .build()
                            .sslSocketFactory(),
                    false);
            server.start(InetAddress.getLoopbackAddress(), 0);
            URI url = URI.create("https://127.0.0.1:" + server.getPort());
            client = createClientWithoutHedging(
                    HostClientOptions.of(List.of(url), "key").withTrustedCertificatesFile(isTrusted ? file : null));
            assertThatThrownBy(() -> client.getRoom("r").get()).hasMessageContainingAll(url.toString(), expectedCause);
        }
    }

    @Test
    void failsUnfinishedCallsOnClose() throws IOException {
        client = createClientWithoutHedging(startNodes(1, exchange -> {}));
        CompletableFuture<RoomState> result = client.getRoom("r");
        client.close();
        assertThatThrownBy(result::get).hasMessageContaining("closed");
    }

    @ParameterizedTest
    @CsvSource({"false, 6", "true, 7"})
    void resumesAFeedAtTheSavedCursorAfterAnyThrowable(boolean isCommitted, int expectedQuestion) throws Exception {
        client = createClientWithoutHedging(startNodes(1, HostClientTest::serveEndlessFeed));
        BlockingQueue<Integer> questions = new SynchronousQueue<>();
        AtomicInteger callCount = new AtomicInteger();
        Map<String, String> cursors = new ConcurrentHashMap<>(Map.of("0", "4"));
        try (FeedConsumer unused = FeedConsumer.start(client, cursors::get, (partition, previousCursor, page) -> {
            questions.put(page.rulings().get(0).question());
            if (callCount.incrementAndGet() == 2 && !isCommitted) {
                throw new InterruptedException("injected before the commit");
            }
            assertThat(cursors.replace(partition, previousCursor, page.cursor()))
                    .isTrue();
            if (callCount.get() == 2) {
                throw new AssertionError("injected after the commit");
            }
        })) {
            assertThat(List.of(questions.take(), questions.take(), questions.take(), questions.take()))
                    .containsExactly(5, 6, expectedQuestion, expectedQuestion + 1);
        }
    }

    @Test
    void startsNoFeedWithoutACursorLoader() {
        assertThat(FeedConsumer.class.getMethods())
                .filteredOn(method -> method.getReturnType() == FeedConsumer.class)
                .isNotEmpty()
                .allSatisfy(method -> assertThat(method.getParameterTypes()).contains(FeedConsumer.CursorLoader.class));
    }

    @Test
    void repeatsAnEventPageAfterAnError() throws Exception {
        client = createClientWithoutHedging(startNodes(1, exchange -> {
            if (exchange.getRequestURI().getQuery() == null) {
                sendJson(exchange, 200, new FeedPartitions(List.of("0")));
            } else if (!exchange.getRequestURI().getQuery().contains("after=")) {
                Map<String, String> event = Map.of("type", "room_closed", "room_id", "r");
                sendJson(exchange, 200, Map.of("events", List.of(event), "cursor", "1"));
            }
        }));
        BlockingQueue<String> cursors = new LinkedBlockingQueue<>();
        AtomicInteger callCount = new AtomicInteger();
        try (FeedConsumer unused =
                FeedConsumer.startEvents(client, partition -> null, (partition, previousCursor, page) -> {
                    boolean isFirstCall = callCount.incrementAndGet() == 1;
                    cursors.put(page.cursor());
                    if (isFirstCall) {
                        throw new AssertionError("injected");
                    }
                })) {
            assertThat(cursors.take()).isEqualTo("1");
            assertThat(cursors.poll(15, TimeUnit.SECONDS)).isEqualTo("1");
        }
        assertThat(callCount).hasValue(2);
    }

    @Test
    void failsACallThatStartsDuringOrAfterClose() throws Exception {
        client = createClientWithoutHedging(startNodes(1, exchange -> {}));
        CompletableFuture<?> callDuringClose = client.getRoom("r").exceptionallyCompose(failure -> client.getRoom("r"));
        client.close();
        assertThatThrownBy(() -> callDuringClose.get(10, TimeUnit.SECONDS)).hasMessageContaining("client is closed");
        assertThatThrownBy(() -> client.getRoom("r").get(10, TimeUnit.SECONDS))
                .hasMessageContaining("client is closed");
    }

    @Test
    void longPollsLeaveConnectionsForOtherCalls() throws Exception {
        int pollCount = 1_024;
        Semaphore polls = new Semaphore(0);
        client = createClientWithoutHedging(startNodes(1, exchange -> {
                    if (exchange.getRequestMethod().equals("GET")) {
                        polls.release();
                    } else {
                        sendJson(exchange, 200, Map.of());
                    }
                })
                .withTimeouts(LONG_TIMEOUT, Duration.ofSeconds(5)));
        List<CompletableFuture<?>> rulings = IntStream.range(0, pollCount)
                .<CompletableFuture<?>>mapToObj(index -> client.awaitRuling("r" + index, 1))
                .toList();
        polls.acquire(pollCount);
        assertThat(client.openQuestion("r", 1, QuestionBody.of("?")).get()).isFalse();
        assertThat(rulings).noneMatch(CompletableFuture::isDone);
    }

    @Test
    void reportsACursorNewerThanTheBackupOnceAndFollowsTheOtherPartitions() throws Exception {
        List<String> restoredQueries = new CopyOnWriteArrayList<>();
        client = createClientWithoutHedging(startNodes(1, exchange -> {
            String query = exchange.getRequestURI().getQuery();
            if (query == null) {
                sendJson(exchange, 200, new FeedPartitions(List.of("restored", "new")));
            } else if (exchange.getRequestURI().getPath().equals("/v1/feeds/restored/events")) {
                restoredQueries.add(query);
                sendJson(exchange, 410, new Problem("about:blank", "Gone", 410, "not_in_backup", "detail"));
            } else if (!query.contains("after=")) {
                sendJson(exchange, 200, Map.of("events", List.of(Map.of("type", "room_closed")), "cursor", "1"));
            }
        }));
        BlockingQueue<String> calls = new LinkedBlockingQueue<>();
        try (FeedConsumer unused = FeedConsumer.startEvents(
                client, Map.of("restored", "9")::get, new FeedConsumer.TransactionHandler<FeedEventPage>() {
                    @Override
                    public void commitPage(String partition, String previousCursor, FeedEventPage page) {
                        calls.add(partition + " " + page.events().get(0).type());
                    }

                    @Override
                    public void handleRestore(String partition, String cursor) {
                        calls.add(partition + " " + cursor);
                    }
                })) {
            assertThat(List.of(calls.take(), calls.take())).containsExactlyInAnyOrder("restored 9", "new room_closed");
            assertThat(calls.poll(1200, TimeUnit.MILLISECONDS)).isNull();
            assertThat(restoredQueries).singleElement().asString().endsWith("after=9");
        }
    }

    @Test
    void reportsAPartitionThatARestoreLostBeforeTheStart() throws Exception {
        client = createClientWithoutHedging(startNodes(1, exchange -> {
            if (exchange.getRequestURI().getQuery() == null) {
                sendJson(exchange, 200, new FeedPartitions(List.of()));
            } else {
                sendJson(exchange, 410, new Problem("about:blank", "Gone", 410, "not_in_backup", "detail"));
            }
        }));
        BlockingQueue<String> reportedPositions = new LinkedBlockingQueue<>();
        class Database implements FeedConsumer.CursorLoader, FeedConsumer.TransactionHandler<FeedEventPage> {
            @Override
            public String loadCursor(String partition) {
                return "9";
            }

            @Override
            public List<String> listSavedPartitions() {
                return List.of("7");
            }

            @Override
            public void commitPage(String partition, String previousCursor, FeedEventPage page) {}

            @Override
            public void handleRestore(String partition, String cursor) {
                reportedPositions.add(partition + "/" + cursor);
            }
        }
        Database database = new Database();
        try (FeedConsumer unused = FeedConsumer.startEvents(client, database, database)) {
            assertThat(reportedPositions.poll(10, TimeUnit.SECONDS)).isEqualTo("7/9");
        }
    }

    @Test
    void reportsASecondRestoreOfAPartition() throws Exception {
        client = createClientWithoutHedging(startNodes(1, exchange -> {
            String query = exchange.getRequestURI().getQuery();
            if (query == null) {
                sendJson(exchange, 200, new FeedPartitions(List.of("0")));
            } else if (query.endsWith("after=4")) {
                sendJson(exchange, 200, Map.of("events", List.of(Map.of("type", "room_closed")), "cursor", "5"));
            } else {
                sendJson(exchange, 410, new Problem("about:blank", "Gone", 410, "not_in_backup", "detail", "4"));
            }
        }));
        BlockingQueue<String> reportedCursors = new LinkedBlockingQueue<>();
        try (FeedConsumer unused = FeedConsumer.startEvents(
                client, partition -> "9", new FeedConsumer.TransactionHandler<FeedEventPage>() {
                    @Override
                    public void commitPage(String partition, String previousCursor, FeedEventPage page) {}

                    @Override
                    public void handleRestore(String partition, String cursor) {
                        reportedCursors.add(cursor);
                    }
                })) {
            assertThat(reportedCursors.take()).isEqualTo("9");
            assertThat(reportedCursors.poll(10, TimeUnit.SECONDS)).isEqualTo("5");
        }
    }

    @Test
    void keepsTheResultsOfABulkOpeningWhoseRetryFails() throws Exception {
        List<BulkOpenResult> results =
                List.of(new BulkOpenResult("r0", 1, 201, null, null), new BulkOpenResult("r1", 1, 503, null, null));
        AtomicBoolean hasResponded = new AtomicBoolean();
        client = createClientWithoutHedging(startNodes(1, exchange -> {
                    if (hasResponded.getAndSet(true)) {
                        exchange.close();
                    } else {
                        sendJson(exchange, 200, new BulkOpenResponse(results));
                    }
                })
                .withTimeouts(LONG_TIMEOUT, Duration.ofSeconds(2)));
        List<OpenedQuestion> rooms = List.of(new OpenedQuestion("r0", 1), new OpenedQuestion("r1", 1));
        assertThat(client.openQuestions(rooms, QuestionBody.of("?")).get()).isEqualTo(results);
    }

    @Test
    void bulkOpeningDoesNotRetryALostRoom() throws Exception {
        BulkOpenResult lost = new BulkOpenResult("r0", 1, 503, "data_may_be_lost", null);
        BulkOpenResult unavailable = new BulkOpenResult("r1", 1, 503, "unavailable", null);
        BulkOpenResult opened = new BulkOpenResult("r1", 1, 201, null, null);
        List<Integer> batchSizes = new CopyOnWriteArrayList<>();
        client = createClientWithoutHedging(startNodes(1, exchange -> {
            List<BulkOpenRoom> batch = HostJson.decode(exchange.getRequestBody().readAllBytes(), BulkOpenRequest.class)
                    .rooms();
            BulkOpenResult other = batchSizes.isEmpty() ? unavailable : opened;
            batchSizes.add(batch.size());
            sendJson(exchange, 200, new BulkOpenResponse(batch.size() == 2 ? List.of(lost, other) : List.of(other)));
        }));
        List<OpenedQuestion> rooms = List.of(new OpenedQuestion("r0", 1), new OpenedQuestion("r1", 1));
        assertThat(client.openQuestions(rooms, QuestionBody.of("?")).get()).containsExactly(lost, opened);
        assertThat(batchSizes).containsExactly(2, 1);
    }

    @Test
    void batchesAndRetriesOfAWithheldOpeningNameEachOthersRooms() throws Exception {
        List<BulkOpenRequest> requests = new CopyOnWriteArrayList<>();
        client = createClientWithoutHedging(startNodes(1, exchange -> {
            BulkOpenRequest request = HostJson.decode(exchange.getRequestBody().readAllBytes(), BulkOpenRequest.class);
            requests.add(request);
            List<BulkOpenResult> results = request.rooms().stream()
                    .map(room -> new BulkOpenResult(
                            room.roomId(),
                            1,
                            request.rooms().size() == 2 && room.roomId().equals("r1001") ? 503 : 201,
                            null,
                            null))
                    .toList();
            sendJson(exchange, 200, new BulkOpenResponse(results));
        }));
        List<OpenedQuestion> rooms = IntStream.range(0, 1002)
                .mapToObj(index -> new OpenedQuestion("r" + index, 1))
                .toList();
        QuestionBody body = QuestionBody.of("?").withCorrectChoices(List.of("a"));

        client.openQuestions(rooms, body).get();
        assertThat(requests)
                .hasSize(3)
                .allSatisfy(request -> assertThat(request.otherRooms()).contains(rooms.get(0)));
        assertThat(requests)
                .filteredOn(request -> request.rooms().size() == 1)
                .singleElement()
                .satisfies(retry -> assertThat(retry.otherRooms()).contains(rooms.get(1000)));

        requests.clear();
        client.openQuestions(rooms, body, Publication.IMMEDIATELY).get();
        assertThat(requests)
                .hasSize(3)
                .allMatch(request -> request.publish() == Publication.IMMEDIATELY
                        && request.otherRooms().containsAll(List.of(rooms.get(0), rooms.get(1000))));
    }

    @Test
    void splitsABulkOpeningAndRetriesOnlyUnavailableRooms() throws Exception {
        List<Integer> batchSizes = new CopyOnWriteArrayList<>();
        Set<String> queries = ConcurrentHashMap.newKeySet();
        Map<String, Integer> firstStatuses = Map.of("r3", 503, "r5", 404, "r7", 429);
        client = createClientWithoutHedging(startNodes(1, exchange -> {
            queries.add(exchange.getRequestURI().getQuery());
            List<BulkOpenRoom> batch = HostJson.decode(exchange.getRequestBody().readAllBytes(), BulkOpenRequest.class)
                    .rooms();
            batchSizes.add(batch.size());
            List<BulkOpenResult> batchResults = batch.stream()
                    .map(BulkOpenRoom::roomId)
                    .map(id -> new BulkOpenResult(
                            id, 1, batch.size() == 2 ? 200 : firstStatuses.getOrDefault(id, 201), null, null))
                    .toList();
            sendJson(exchange, 200, new BulkOpenResponse(batchResults));
        }));
        List<OpenedQuestion> rooms = IntStream.range(0, 1500)
                .mapToObj(index -> new OpenedQuestion("r" + index, 1))
                .toList();
        List<BulkOpenResult> results =
                client.openQuestions(rooms, QuestionBody.of("?")).get();
        assertThat(batchSizes).containsOnly(1000, 500, 2);
        assertThat(queries).as("one idempotency key for each batch").hasSize(2);
        assertThat(results)
                .map(result -> new OpenedQuestion(result.roomId(), 1))
                .isEqualTo(rooms);
        assertThat(results)
                .filteredOn(result -> result.status() != 201)
                .map(result -> result.roomId() + " " + result.status())
                .containsExactly("r3 200", "r5 404", "r7 200");
    }

    @Test
    void splitsAllowlistsByRequestSizeAndKeepsThemInARetry() throws Exception {
        List<List<Integer>> listSizes = new CopyOnWriteArrayList<>();
        client = createClientWithoutHedging(startNodes(1, exchange -> {
            List<BulkOpenRoom> batch = HostJson.decode(exchange.getRequestBody().readAllBytes(), BulkOpenRequest.class)
                    .rooms();
            listSizes.add(
                    batch.stream().map(room -> room.allowedPlayers().size()).toList());
            sendJson(
                    exchange,
                    200,
                    new BulkOpenResponse(batch.stream()
                            .map(room -> new BulkOpenResult(
                                    room.roomId(), 1, room.equals(batch.get(0)) ? 201 : 503, null, null))
                            .toList()));
        }));
        List<String> playerIds = Collections.nCopies(10_000, "x".repeat(64));
        List<OpenedQuestion> rooms =
                List.of(new OpenedQuestion("a", 1), new OpenedQuestion("b", 1), new OpenedQuestion("c", 1));
        client.openQuestions(rooms, QuestionBody.of("?"), Map.of("a", playerIds, "b", playerIds, "c", List.of()))
                .get();
        assertThat(listSizes).containsExactlyInAnyOrder(List.of(10_000), List.of(10_000, 0), List.of(0));
        assertThatThrownBy(() -> client.openQuestions(rooms, QuestionBody.of("?"), Map.of("a", playerIds)))
                .hasMessageContaining("roomId=b");
    }

    private static HostClient createClientWithoutHedging(HostClientOptions options) {
        return new HostClient(options, LONG_TIMEOUT.toMillis());
    }

    private HostClientOptions startNodes(int nodeCount, HttpHandler handler) throws IOException {
        for (int index = 0; index < nodeCount; index++) {
            HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1024);
            server.createContext("/", handler);
            server.start();
            servers.add(server);
        }
        return HostClientOptions.of(
                        servers.stream()
                                .map(server -> URI.create("http://127.0.0.1:"
                                        + server.getAddress().getPort()))
                                .toList(),
                        "key")
                .withTimeouts(LONG_TIMEOUT, LONG_TIMEOUT);
    }

    /** Serves partition 0, whose page after cursor N is the ruling of question N + 1. */
    private static void serveEndlessFeed(HttpExchange exchange) throws IOException {
        String query = exchange.getRequestURI().getQuery();
        if (query == null) {
            sendJson(exchange, 200, new FeedPartitions(List.of("0")));
            return;
        }
        int question = Integer.parseInt(query.replaceFirst(".*after=", "")) + 1;
        sendJson(
                exchange,
                200,
                new FeedPage(List.of(new FeedEntry("r", question, null, "digest")), Integer.toString(question)));
    }

    private static void sendProblem(HttpExchange exchange, int status) throws IOException {
        sendJson(exchange, status, new Problem("about:blank", "title", status, "code", "detail"));
    }

    private static void sendJson(HttpExchange exchange, int status, Object document) throws IOException {
        byte[] body = HostJson.encode(document);
        exchange.sendResponseHeaders(status, body.length);
        exchange.getResponseBody().write(body);
        exchange.close();
    }
}
