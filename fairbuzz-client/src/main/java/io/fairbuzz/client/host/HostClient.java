package io.fairbuzz.client.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.fairbuzz.protocol.host.AnswerReport;
import io.fairbuzz.protocol.host.CreatedRoom;
import io.fairbuzz.protocol.host.FeedPage;
import io.fairbuzz.protocol.host.FeedPartitions;
import io.fairbuzz.protocol.host.HostJson;
import io.fairbuzz.protocol.host.HostLimits;
import io.fairbuzz.protocol.host.PlayerGrant;
import io.fairbuzz.protocol.host.QuestionBody;
import io.fairbuzz.protocol.host.RankingEntry;
import io.fairbuzz.protocol.host.RoomSettings;
import io.fairbuzz.protocol.host.RoomState;
import io.fairbuzz.protocol.host.Ruling;
import io.fairbuzz.protocol.host.TokenRequest;
import io.fairbuzz.protocol.host.TokenResponse;
import io.netty.handler.codec.http.HttpMethod;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * An asynchronous, thread-safe client of the host API. It retries connection failures, timeouts, 429 and 503 on the
 * other nodes; other errors fail the future with {@link HostApiException}. Futures complete on the client's I/O
 * thread, so their callbacks must not block.
 */
public final class HostClient implements AutoCloseable {
    private static final int LONG_POLL_MS = 10_000;
    private static final byte[] EMPTY_BODY = new byte[0];

    private final RetryingTransport transport;

    public HostClient(HostClientOptions options) {
        transport = new RetryingTransport(options);
    }

    /** Returns the new room's ID. A retry after a lost response leaves an unused room behind. */
    public CompletableFuture<String> createRoom(RoomSettings settings) {
        return sendWrite(HttpMethod.POST, "/v1/rooms", settings)
                .thenApply(response -> response.decodeBody(CreatedRoom.class).roomId());
    }

    public CompletableFuture<RoomState> getRoom(String roomId) {
        return sendRead(getRoomPath(roomId), 0).thenApply(response -> response.decodeBody(RoomState.class));
    }

    /** Returns grants with the default lifetime, in the order of {@code playerIds}, which may have any size. */
    public CompletableFuture<List<PlayerGrant>> createTokens(String roomId, List<String> playerIds) {
        CompletableFuture<List<PlayerGrant>> result = CompletableFuture.completedFuture(new ArrayList<>());
        for (int start = 0; start < playerIds.size(); start += HostLimits.MAX_TOKEN_COUNT) {
            int end = Math.min(playerIds.size(), start + HostLimits.MAX_TOKEN_COUNT);
            TokenRequest request =
                    new TokenRequest(List.copyOf(playerIds.subList(start, end)), HostLimits.DEFAULT_TOKEN_LIFETIME_S);
            result = result.thenCompose(grants -> sendWrite(HttpMethod.POST, getRoomPath(roomId) + "/tokens", request)
                    .thenApply(response -> {
                        grants.addAll(response.decodeBody(TokenResponse.class).tokens());
                        return grants;
                    }));
        }
        return result;
    }

    /** Completes once the question is durable: with true for 201, with false if an earlier attempt opened it. */
    public CompletableFuture<Boolean> openQuestion(String roomId, int question, QuestionBody body) {
        return openQuestion(roomId, question, HostJson.MAPPER.<JsonNode>valueToTree(body));
    }

    /** Like {@link #openQuestion(String, int, QuestionBody)}, for a body that is already JSON. */
    public CompletableFuture<Boolean> openQuestion(String roomId, int question, JsonNode body) {
        return sendWrite(HttpMethod.PUT, getQuestionPath(roomId, question), body)
                .thenApply(response -> response.requireSuccess().status() == 201);
    }

    /** Returns the whole ruling, or an empty value while the question is collecting answers. */
    public CompletableFuture<Optional<Ruling>> getRuling(String roomId, int question) {
        return pollRuling(roomId, question, 0);
    }

    /** Waits until an opened question has a ruling, and returns all of it. */
    public CompletableFuture<Ruling> awaitRuling(String roomId, int question) {
        return pollRuling(roomId, question, LONG_POLL_MS)
                .thenCompose(ruling ->
                        ruling.map(CompletableFuture::completedFuture).orElseGet(() -> awaitRuling(roomId, question)));
    }

    public CompletableFuture<AnswerReport> getAnswer(String roomId, int question, String playerId) {
        return sendRead(getQuestionPath(roomId, question) + "/answers/" + encodeComponent(playerId), 0)
                .thenApply(response -> response.decodeBody(AnswerReport.class));
    }

    public CompletableFuture<List<String>> listFeedPartitions() {
        return sendRead("/v1/feeds", 0)
                .thenApply(response -> response.decodeBody(FeedPartitions.class).partitions());
    }

    /** Reads the rulings after {@code cursor} (null: from the start), waiting up to {@code waitMs} for the first. */
    public CompletableFuture<FeedPage> readFeed(String partition, @Nullable String cursor, int waitMs, int limit) {
        String target = "/v1/feeds/" + encodeComponent(partition) + "?wait_ms=" + waitMs + "&limit=" + limit
                + (cursor == null ? "" : "&after=" + encodeComponent(cursor));
        return sendRead(target, waitMs).thenApply(response -> response.decodeBody(FeedPage.class));
    }

    /**
     * Sends one request to {@code nodeUrls[nodeIndex]}, without retry, and returns the response whatever its status.
     *
     * @param target the encoded path and query; a {@code wait_ms} in it must be below the attempt timeout
     */
    public CompletableFuture<HostResponse> sendOnce(
            int nodeIndex, String method, String target, byte @Nullable [] body) {
        return transport.sendOnce(nodeIndex, createCall(method, target, body));
    }

    /** Like {@link #sendOnce}, on any node and with retries. */
    public CompletableFuture<HostResponse> sendWithRetry(String method, String target, byte @Nullable [] body) {
        return transport.sendWithRetry(createCall(method, target, body));
    }

    /** Like {@link #sendOnce}, with retries on any node. Skips {@code firstNodeIndex} if it has just failed. */
    public CompletableFuture<HostResponse> sendWithRetry(
            int firstNodeIndex, String method, String target, byte @Nullable [] body) {
        return transport.sendWithRetry(firstNodeIndex, createCall(method, target, body));
    }

    /** Fails the unfinished calls and closes the connections. */
    @Override
    public void close() {
        transport.close();
    }

    private CompletableFuture<Optional<Ruling>> pollRuling(String roomId, int question, int waitMs) {
        return sendRead(getQuestionPath(roomId, question) + "/ruling?wait_ms=" + waitMs, waitMs)
                .thenCompose(response -> {
                    if (response.status() == 202) {
                        return CompletableFuture.completedFuture(Optional.empty());
                    }
                    return collectPages(response.decodeBody(Ruling.class), new ArrayList<>())
                            .thenApply(Optional::of);
                });
    }

    private CompletableFuture<Ruling> collectPages(Ruling page, List<RankingEntry> entries) {
        entries.addAll(page.ranking());
        if (entries.size() >= page.rankedCount()) {
            return CompletableFuture.completedFuture(page.withRanking(entries));
        }
        if (page.ranking().isEmpty()) {
            throw new IllegalStateException(
                    "empty page at offset=" + entries.size() + " with ranked_count=" + page.rankedCount());
        }
        return sendRead(getQuestionPath(page.roomId(), page.question()) + "/ruling?offset=" + entries.size(), 0)
                .thenCompose(response -> collectPages(response.decodeBody(Ruling.class), entries));
    }

    private CompletableFuture<HostResponse> sendRead(String target, int waitMs) {
        return transport.sendWithRetry(new HostCall(HttpMethod.GET, target, EMPTY_BODY, waitMs));
    }

    private CompletableFuture<HostResponse> sendWrite(HttpMethod method, String target, Object body) {
        return transport.sendWithRetry(new HostCall(method, target, HostJson.encode(body), 0));
    }

    private static HostCall createCall(String method, String target, byte @Nullable [] body) {
        return new HostCall(HttpMethod.valueOf(method), target, body == null ? EMPTY_BODY : body, 0);
    }

    private static String getRoomPath(String roomId) {
        return "/v1/rooms/" + encodeComponent(roomId);
    }

    private static String getQuestionPath(String roomId, int question) {
        return getRoomPath(roomId) + "/questions/" + question;
    }

    private static String encodeComponent(String text) {
        return URLEncoder.encode(text, UTF_8).replace("+", "%20");
    }
}
