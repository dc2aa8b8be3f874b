package io.fairbuzz.client.host;

import static io.fairbuzz.client.host.HostRequests.EMPTY_BODY;
import static io.fairbuzz.client.host.HostRequests.LONG_POLL_MS;
import static io.fairbuzz.client.host.HostRequests.createWrite;
import static io.fairbuzz.client.host.HostRequests.encodeSegment;
import static io.fairbuzz.client.host.HostRequests.formatPageQuery;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.cfg.PackageVersion;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fairbuzz.protocol.host.AnswerPage;
import io.fairbuzz.protocol.host.AnswerReport;
import io.fairbuzz.protocol.host.AwaitedPlayerList;
import io.fairbuzz.protocol.host.BulkMediaResponse;
import io.fairbuzz.protocol.host.BulkOpenResult;
import io.fairbuzz.protocol.host.BulkOpenRoom;
import io.fairbuzz.protocol.host.BulkReleaseRequest;
import io.fairbuzz.protocol.host.CreatedRoom;
import io.fairbuzz.protocol.host.FeedEventPage;
import io.fairbuzz.protocol.host.FeedPage;
import io.fairbuzz.protocol.host.FeedPartitions;
import io.fairbuzz.protocol.host.HostJson;
import io.fairbuzz.protocol.host.HostLimits;
import io.fairbuzz.protocol.host.Judgement;
import io.fairbuzz.protocol.host.KeyList;
import io.fairbuzz.protocol.host.KeyRevocation;
import io.fairbuzz.protocol.host.MediaRequest;
import io.fairbuzz.protocol.host.MessageRequest;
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
import io.fairbuzz.protocol.host.RegradeRequest;
import io.fairbuzz.protocol.host.RoomMedia;
import io.fairbuzz.protocol.host.RoomMessage;
import io.fairbuzz.protocol.host.RoomPage;
import io.fairbuzz.protocol.host.RoomRequest;
import io.fairbuzz.protocol.host.RoomSettings;
import io.fairbuzz.protocol.host.RoomState;
import io.fairbuzz.protocol.host.Ruling;
import io.fairbuzz.protocol.host.TokenRequest;
import io.fairbuzz.protocol.signing.SignedCertificate;
import io.fairbuzz.protocol.signing.SigningKeySet;
import io.netty.handler.codec.http.HttpMethod;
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
    private static final long HEDGE_DELAY_MS = 1_000;

    private final RetryingTransport transport;
    private final BulkOpener bulkOpener;
    private final FencedWriter fencedWriter;
    private final HostRequests requests;
    private final ShowClient shows;

    public HostClient(HostClientOptions options) {
        this(options, HEDGE_DELAY_MS);
    }

    /** {@code hedgeDelayMs} is how long the first attempt of an opening is pending before a second one starts. */
    HostClient(HostClientOptions options, long hedgeDelayMs) {
        // Jackson 2.14 ignores the naming strategy of a record, and silently leaves its fields null.
        if (PackageVersion.VERSION.getMinorVersion() < 15) {
            throw new IllegalStateException(
                    "HostClient needs jackson-databind 2.15 or later, but found " + PackageVersion.VERSION);
        }
        transport = new RetryingTransport(options, hedgeDelayMs);
        bulkOpener = new BulkOpener(transport, options.retryTimeout());
        fencedWriter = new FencedWriter(transport, options.retryTimeout());
        requests = new HostRequests(transport);
        shows = new ShowClient(requests);
    }

    /** Returns the calls for shows, which share this client's connections. */
    public ShowClient shows() {
        return shows;
    }

    /** Returns the calls for join codes, which share this client's connections. */
    public JoinCodeClient joinCodes() {
        return new JoinCodeClient(requests, fencedWriter);
    }

    /** Returns the new room's ID. A retry after a lost response leaves an unused room behind. */
    public CompletableFuture<String> createRoom(RoomSettings settings) {
        return createRoom(RoomRequest.of(settings));
    }

    /** Returns the room's ID. Requests and retries with one {@code idempotencyKey} create one room. */
    public CompletableFuture<String> createRoom(RoomRequest request) {
        return requests.sendWrite(HttpMethod.POST, "/v1/rooms", request)
                .thenApply(response -> response.decodeBody(CreatedRoom.class).roomId());
    }

    public CompletableFuture<RoomState> getRoom(String roomId) {
        return requests.readDocument(getRoomPath(roomId), RoomState.class);
    }

    /** In every list, {@code after} is null or the previous page's {@code next}, and only a null {@code next} ends it. */
    public CompletableFuture<RoomPage> listRooms(@Nullable String after, int limit) {
        return requests.readPage("/v1/rooms", after, limit, RoomPage.class);
    }

    /** Needs the scope {@code operate}. */
    public CompletableFuture<KeyList> listKeys() {
        return requests.sendRead("/v1/keys", 0).thenApply(response -> response.decodeBody(KeyList.class));
    }

    /** Revokes an API key on every node, permanently. Needs the scope {@code operate}. */
    public CompletableFuture<KeyRevocation> revokeKey(String keyId) {
        return requests.sendWrite(HttpMethod.PUT, "/v1/keys/" + HostRequests.encodeSegment(keyId) + "/revocation", null)
                .thenApply(response -> response.decodeBody(KeyRevocation.class));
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
        return HostRequests.createTokens(
                request, batch -> sendFenced(getRoomPath(roomId), "POST", getRoomPath(roomId) + "/tokens", batch));
    }

    public CompletableFuture<PlayerPage> listPlayers(String roomId, @Nullable String after, int limit) {
        return requests.readPage(getRoomPath(roomId) + "/players", after, limit, PlayerPage.class);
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
        List<String> copiedUrls = List.copyOf(urls);
        return fencedWriter.announceToRooms(
                roomIds, new FencedWriter.Announcement("/v1/media", batch -> new MediaRequest(batch, copiedUrls)));
    }

    /** Replaces the message that the room's clients have, and get after each join. {@code message} is any JSON value; a null node clears it. */
    public CompletableFuture<Void> sendMessage(String roomId, JsonNode message) {
        return sendCommand(roomId, HttpMethod.PUT, getRoomPath(roomId) + "/message", new MessageRequest(null, message));
    }

    /** Like {@link #sendMessage}, for any number of rooms. Returns those that are unknown, closed, deleted or restored. */
    public CompletableFuture<List<BulkMediaResponse.Failure>> sendMessageToRooms(
            List<String> roomIds, JsonNode message) {
        JsonNode copiedMessage = message.deepCopy();
        return fencedWriter.announceToRooms(
                roomIds,
                new FencedWriter.Announcement("/v1/messages", batch -> new MessageRequest(batch, copiedMessage)));
    }

    public CompletableFuture<RoomMessage> getMessage(String roomId) {
        return requests.readDocument(getRoomPath(roomId) + "/message", RoomMessage.class);
    }

    public CompletableFuture<RoomMedia> getMedia(String roomId) {
        return requests.readDocument(getRoomPath(roomId) + "/media", RoomMedia.class);
    }

    /** Completes once the question is durable: with true for 201, with false if an earlier attempt opened it. */
    public CompletableFuture<Boolean> openQuestion(String roomId, int question, QuestionBody body) {
        return openQuestion(roomId, question, HostJson.MAPPER.<JsonNode>valueToTree(body));
    }

    /** With {@link Publication#ON_RELEASE}, players and read-only keys get the ruling only after {@link #releaseRuling}. */
    public CompletableFuture<Boolean> openQuestion(
            String roomId, int question, QuestionBody body, Publication publish) {
        return openQuestion(
                roomId, question, HostJson.MAPPER.<ObjectNode>valueToTree(body).putPOJO("publish", publish));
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
        return requests.readDocument(getQuestionPath(roomId, question), QuestionState.class);
    }

    public CompletableFuture<QuestionPage> listQuestions(String roomId, @Nullable String after, int limit) {
        return requests.readPage(getRoomPath(roomId) + "/questions", after, limit, QuestionPage.class);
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
        return requests.readDocument(
                getQuestionPath(roomId, question) + "/answers/" + encodeSegment(playerId), AnswerReport.class);
    }

    public CompletableFuture<AnswerPage> listAnswers(String roomId, int question, @Nullable String after, int limit) {
        return requests.readPage(getQuestionPath(roomId, question) + "/answers", after, limit, AnswerPage.class);
    }

    /** Voids an open or a ruled question. A repeated call returns the first judgement. */
    public CompletableFuture<Judgement> voidQuestion(String roomId, int question, String reason) {
        return sendJudgement(getQuestionPath(roomId, question) + "/void", reason);
    }

    public CompletableFuture<Judgement> disqualifyPlayer(String roomId, int question, String playerId, String reason) {
        return sendJudgement(
                getQuestionPath(roomId, question) + "/disqualifications/" + encodeSegment(playerId), reason);
    }

    /** Replaces a ruled question's answer key. {@code regrade} counts its regrades from 1; a repeated call returns the first judgement. */
    public CompletableFuture<Judgement> regradeQuestion(
            String roomId, int question, int regrade, RegradeRequest request) {
        return requests.sendKeyedWrite(
                        HttpMethod.PUT, getQuestionPath(roomId, question) + "/regrades/" + regrade, request)
                .thenApply(response -> response.decodeBody(Judgement.class));
    }

    public StandingsClient standings() {
        return new StandingsClient(requests, "/v1/rooms/");
    }

    /** Lists the players for whom an open question waits, and the time until each wait ends. */
    public CompletableFuture<AwaitedPlayerList> listAwaitedPlayers(String roomId, int question) {
        return requests.readDocument(getQuestionPath(roomId, question) + "/awaited", AwaitedPlayerList.class);
    }

    /** Ranks the accepted answers now. If that ends a wait, the winner is not verified. A ruled question keeps its ruling. */
    public CompletableFuture<Outcome> closeQuestion(String roomId, int question) {
        return requests.sendKeyedWrite(HttpMethod.POST, getQuestionPath(roomId, question) + "/close", null)
                .thenApply(response -> response.decodeBody(Outcome.class));
    }

    /** Publishes a ruling that {@link Publication#ON_RELEASE} withheld. Fails with {@code question_open} before the ruling. */
    public CompletableFuture<Outcome> releaseRuling(String roomId, int question) {
        return requests.sendKeyedWrite(HttpMethod.POST, getQuestionPath(roomId, question) + "/release", null)
                .thenApply(response -> response.decodeBody(Outcome.class));
    }

    /** Like {@link #releaseRuling}, for up to 10,000 rooms. It releases none while one has no ruling. */
    public CompletableFuture<Void> releaseRulings(List<OpenedQuestion> rooms) {
        return requests.sendWrite(HttpMethod.POST, "/v1/releases", new BulkReleaseRequest(rooms))
                .thenAccept(HostResponse::requireSuccess);
    }

    /** Returns a ruled question's current winner, with its judgements applied. */
    public CompletableFuture<Outcome> getOutcome(String roomId, int question) {
        return requests.readDocument(getQuestionPath(roomId, question) + "/outcome", Outcome.class);
    }

    /** Returns the signed ruling, body and judgements, or an empty value while the question is collecting answers. */
    public CompletableFuture<Optional<SignedCertificate>> getCertificate(String roomId, int question) {
        return requests.pollDocument(getQuestionPath(roomId, question) + "/certificate", 0, SignedCertificate.class);
    }

    /** Returns the keys for {@link SignedCertificate#verify}. Read them again after a rotation. */
    public CompletableFuture<SigningKeySet> getSigningKeys() {
        return requests.readDocument(SigningKeySet.PATH, SigningKeySet.class);
    }

    public CompletableFuture<List<String>> listFeedPartitions() {
        return requests.readDocument("/v1/feeds", FeedPartitions.class).thenApply(FeedPartitions::partitions);
    }

    /** Reads the rulings after {@code cursor} (null: from the start), waiting up to {@code waitMs} for the first. */
    public CompletableFuture<FeedPage> readFeed(String partition, @Nullable String cursor, int waitMs, int limit) {
        return pollFeed(encodeSegment(partition) + "?", cursor, waitMs, limit, FeedPage.class);
    }

    /** Like {@link #readFeed}, and with the same cursors, for all events: rulings, judgements and the end of rooms. */
    public CompletableFuture<FeedEventPage> readFeedEvents(
            String partition, @Nullable String cursor, int waitMs, int limit) {
        return pollFeed(encodeSegment(partition) + "/events?", cursor, waitMs, limit, FeedEventPage.class);
    }

    /** Like {@link #readFeedEvents}, but only up to the last event that a continuous backup holds. */
    public CompletableFuture<FeedEventPage> readArchivedFeedEvents(
            String partition, @Nullable String cursor, int waitMs, int limit) {
        return pollFeed(encodeSegment(partition) + "/events?archived=true&", cursor, waitMs, limit, FeedEventPage.class)
                .thenApply(page -> {
                    if (page.archivedPosition() == null && !page.events().isEmpty()) {
                        throw new IllegalStateException(
                                "a node of release 0.5.0 or earlier ignores archived=true; upgrade the cluster");
                    }
                    return page;
                });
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
        return requests.sendRead(getQuestionPath(roomId, question) + "/ruling?wait_ms=" + waitMs, waitMs)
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
        return requests.sendRead(
                        getQuestionPath(page.roomId(), page.question()) + "/ruling?offset=" + entries.size(), 0)
                .thenCompose(response -> collectPages(response.decodeBody(Ruling.class), entries));
    }

    private <T> CompletableFuture<T> pollFeed(
            String prefix, @Nullable String cursor, int waitMs, int limit, Class<T> type) {
        return requests.sendRead(
                        "/v1/feeds/" + prefix + "wait_ms=" + waitMs + "&" + formatPageQuery(cursor, limit), waitMs)
                .thenApply(response -> response.decodeBody(type));
    }

    private CompletableFuture<Judgement> sendJudgement(String target, String reason) {
        return requests.sendKeyedWrite(HttpMethod.PUT, target, new ReasonRequest(reason))
                .thenApply(response -> response.decodeBody(Judgement.class));
    }

    private CompletableFuture<Void> sendCommand(String roomId, HttpMethod method, String path, @Nullable Object body) {
        return sendFenced(getRoomPath(roomId), method.name(), path, body).thenAccept(HostResponse::requireSuccess);
    }

    private static HostCall createCall(String method, String target, byte @Nullable [] body) {
        return new HostCall(
                HttpMethod.valueOf(method), target, body == null ? EMPTY_BODY : body, 0, method.equals("PUT"));
    }

    private static String getBanPath(String roomId, String playerId) {
        return getRoomPath(roomId) + "/bans/" + encodeSegment(playerId);
    }

    static String getRoomPath(String roomId) {
        return "/v1/rooms/" + encodeSegment(roomId);
    }

    private static String getQuestionPath(String roomId, int question) {
        return getRoomPath(roomId) + "/questions/" + question;
    }
}
