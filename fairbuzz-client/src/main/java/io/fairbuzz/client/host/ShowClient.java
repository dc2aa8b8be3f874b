package io.fairbuzz.client.host;

import static io.fairbuzz.client.host.HostRequests.LONG_POLL_MS;
import static io.fairbuzz.client.host.HostRequests.encodeComponent;
import static io.fairbuzz.client.host.HostRequests.encodeSegment;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fairbuzz.protocol.host.HostJson;
import io.fairbuzz.protocol.host.HostLimits;
import io.fairbuzz.protocol.host.MediaRequest;
import io.fairbuzz.protocol.host.MessageRequest;
import io.fairbuzz.protocol.host.PlayerGrant;
import io.fairbuzz.protocol.host.QuestionBody;
import io.fairbuzz.protocol.host.ReasonRequest;
import io.fairbuzz.protocol.host.RegradeRequest;
import io.fairbuzz.protocol.host.TokenRequest;
import io.fairbuzz.protocol.show.CreatedShow;
import io.fairbuzz.protocol.show.Show;
import io.fairbuzz.protocol.show.ShowAnswerReport;
import io.fairbuzz.protocol.show.ShowEntry;
import io.fairbuzz.protocol.show.ShowJudgement;
import io.fairbuzz.protocol.show.ShowLimits;
import io.fairbuzz.protocol.show.ShowMedia;
import io.fairbuzz.protocol.show.ShowOutcome;
import io.fairbuzz.protocol.show.ShowPage;
import io.fairbuzz.protocol.show.ShowQuestionOptions;
import io.fairbuzz.protocol.show.ShowQuestionPage;
import io.fairbuzz.protocol.show.ShowQuestionState;
import io.fairbuzz.protocol.show.ShowRequest;
import io.fairbuzz.protocol.show.ShowRoomPage;
import io.fairbuzz.protocol.show.ShowRuling;
import io.fairbuzz.protocol.signing.SignedCertificate;
import io.netty.handler.codec.http.HttpMethod;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The host API's calls for shows, from {@link HostClient#shows()}. A method behaves like the one of the same name for a
 * room, unless it says otherwise.
 */
public final class ShowClient {
    private final HostRequests requests;

    ShowClient(HostRequests requests) {
        this.requests = requests;
    }

    /** Returns the show's ID. A request without an idempotency key gets a random one, so that its retries create one show. */
    public CompletableFuture<String> createShow(ShowRequest request) {
        ShowRequest keyed = request.idempotencyKey() == null
                ? request.withIdempotencyKey(UUID.randomUUID().toString())
                : request;
        return requests.sendWrite(HttpMethod.POST, "/v1/shows", keyed)
                .thenApply(response -> response.decodeBody(CreatedShow.class).showId());
    }

    public CompletableFuture<Show> getShow(String showId) {
        return requests.readDocument(getShowPath(showId), Show.class);
    }

    public CompletableFuture<ShowPage> listShows(@Nullable String after, int limit) {
        return requests.readPage("/v1/shows", after, limit, ShowPage.class);
    }

    public CompletableFuture<ShowRoomPage> listRooms(String showId, @Nullable String after, int limit) {
        return requests.readPage(getShowPath(showId) + "/rooms", after, limit, ShowRoomPage.class);
    }

    /** Makes the show's outcomes final. It ends a huge game's connections, but leaves existing rooms open. */
    public CompletableFuture<Void> closeShow(String showId) {
        return sendCommand(HttpMethod.POST, getShowPath(showId) + "/close", null);
    }

    public CompletableFuture<Void> deleteShow(String showId) {
        return sendCommand(HttpMethod.DELETE, getShowPath(showId), null);
    }

    /** Returns grants for a huge game, in the order of {@code playerIds}, which may have any size. */
    public CompletableFuture<List<PlayerGrant>> createTokens(String showId, List<String> playerIds) {
        return createTokens(showId, new TokenRequest(playerIds, HostLimits.DEFAULT_TOKEN_LIFETIME_S));
    }

    public CompletableFuture<List<PlayerGrant>> createTokens(String showId, TokenRequest request) {
        return HostRequests.createTokens(
                request, batch -> requests.sendKeyedWrite(HttpMethod.POST, getShowPath(showId) + "/tokens", batch));
    }

    public CompletableFuture<Void> banPlayer(String showId, String playerId, String reason) {
        return sendCommand(
                HttpMethod.PUT, getShowPath(showId) + "/bans/" + encodeSegment(playerId), new ReasonRequest(reason));
    }

    public CompletableFuture<Void> unbanPlayer(String showId, String playerId) {
        return sendCommand(HttpMethod.DELETE, getShowPath(showId) + "/bans/" + encodeSegment(playerId), null);
    }

    public CompletableFuture<Void> erasePlayer(String showId, String playerId) {
        return sendCommand(
                HttpMethod.POST, getShowPath(showId) + "/players/" + encodeSegment(playerId) + "/erase", null);
    }

    public CompletableFuture<Void> announceMedia(String showId, List<String> urls) {
        return sendCommand(HttpMethod.PUT, getShowPath(showId) + "/media", new MediaRequest(null, urls));
    }

    /** Like {@link HostClient#sendMessage}, for every room of the show. */
    public CompletableFuture<Void> sendMessage(String showId, JsonNode message) {
        return sendCommand(HttpMethod.PUT, getShowPath(showId) + "/message", new MessageRequest(null, message));
    }

    public CompletableFuture<ShowMedia> getMedia(String showId) {
        return requests.readDocument(getShowPath(showId) + "/media", ShowMedia.class);
    }

    /** Completes once the question is durable: with true for 201, with false for a repetition. The service then opens it in every room. */
    public CompletableFuture<Boolean> openQuestion(String showId, int question, QuestionBody body) {
        return openQuestion(showId, question, body, ShowQuestionOptions.DEFAULT);
    }

    public CompletableFuture<Boolean> openQuestion(
            String showId, int question, QuestionBody body, ShowQuestionOptions options) {
        ObjectNode fields = HostJson.MAPPER.valueToTree(body);
        fields.setAll(HostJson.MAPPER.<ObjectNode>valueToTree(options));
        return requests.sendKeyedWrite(HttpMethod.PUT, getQuestionPath(showId, question), fields)
                .thenApply(response -> response.requireSuccess().status() == 201);
    }

    /** Removes the last question while it is scheduled. */
    public CompletableFuture<Void> cancelQuestion(String showId, int question) {
        return sendCommand(HttpMethod.DELETE, getQuestionPath(showId, question), null);
    }

    public CompletableFuture<ShowQuestionState> getQuestion(String showId, int question) {
        return requests.readDocument(getQuestionPath(showId, question), ShowQuestionState.class);
    }

    public CompletableFuture<ShowQuestionPage> listQuestions(String showId, @Nullable String after, int limit) {
        return requests.readPage(getShowPath(showId) + "/questions", after, limit, ShowQuestionPage.class);
    }

    /** Returns the ruling with up to {@code limit} entries from {@code offset}, or an empty value before the ruling. */
    public CompletableFuture<Optional<ShowRuling>> getRuling(String showId, int question, int offset, int limit) {
        return requests.pollDocument(
                getQuestionPath(showId, question) + "/ruling?offset=" + offset + "&limit=" + limit,
                0,
                ShowRuling.class);
    }

    /** Waits for the ruling, and returns it with its first 100 entries. */
    public CompletableFuture<ShowRuling> awaitRuling(String showId, int question) {
        return requests.pollDocument(
                        getQuestionPath(showId, question) + "/ruling?wait_ms=" + LONG_POLL_MS,
                        LONG_POLL_MS,
                        ShowRuling.class)
                .thenCompose(ruling ->
                        ruling.map(CompletableFuture::completedFuture).orElseGet(() -> awaitRuling(showId, question)));
    }

    /** Waits for the ruling, and returns it with every entry, which takes about 200 bytes of heap for each. */
    public CompletableFuture<ShowRuling> awaitWholeRuling(String showId, int question) {
        return awaitRuling(showId, question)
                .thenCompose(ruling -> collectPages(ruling, ShowLimits.DEFAULT_RANKING_PAGE_SIZE, new ArrayList<>()));
    }

    /** Publishes a ruling that was withheld by {@link Publication#ON_RELEASE}. */
    public CompletableFuture<ShowOutcome> releaseRuling(String showId, int question) {
        return sendWrite(HttpMethod.POST, getQuestionPath(showId, question) + "/release", null, ShowOutcome.class);
    }

    /** Ends the wait for players. The ruling still needs every room's answers. */
    public CompletableFuture<ShowOutcome> closeQuestion(String showId, int question) {
        return sendWrite(HttpMethod.POST, getQuestionPath(showId, question) + "/close", null, ShowOutcome.class);
    }

    public CompletableFuture<ShowOutcome> getOutcome(String showId, int question) {
        return requests.readDocument(getQuestionPath(showId, question) + "/outcome", ShowOutcome.class);
    }

    public CompletableFuture<ShowAnswerReport> getAnswer(String showId, int question, String playerId) {
        return getAnswer(showId, question, playerId, null);
    }

    /** A {@code roomId} saves the search through all rooms of a show of existing rooms. */
    public CompletableFuture<ShowAnswerReport> getAnswer(
            String showId, int question, String playerId, @Nullable String roomId) {
        String query = roomId == null ? "" : "?room_id=" + encodeComponent(roomId);
        return requests.readDocument(
                getQuestionPath(showId, question) + "/answers/" + encodeSegment(playerId) + query,
                ShowAnswerReport.class);
    }

    public CompletableFuture<ShowJudgement> voidQuestion(String showId, int question, String reason) {
        return sendWrite(
                HttpMethod.PUT,
                getQuestionPath(showId, question) + "/void",
                new ReasonRequest(reason),
                ShowJudgement.class);
    }

    public CompletableFuture<ShowJudgement> regradeQuestion(
            String showId, int question, int regrade, RegradeRequest request) {
        return sendWrite(
                HttpMethod.PUT,
                getQuestionPath(showId, question) + "/regrades/" + regrade,
                request,
                ShowJudgement.class);
    }

    public StandingsClient standings() {
        return new StandingsClient(requests, "/v1/shows/");
    }

    public CompletableFuture<ShowJudgement> disqualifyPlayer(
            String showId, int question, String playerId, String reason) {
        return sendWrite(
                HttpMethod.PUT,
                getQuestionPath(showId, question) + "/disqualifications/" + encodeSegment(playerId),
                new ReasonRequest(reason),
                ShowJudgement.class);
    }

    /** The result is for {@link SignedCertificate#verifyShow}, and empty before the ruling. */
    public CompletableFuture<Optional<SignedCertificate>> getCertificate(String showId, int question) {
        return requests.pollDocument(getQuestionPath(showId, question) + "/certificate", 0, SignedCertificate.class);
    }

    /** {@code page} ends at {@code nextOffset}, even if it lacks the entries of a deleted room. */
    private CompletableFuture<ShowRuling> collectPages(ShowRuling page, int nextOffset, List<ShowEntry> entries) {
        entries.addAll(page.ranking());
        if (nextOffset >= page.rankedCount()) {
            return CompletableFuture.completedFuture(page.withRanking(entries));
        }
        return getRuling(page.showId(), page.question(), nextOffset, HostLimits.MAX_PAGE_SIZE)
                .thenCompose(next -> collectPages(next.orElseThrow(), nextOffset + HostLimits.MAX_PAGE_SIZE, entries));
    }

    private CompletableFuture<Void> sendCommand(HttpMethod method, String path, @Nullable Object body) {
        return requests.sendKeyedWrite(method, path, body).thenAccept(HostResponse::requireSuccess);
    }

    private <T> CompletableFuture<T> sendWrite(HttpMethod method, String path, @Nullable Object body, Class<T> type) {
        return requests.sendKeyedWrite(method, path, body).thenApply(response -> response.decodeBody(type));
    }

    private static String getShowPath(String showId) {
        return "/v1/shows/" + encodeSegment(showId);
    }

    private static String getQuestionPath(String showId, int question) {
        return getShowPath(showId) + "/questions/" + question;
    }
}
