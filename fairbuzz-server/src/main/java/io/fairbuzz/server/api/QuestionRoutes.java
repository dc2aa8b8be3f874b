package io.fairbuzz.server.api;

import static io.fairbuzz.server.api.json.RouteParameters.QUESTION_PATH;
import static io.fairbuzz.server.api.json.RouteParameters.ROOM_PATH;
import static io.fairbuzz.server.api.json.RouteParameters.getRoomId;
import static io.fairbuzz.server.api.json.RouteParameters.parseIntegerCursor;
import static io.fairbuzz.server.api.json.RouteParameters.parseListLimit;
import static io.fairbuzz.server.api.json.RouteParameters.parsePlayerId;
import static io.fairbuzz.server.api.json.RouteParameters.parseQuestion;

import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.host.QuestionId;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.protocol.host.AnswerPage;
import io.fairbuzz.protocol.host.HostLimits;
import io.fairbuzz.protocol.host.OpenedQuestion;
import io.fairbuzz.protocol.host.PlayerAnswer;
import io.fairbuzz.protocol.host.QuestionPage;
import io.fairbuzz.protocol.host.QuestionState;
import io.fairbuzz.server.api.calls.ReadOnlyView;
import io.fairbuzz.server.api.calls.ShardCalls;
import io.fairbuzz.server.api.http.ApiException;
import io.fairbuzz.server.api.http.ApiRequest;
import io.fairbuzz.server.api.http.ErrorCode;
import io.fairbuzz.server.api.http.Responses;
import io.fairbuzz.server.api.http.Route;
import io.fairbuzz.server.api.json.AnswerReports;
import io.fairbuzz.server.api.json.QuestionDocuments;
import io.fairbuzz.server.api.json.RequestDecoder;
import io.fairbuzz.server.api.json.RulingEncoder;
import io.fairbuzz.server.auth.Scope;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Questions, rulings and answers. */
final class QuestionRoutes {

    static final int MAX_OFFSET = 1_000_000_000;

    /** A page up to this size is encoded on the thread that delivers it, which saves waking a worker. */
    private static final int MAX_INLINE_ENTRY_COUNT = 128;

    private final ShardCalls shards;
    private final Executor workers;

    QuestionRoutes(ShardCalls shards, Executor workers) {
        this.shards = shards;
        this.workers = workers;
    }

    List<Route> getRoutes() {
        return List.of(
                new Route(HttpMethod.PUT, QUESTION_PATH, Scope.HOST, this::openQuestion),
                new Route(HttpMethod.GET, QUESTION_PATH, Scope.READ, this::getQuestion),
                new Route(HttpMethod.GET, ROOM_PATH + "/questions", Scope.READ, this::listQuestions),
                new Route(HttpMethod.GET, QUESTION_PATH + "/answers", Scope.READ, this::listAnswers),
                new Route(HttpMethod.GET, QUESTION_PATH + "/ruling", Scope.READ, this::getRuling),
                new Route(HttpMethod.GET, QUESTION_PATH + "/answers/{player_id}", Scope.READ, this::getAnswer));
    }

    private CompletableFuture<FullHttpResponse> openQuestion(ApiRequest request) {
        String roomId = request.getPathParameter("room_id");
        QuestionSettings settings = RequestDecoder.decodeQuestion(request.body());
        int question = parseQuestion(request, ErrorCode.QUESTION_OUT_OF_ORDER);
        return shards.callFenced(request, roomId, new HostRequest.OpenQuestion(roomId, question, settings))
                .thenApply(reply -> Responses.createJson(
                        Responses.getCreationStatus(((HostReply.Created) reply).retry()),
                        new OpenedQuestion(roomId, question)));
    }

    private CompletableFuture<FullHttpResponse> getRuling(ApiRequest request) {
        HostRequest.GetRuling read = new HostRequest.GetRuling(
                request.getPathParameter("room_id"),
                parseQuestion(request),
                (int) request.getQueryInteger("offset", 0, 0, MAX_OFFSET),
                request.getPageLimit(HostLimits.MAX_PAGE_SIZE),
                request.getWaitMs());
        String replica = request.findQueryParameter("replica");
        if (replica != null && !replica.equals("local")) {
            throw ApiException.createFieldError("replica", "\"local\" or absent", replica);
        }
        ReadOnlyView view = shards.createView(request);
        return (replica == null ? shards.callRoom(read.roomId(), read) : shards.readLocalRuling(read))
                .thenCompose(reply ->
                        view.filterRuling(new QuestionId(read.roomId(), read.question()), reply, read.waitMillis()))
                .thenCompose(reply -> CompletableFuture.supplyAsync(
                        () -> createRulingResponse(reply),
                        reply instanceof HostReply.RulingPage page
                                        && page.entries().size() > MAX_INLINE_ENTRY_COUNT
                                ? workers
                                : Runnable::run));
    }

    private static FullHttpResponse createRulingResponse(HostReply reply) {
        if (reply instanceof HostReply.Pending) {
            return Responses.createCollecting();
        }
        HostReply.RulingPage page = (HostReply.RulingPage) reply;
        return Responses.createResponse(
                HttpResponseStatus.OK, HttpHeaderValues.APPLICATION_JSON, RulingEncoder.encodePage(page));
    }

    private CompletableFuture<FullHttpResponse> getAnswer(ApiRequest request) {
        String roomId = request.getPathParameter("room_id");
        String playerId = parsePlayerId(request);
        QuestionId id = new QuestionId(roomId, parseQuestion(request));
        return shards.callRoom(roomId, new HostRequest.GetAnswer(roomId, id.question(), playerId))
                .thenCompose(reply -> shards.createView(request).filterAnswer(id, (HostReply.AnswerState) reply))
                .thenApplyAsync(
                        answer -> Responses.createJson(HttpResponseStatus.OK, AnswerReports.createReport(answer)),
                        workers);
    }

    private CompletableFuture<FullHttpResponse> getQuestion(ApiRequest request) {
        String roomId = getRoomId(request);
        return shards.readQuestion(request, roomId, parseQuestion(request))
                .thenApplyAsync(
                        question -> Responses.createJson(
                                HttpResponseStatus.OK, QuestionDocuments.describeQuestion(roomId, question)),
                        workers);
    }

    private CompletableFuture<FullHttpResponse> listQuestions(ApiRequest request) {
        String roomId = getRoomId(request);
        return shards.callRoom(
                        roomId,
                        new HostRequest.ListQuestions(roomId, parseIntegerCursor(request), parseListLimit(request)))
                .thenCompose(
                        reply -> shards.createView(request).filterQuestions(roomId, (HostReply.QuestionList) reply))
                .thenApplyAsync(
                        list -> {
                            List<QuestionState> questions = list.questions().stream()
                                    .map(question -> QuestionDocuments.describeQuestion(roomId, question))
                                    .toList();
                            String next = list.hasMore()
                                    ? Integer.toString(questions.getLast().question())
                                    : null;
                            return Responses.createJson(HttpResponseStatus.OK, new QuestionPage(questions, next));
                        },
                        workers);
    }

    private CompletableFuture<FullHttpResponse> listAnswers(ApiRequest request) {
        String roomId = getRoomId(request);
        int offset = parseIntegerCursor(request);
        QuestionId id = new QuestionId(roomId, parseQuestion(request));
        return shards.callRoom(
                        roomId, new HostRequest.ListAnswers(roomId, id.question(), offset, parseListLimit(request)))
                .thenCompose(reply -> shards.createView(request).filterAnswers(id, (HostReply.AnswerList) reply))
                .thenApplyAsync(
                        list -> {
                            List<PlayerAnswer> answers = list.answers().stream()
                                    .filter(answer -> !answer.result().isErased())
                                    .map(answer -> QuestionDocuments.describeAnswer(answer, list.close()))
                                    .toList();
                            String next = list.hasMore()
                                    ? Integer.toString(offset + list.answers().size())
                                    : null;
                            return Responses.createJson(HttpResponseStatus.OK, new AnswerPage(answers, next));
                        },
                        workers);
    }
}
