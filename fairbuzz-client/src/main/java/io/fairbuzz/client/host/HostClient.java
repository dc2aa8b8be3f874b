package io.fairbuzz.client.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.cfg.PackageVersion;
import io.fairbuzz.protocol.host.AnswerPage;
import io.fairbuzz.protocol.host.AnswerReport;
import io.fairbuzz.protocol.host.AwaitedPlayerList;
import io.fairbuzz.protocol.host.BulkMediaResponse;
import io.fairbuzz.protocol.host.BulkOpenResult;
import io.fairbuzz.protocol.host.BulkOpenRoom;
import io.fairbuzz.protocol.host.CreatedRoom;
import io.fairbuzz.protocol.host.FeedEventPage;
import io.fairbuzz.protocol.host.FeedPage;
import io.fairbuzz.protocol.host.FeedPartitions;
import io.fairbuzz.protocol.host.HostJson;
import io.fairbuzz.protocol.host.HostLimits;
import io.fairbuzz.protocol.host.Judgement;
import io.fairbuzz.protocol.host.MediaRequest;
import io.fairbuzz.protocol.host.OpenedQuestion;
import io.fairbuzz.protocol.host.Outcome;
import io.fairbuzz.protocol.host.PlayerGrant;
import io.fairbuzz.protocol.host.PlayerPage;
import io.fairbuzz.protocol.host.Publication;
import io.fairbuzz.protocol.host.QuestionBody;
import io.fairbuzz.protocol.host.QuestionPage;
import io.fairbuzz.protocol.host.QuestionState;
import io.fairbuzz.protocol.host.RankingEntry;
import io.fairbuzz.protocol.host.ReasonRequest;
import io.fairbuzz.protocol.host.RoomMedia;
import io.fairbuzz.protocol.host.RoomPage;
import io.fairbuzz.protocol.host.RoomRequest;
import io.fairbuzz.protocol.host.RoomSettings;
import io.fairbuzz.protocol.host.RoomState;
import io.fairbuzz.protocol.host.Ruling;
import io.fairbuzz.protocol.host.TokenRequest;
import io.fairbuzz.protocol.host.TokenResponse;
import io.fairbuzz.protocol.signing.SignedCertificate;
import io.fairbuzz.protocol.signing.SigningKeySet;
import io.netty.handler.codec.http.HttpMethod;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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
    private final BulkOpener bulkOpener;
    private final FencedWriter fencedWriter;

    public HostClient(HostClientOptions options) {
        // Jackson 2.14 ignores the naming strategy of a record, and silently leaves its fields null.
        if (PackageVersion.VERSION.getMinorVersion() < 15) {
            throw new IllegalStateException(
                    "HostClient needs jackson-databind 2.15 or later, but found " + PackageVersion.VERSION);
        }
        transport = new RetryingTransport(options);
        bulkOpener = new BulkOpener(transport, options.retryTimeout());
        fencedWriter = new FencedWriter(transport, options.retryTimeout());
    }

    /** Returns the new room's ID. A retry after a lost response leaves an unused room behind. */
    public CompletableFuture<String> createRoom(RoomSettings settings) {
        return createRoom(RoomRequest.of(settings));
    }

    /** Returns the room's ID. Requests and retries with one {@code idempotencyKey} create one room. */
    public CompletableFuture<String> createRoom(RoomRequest request) {
        return sendWrite(HttpMethod.POST, "/v1/rooms", request)
                .thenApply(response -> response.decodeBody(CreatedRoom.class).roomId());
    }

    public CompletableFuture<RoomState> getRoom(String roomId) {
        return readDocument(getRoomPath(roomId), RoomState.class);
    }

    /** In every list, {@code after} is null or the previous page's {@code next}, and only a null {@code next} ends it. */
    public CompletableFuture<RoomPage> listRooms(@Nullable String after, int limit) {
        return readPage("/v1/rooms", after, limit, RoomPage.class);
    }

    /** Ends play and judging in the room permanently, so its outcomes are final. */
    public CompletableFuture<Void> closeRoom(String roomId) {
        return sendCommand(roomId, HttpMethod.POST, getRoomPath(roomId) + "/close", null);
    }

    public CompletableFuture<Void> deleteRoom(String roomId) {
        return sendCommand(roomId, HttpMethod.DELETE, getRoomPath(roomId), null);
    }

    /** Returns grants with the default lifetime, in the order of {@code playerIds}, which may have any size. */
    public CompletableFuture<List<PlayerGrant>> createTokens(String roomId, List<String> playerIds) {
        return createTokens(roomId, new TokenRequest(playerIds, HostLimits.DEFAULT_TOKEN_LIFETIME_S));
    }

    /** Like {@link #createTokens(String, List)}, with a lifetime and a role. */
    public CompletableFuture<List<PlayerGrant>> createTokens(String roomId, TokenRequest request) {
        List<String> playerIds = List.copyOf(request.playerIds());
        CompletableFuture<List<PlayerGrant>> result = CompletableFuture.completedFuture(new ArrayList<>());
        for (int start = 0; start < playerIds.size(); start += HostLimits.MAX_TOKEN_COUNT) {
            int end = Math.min(playerIds.size(), start + HostLimits.MAX_TOKEN_COUNT);
            TokenRequest batch = new TokenRequest(playerIds.subList(start, end), request.lifetimeS(), request.role());
            result = result.thenCompose(grants -> sendFenced(
                            getRoomPath(roomId), "POST", getRoomPath(roomId) + "/tokens", batch)
                    .thenApply(response -> {
                        grants.addAll(response.decodeBody(TokenResponse.class).tokens());
                        return grants;
                    }));
        }
        return result;
    }

    public CompletableFuture<PlayerPage> listPlayers(String roomId, @Nullable String after, int limit) {
        return readPage(getRoomPath(roomId) + "/players", after, limit, PlayerPage.class);
    }

    /** Ends the player's connections and frees the seat. A valid token can join again. */
    public CompletableFuture<Void> removePlayer(String roomId, String playerId) {
        return sendCommand(
                roomId, HttpMethod.DELETE, getRoomPath(roomId) + "/players/" + encodeSegment(playerId), null);
    }

    /**
     * Removes the player, and erases their data apart from rankings, disqualifications and a ban. Fails with {@code question_open}
     * while the player is part of an open question.
     */
    public CompletableFuture<Void> erasePlayer(String roomId, String playerId) {
        return sendCommand(
                roomId, HttpMethod.POST, getRoomPath(roomId) + "/players/" + encodeSegment(playerId) + "/erase", null);
    }

    public CompletableFuture<Void> banPlayer(String roomId, String playerId, String reason) {
        return sendCommand(roomId, HttpMethod.PUT, getBanPath(roomId, playerId), new ReasonRequest(reason));
    }

    public CompletableFuture<Void> unbanPlayer(String roomId, String playerId) {
        return sendCommand(roomId, HttpMethod.DELETE, getBanPath(roomId, playerId), null);
    }

    /** Replaces the URLs of the {@link io.fairbuzz.protocol.media.SealedMedia} that the room's clients preload, in order. */
    public CompletableFuture<Void> announceMedia(String roomId, List<String> urls) {
        return sendCommand(roomId, HttpMethod.PUT, getRoomPath(roomId) + "/media", new MediaRequest(null, urls));
    }

    /** Like {@link #announceMedia}, for any number of rooms. Returns those that are unknown, closed, deleted or restored. */
    public CompletableFuture<List<BulkMediaResponse.Failure>> announceMediaToRooms(
            List<String> roomIds, List<String> urls) {
        CompletableFuture<List<BulkMediaResponse.Failure>> result =
                CompletableFuture.completedFuture(new ArrayList<>());
        for (int start = 0; start < roomIds.size(); start += HostLimits.MAX_BULK_ROOM_COUNT) {
            List<String> batch =
                    roomIds.subList(start, Math.min(roomIds.size(), start + HostLimits.MAX_BULK_ROOM_COUNT));
            result = result.thenCombine(
                    fencedWriter.announceMedia(List.copyOf(batch), List.copyOf(urls)), (failures, added) -> {
                        failures.addAll(added);
                        return failures;
                    });
        }
        return result;
    }

    public CompletableFuture<RoomMedia> getMedia(String roomId) {
        return readDocument(getRoomPath(roomId) + "/media", RoomMedia.class);
    }

    /** Completes once the question is durable: with true for 201, with false if an earlier attempt opened it. */
    public CompletableFuture<Boolean> openQuestion(String roomId, int question, QuestionBody body) {
        return openQuestion(roomId, question, HostJson.MAPPER.<JsonNode>valueToTree(body));
    }

    /** Like {@link #openQuestion(String, int, QuestionBody)}, for a body that is already JSON. */
    public CompletableFuture<Boolean> openQuestion(String roomId, int question, JsonNode body) {
        return transport
                .sendWithRetry(createCall("PUT", getQuestionPath(roomId, question), HostJson.encode(body))
                        .withIdempotencyKey())
                .thenApply(response -> response.requireSuccess().status() == 201);
    }

    /**
     * Opens {@code body} in any number of distinct {@code rooms}, and returns each one's result, in order. A room's
     * 429 or 503, except {@code data_may_be_lost}, is retried until the retry timeout; check every {@link BulkOpenResult#status()}.
     * With correct choices, players get the rulings {@link Publication#AFTER_WINDOW}.
     */
    public CompletableFuture<List<BulkOpenResult>> openQuestions(List<OpenedQuestion> rooms, QuestionBody body) {
        return openQuestions(rooms, body, (Publication) null);
    }

    /** Like {@link #openQuestions(List, QuestionBody)}. A null {@code publish} selects the default. */
    public CompletableFuture<List<BulkOpenResult>> openQuestions(
            List<OpenedQuestion> rooms, QuestionBody body, @Nullable Publication publish) {
        return bulkOpener.openQuestions(
                rooms.stream()
                        .map(room -> new BulkOpenRoom(room.roomId(), room.question(), null))
                        .toList(),
                body,
                publish);
    }

    /** Like {@link #openQuestions(List, QuestionBody)}, with an allowlist for each room ID. A room without one is an error. */
    public CompletableFuture<List<BulkOpenResult>> openQuestions(
            List<OpenedQuestion> rooms, QuestionBody body, Map<String, List<String>> allowedPlayersByRoom) {
        return openQuestions(rooms, body, allowedPlayersByRoom, null);
    }

    /** Like {@link #openQuestions(List, QuestionBody, Map)}. A null {@code publish} selects the default. */
    public CompletableFuture<List<BulkOpenResult>> openQuestions(
            List<OpenedQuestion> rooms,
            QuestionBody body,
            Map<String, List<String>> allowedPlayersByRoom,
            @Nullable Publication publish) {
        List<BulkOpenRoom> openings = new ArrayList<>();
        for (OpenedQuestion room : rooms) {
            List<String> playerIds = allowedPlayersByRoom.get(room.roomId());
            if (playerIds == null) {
                throw new IllegalArgumentException("allowedPlayersByRoom lacks roomId=" + room.roomId());
            }
            openings.add(new BulkOpenRoom(room.roomId(), room.question(), List.copyOf(playerIds)));
        }
        return bulkOpener.openQuestions(openings, body, publish);
    }

    public CompletableFuture<QuestionState> getQuestion(String roomId, int question) {
        return readDocument(getQuestionPath(roomId, question), QuestionState.class);
    }

    public CompletableFuture<QuestionPage> listQuestions(String roomId, @Nullable String after, int limit) {
        return readPage(getRoomPath(roomId) + "/questions", after, limit, QuestionPage.class);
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
        return readDocument(
                getQuestionPath(roomId, question) + "/answers/" + encodeSegment(playerId), AnswerReport.class);
    }

    public CompletableFuture<AnswerPage> listAnswers(String roomId, int question, @Nullable String after, int limit) {
        return readPage(getQuestionPath(roomId, question) + "/answers", after, limit, AnswerPage.class);
    }

    /** Voids an open or a ruled question. A repeated call returns the first judgement. */
    public CompletableFuture<Judgement> voidQuestion(String roomId, int question, String reason) {
        return sendJudgement(getQuestionPath(roomId, question) + "/void", reason);
    }

    public CompletableFuture<Judgement> disqualifyPlayer(String roomId, int question, String playerId, String reason) {
        return sendJudgement(
                getQuestionPath(roomId, question) + "/disqualifications/" + encodeSegment(playerId), reason);
    }

    /** Lists the players for whom an open question waits, and the time until each wait ends. */
    public CompletableFuture<AwaitedPlayerList> listAwaitedPlayers(String roomId, int question) {
        return readDocument(getQuestionPath(roomId, question) + "/awaited", AwaitedPlayerList.class);
    }

    /** Ranks the accepted answers now. If that ends a wait, the winner is not verified. A ruled question keeps its ruling. */
    public CompletableFuture<Outcome> closeQuestion(String roomId, int question) {
        return transport
                .sendWithRetry(createWrite(HttpMethod.POST, getQuestionPath(roomId, question) + "/close", null)
                        .withIdempotencyKey())
                .thenApply(response -> response.decodeBody(Outcome.class));
    }

    /** Returns a ruled question's current winner, with its judgements applied. */
    public CompletableFuture<Outcome> getOutcome(String roomId, int question) {
        return readDocument(getQuestionPath(roomId, question) + "/outcome", Outcome.class);
    }

    /** Returns the signed ruling, body and judgements, or an empty value while the question is collecting answers. */
    public CompletableFuture<Optional<SignedCertificate>> getCertificate(String roomId, int question) {
        return sendRead(getQuestionPath(roomId, question) + "/certificate", 0)
                .thenApply(response -> response.status() == 202
                        ? Optional.empty()
                        : Optional.of(response.decodeBody(SignedCertificate.class)));
    }

    /** Returns the keys for {@link SignedCertificate#verify}. Read them again after a rotation. */
    public CompletableFuture<SigningKeySet> getSigningKeys() {
        return readDocument(SigningKeySet.PATH, SigningKeySet.class);
    }

    public CompletableFuture<List<String>> listFeedPartitions() {
        return readDocument("/v1/feeds", FeedPartitions.class).thenApply(FeedPartitions::partitions);
    }

    /** Reads the rulings after {@code cursor} (null: from the start), waiting up to {@code waitMs} for the first. */
    public CompletableFuture<FeedPage> readFeed(String partition, @Nullable String cursor, int waitMs, int limit) {
        return pollFeed(encodeSegment(partition), cursor, waitMs, limit, FeedPage.class);
    }

    /** Like {@link #readFeed}, and with the same cursors, for all events: rulings, judgements and the end of rooms. */
    public CompletableFuture<FeedEventPage> readFeedEvents(
            String partition, @Nullable String cursor, int waitMs, int limit) {
        return pollFeed(encodeSegment(partition) + "/events", cursor, waitMs, limit, FeedEventPage.class);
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

    /**
     * Like {@link #sendWithRetry}, with a fencing token and an idempotency key, so that the write takes effect once, and not after a later one.
     *
     * @param scopePath the path of the room, or {@code /v1/cluster}
     * @param body is encoded as JSON
     */
    public CompletableFuture<HostResponse> sendFenced(
            String scopePath, String method, String path, @Nullable Object body) {
        return fencedWriter.sendWrite(scopePath, createWrite(HttpMethod.valueOf(method), path, body));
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

    private <T> CompletableFuture<T> pollFeed(
            String path, @Nullable String cursor, int waitMs, int limit, Class<T> type) {
        return sendRead("/v1/feeds/" + path + "?wait_ms=" + waitMs + "&" + formatPageQuery(cursor, limit), waitMs)
                .thenApply(response -> response.decodeBody(type));
    }

    private <T> CompletableFuture<T> readPage(String path, @Nullable String after, int limit, Class<T> type) {
        return readDocument(path + "?" + formatPageQuery(after, limit), type);
    }

    private <T> CompletableFuture<T> readDocument(String target, Class<T> type) {
        return sendRead(target, 0).thenApply(response -> response.decodeBody(type));
    }

    private CompletableFuture<HostResponse> sendRead(String target, int waitMs) {
        return transport.sendWithRetry(new HostCall(HttpMethod.GET, target, EMPTY_BODY, waitMs, false));
    }

    private CompletableFuture<Judgement> sendJudgement(String target, String reason) {
        return transport
                .sendWithRetry(createWrite(HttpMethod.PUT, target, new ReasonRequest(reason))
                        .withIdempotencyKey())
                .thenApply(response -> response.decodeBody(Judgement.class));
    }

    private CompletableFuture<Void> sendCommand(String roomId, HttpMethod method, String path, @Nullable Object body) {
        return sendFenced(getRoomPath(roomId), method.name(), path, body).thenAccept(HostResponse::requireSuccess);
    }

    private CompletableFuture<HostResponse> sendWrite(HttpMethod method, String target, @Nullable Object body) {
        return transport.sendWithRetry(createWrite(method, target, body));
    }

    private static HostCall createWrite(HttpMethod method, String target, @Nullable Object body) {
        return new HostCall(method, target, body == null ? EMPTY_BODY : HostJson.encode(body), 0, false);
    }

    private static HostCall createCall(String method, String target, byte @Nullable [] body) {
        return new HostCall(
                HttpMethod.valueOf(method), target, body == null ? EMPTY_BODY : body, 0, method.equals("PUT"));
    }

    private static String formatPageQuery(@Nullable String after, int limit) {
        return "limit=" + limit + (after == null ? "" : "&after=" + encodeComponent(after));
    }

    private static String getBanPath(String roomId, String playerId) {
        return getRoomPath(roomId) + "/bans/" + encodeSegment(playerId);
    }

    private static String getRoomPath(String roomId) {
        return "/v1/rooms/" + encodeSegment(roomId);
    }

    private static String getQuestionPath(String roomId, int question) {
        return getRoomPath(roomId) + "/questions/" + question;
    }

    /** A proxy resolves "." and "..", so that removing the player ".." would delete the room. A lone surrogate would become "?". */
    private static String encodeSegment(String id) {
        if (id.isEmpty()
                || id.equals(".")
                || id.equals("..")
                || !UTF_8.newEncoder().canEncode(id)) {
            throw new IllegalArgumentException("the ID \"" + id + "\" is not a valid path segment");
        }
        return encodeComponent(id);
    }

    private static String encodeComponent(String text) {
        return URLEncoder.encode(text, UTF_8).replace("+", "%20");
    }
}
