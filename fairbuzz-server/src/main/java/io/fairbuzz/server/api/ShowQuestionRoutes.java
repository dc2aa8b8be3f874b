package io.fairbuzz.server.api;

import static io.fairbuzz.server.api.ShowRoutes.createCommand;
import static io.fairbuzz.server.api.ShowRoutes.createRoute;
import static io.fairbuzz.server.api.json.RouteParameters.SHOW_PATH;
import static io.fairbuzz.server.api.json.RouteParameters.SHOW_QUESTION_PATH;
import static io.fairbuzz.server.api.json.RouteParameters.parseIntegerCursor;
import static io.fairbuzz.server.api.json.RouteParameters.parseListLimit;
import static io.fairbuzz.server.api.json.RouteParameters.parsePlayerId;
import static io.fairbuzz.server.api.json.RouteParameters.parseQuestion;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.protocol.show.OpenedShowQuestion;
import io.fairbuzz.protocol.show.ShowLimits;
import io.fairbuzz.protocol.show.ShowQuestionPage;
import io.fairbuzz.server.api.calls.FanOutCalls;
import io.fairbuzz.server.api.calls.ReadOnlyView;
import io.fairbuzz.server.api.calls.ShardCalls;
import io.fairbuzz.server.api.http.ApiException;
import io.fairbuzz.server.api.http.ApiRequest;
import io.fairbuzz.server.api.http.Cancellation;
import io.fairbuzz.server.api.http.ErrorCode;
import io.fairbuzz.server.api.http.Responses;
import io.fairbuzz.server.api.http.Route;
import io.fairbuzz.server.api.json.QuestionDocuments;
import io.fairbuzz.server.api.json.RequestDecoder;
import io.fairbuzz.server.api.json.ScoringDecoder;
import io.fairbuzz.server.api.rooms.RoomCreator;
import io.fairbuzz.server.api.show.ShowDecoder;
import io.fairbuzz.server.api.show.ShowDocuments;
import io.fairbuzz.server.api.show.ShowResults;
import io.fairbuzz.server.api.show.ShowService;
import io.fairbuzz.server.auth.ClientSecurity;
import io.fairbuzz.server.auth.Scope;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A show's questions, rulings, judgements and certificates. Every read passes through {@link #readQuestion}, which applies the key's view. */
record ShowQuestionRoutes(
        ShardCalls shards, ShowService service, ShowResults results, ClientSecurity security, Executor workers) {
    /** Below the usual timeouts of proxies and HTTP clients. */
    private static final int MAX_RULING_WAIT_MILLIS = 25_000;

    /** Each question of a page is one read. */
    private static final int MAX_QUESTION_PAGE_SIZE = 100;

    List<Route> getRoutes() {
        return List.of(
                createRoute(HttpMethod.GET, SHOW_PATH + "/questions", Scope.READ, this::listQuestions),
                createRoute(HttpMethod.PUT, SHOW_QUESTION_PATH, Scope.HOST, this::openQuestion),
                createRoute(HttpMethod.GET, SHOW_QUESTION_PATH, Scope.READ, this::getQuestion),
                createCommand(HttpMethod.DELETE, SHOW_QUESTION_PATH, Scope.HOST, this::cancelQuestion),
                createRoute(HttpMethod.GET, SHOW_QUESTION_PATH + "/ruling", Scope.READ, this::getRuling),
                createRoute(HttpMethod.GET, SHOW_QUESTION_PATH + "/outcome", Scope.READ, this::getOutcome),
                createRoute(HttpMethod.GET, SHOW_QUESTION_PATH + "/certificate", Scope.READ, this::getCertificate),
                createRoute(HttpMethod.GET, SHOW_QUESTION_PATH + "/answers/{player_id}", Scope.READ, this::getAnswer),
                createRoute(HttpMethod.POST, SHOW_QUESTION_PATH + "/release", Scope.HOST, this::releaseRuling),
                createRoute(HttpMethod.POST, SHOW_QUESTION_PATH + "/close", Scope.HOST, this::closeQuestion),
                createRoute(HttpMethod.PUT, SHOW_QUESTION_PATH + "/void", Scope.JUDGE, this::voidQuestion),
                createRoute(
                        HttpMethod.PUT, SHOW_QUESTION_PATH + "/regrades/{regrade}", Scope.JUDGE, this::regradeQuestion),
                createRoute(
                        HttpMethod.PUT,
                        SHOW_QUESTION_PATH + "/disqualifications/{player_id}",
                        Scope.JUDGE,
                        this::disqualifyPlayer));
    }

    private CompletableFuture<FullHttpResponse> openQuestion(ApiRequest request, String showId) {
        int question = parseQuestion(request, ErrorCode.QUESTION_OUT_OF_ORDER);
        QuestionSettings settings = ShowDecoder.decodeQuestion(request.body(), showId, question);
        return service.scheduleQuestion(request, new HostRequest.ScheduleShowQuestion(settings))
                .thenApply(reply -> Responses.createJson(
                        Responses.getCreationStatus(((HostReply.Created) reply).retry()),
                        new OpenedShowQuestion(showId, question)));
    }

    private CompletableFuture<?> cancelQuestion(ApiRequest request, String showId) {
        int question = parseQuestion(request);
        return shards.callFenced(request, showId, new HostRequest.CancelShowQuestion(showId, question))
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                        RoomCreator.hasCode(failure, ErrorCode.QUESTION_OPEN)
                                ? new ApiException(
                                        ErrorCode.QUESTION_OPEN,
                                        "question=" + question + " of show_id=" + showId
                                                + " has opened, and can only be voided")
                                : failure));
    }

    private CompletableFuture<FullHttpResponse> getQuestion(ApiRequest request, String showId) {
        return readQuestion(request, showId, parseQuestion(request), 0)
                .thenApplyAsync(
                        state -> Responses.createJson(
                                HttpResponseStatus.OK, ShowDocuments.describeQuestion(showId, state)),
                        workers);
    }

    private CompletableFuture<FullHttpResponse> listQuestions(ApiRequest request, String showId) {
        int after = parseIntegerCursor(request);
        int limit = Math.min(parseListLimit(request), MAX_QUESTION_PAGE_SIZE);
        return shards.callRoom(showId, new HostRequest.GetShow(showId)).thenCompose(reply -> {
            int remainingCount = ((HostReply.ShowState) reply).root().lastQuestion() - after;
            String next = remainingCount > limit ? Integer.toString(after + limit) : null;
            return FanOutCalls.callEach(
                            IntStream.rangeClosed(1, Math.min(remainingCount, limit))
                                    .boxed()
                                    .toList(),
                            index -> readUnlessCancelled(request, showId, after + index))
                    .thenApplyAsync(
                            states -> Responses.createJson(
                                    HttpResponseStatus.OK,
                                    new ShowQuestionPage(
                                            states.stream()
                                                    .flatMap(Optional::stream)
                                                    .map(state -> ShowDocuments.describeQuestion(showId, state))
                                                    .toList(),
                                            next)),
                            workers);
        });
    }

    private CompletableFuture<Optional<HostReply.ShowQuestion>> readUnlessCancelled(
            ApiRequest request, String showId, int question) {
        return readQuestion(request, showId, question, 0)
                .thenApply(Optional::of)
                .exceptionallyCompose(failure -> RoomCreator.hasCode(failure, ErrorCode.QUESTION_NOT_FOUND)
                        ? completedFuture(Optional.empty())
                        : CompletableFuture.failedFuture(failure));
    }

    private CompletableFuture<FullHttpResponse> getRuling(ApiRequest request, String showId) {
        int offset = (int) request.getQueryInteger("offset", 0, 0, QuestionRoutes.MAX_OFFSET);
        int limit = request.getPageLimit(ShowLimits.DEFAULT_RANKING_PAGE_SIZE);
        return readQuestion(request, showId, parseQuestion(request), request.getWaitMs())
                .thenCompose(state -> state.ruling() == null
                        ? completedFuture(Responses.createCollecting())
                        : service.getDefinition(showId)
                                .thenComposeAsync(
                                        show -> results.readRanking(show, requireNonNull(state.ruling()), offset, limit)
                                                .thenApplyAsync(
                                                        entries -> Responses.createJson(
                                                                HttpResponseStatus.OK,
                                                                new ShowDocuments(show).describeRuling(state, entries)),
                                                        workers),
                                        workers));
    }

    private CompletableFuture<FullHttpResponse> getOutcome(ApiRequest request, String showId) {
        return readQuestion(request, showId, parseQuestion(request), 0)
                .thenCompose(state -> createOutcomeResponse(showId, state));
    }

    private CompletableFuture<FullHttpResponse> createOutcomeResponse(String showId, HostReply.ShowQuestion state) {
        if (state.ruling() == null) {
            throw new ApiException(
                    ErrorCode.QUESTION_OPEN,
                    "question=" + state.listed().question() + " of show_id=" + showId + " has no ruling yet");
        }
        return service.getDefinition(showId)
                .thenComposeAsync(
                        show -> results.listLateWinners(show, state.listed().question())
                                .thenApplyAsync(
                                        lateWinners -> Responses.createJson(
                                                HttpResponseStatus.OK,
                                                new ShowDocuments(show).describeOutcome(state.listed(), lateWinners)),
                                        workers),
                        workers);
    }

    /** The show is read first, so that the question has every judgement that preceded its close. */
    private CompletableFuture<FullHttpResponse> getCertificate(ApiRequest request, String showId) {
        int question = parseQuestion(request);
        return shards.callRoom(showId, new HostRequest.GetRoom(showId))
                .thenCompose(root -> readQuestion(request, showId, question, 0)
                        .thenApplyAsync(
                                state -> state.ruling() == null
                                        ? Responses.createCollecting()
                                        : Responses.createJson(
                                                HttpResponseStatus.OK,
                                                security.getCertificateSigner()
                                                        .signCertificate(ShowDocuments.describeCertificate(
                                                                state.listed(),
                                                                ((HostReply.RoomState) root).closed()))),
                                workers));
    }

    private CompletableFuture<FullHttpResponse> getAnswer(ApiRequest request, String showId) {
        int question = parseQuestion(request);
        String playerId = parsePlayerId(request);
        String roomId = request.findQueryParameter("room_id");
        return readQuestion(request, showId, question, 0)
                .thenCompose(state -> service.getDefinition(showId)
                        .thenComposeAsync(
                                show -> results.findAnswer(show, question, playerId, roomId)
                                        .thenApplyAsync(
                                                found -> Responses.createJson(
                                                        HttpResponseStatus.OK,
                                                        new ShowDocuments(show)
                                                                .describeAnswer(
                                                                        state, found, request.hasReadOnlyKey())),
                                                workers),
                                workers));
    }

    private CompletableFuture<FullHttpResponse> releaseRuling(ApiRequest request, String showId) {
        return shards.callFenced(request, showId, new HostRequest.ReleaseRuling(showId, parseQuestion(request)))
                .thenCompose(_ -> getOutcome(request, showId));
    }

    private CompletableFuture<FullHttpResponse> closeQuestion(ApiRequest request, String showId) {
        Cancellation cancellation = Cancellation.getCurrent();
        return shards.callFenced(request, showId, new HostRequest.CloseQuestion(showId, parseQuestion(request)))
                .thenCompose(_ -> cancellation.callAsCurrent(() -> awaitRuling(request, showId)))
                .thenCompose(state -> createOutcomeResponse(showId, state));
    }

    /** Waits for the ruling that voiding an open question causes, and then reads the judgement with its outcome. */
    private CompletableFuture<FullHttpResponse> voidQuestion(ApiRequest request, String showId) {
        var judge = new HostRequest.Judge(
                showId, parseQuestion(request), null, RequestDecoder.decodeReason(request.body()));
        Cancellation cancellation = Cancellation.getCurrent();
        return shards.callFenced(request, showId, judge)
                .thenCompose(first -> cancellation
                        .callAsCurrent(() -> awaitRuling(request, showId))
                        .thenCompose(_ -> ((HostReply.Judged) first).digest() == null
                                ? shards.callRoom(showId, judge)
                                : completedFuture(first))
                        .thenApply(ruled -> createJudgementResponse(
                                showId,
                                judge.question(),
                                (HostReply.Judged) ruled,
                                ((HostReply.Judged) first).retry())));
    }

    private CompletableFuture<FullHttpResponse> disqualifyPlayer(ApiRequest request, String showId) {
        var judge = new HostRequest.Judge(
                showId, parseQuestion(request), parsePlayerId(request), RequestDecoder.decodeReason(request.body()));
        return addJudgement(request, showId, _ -> judge);
    }

    private CompletableFuture<FullHttpResponse> regradeQuestion(ApiRequest request, String showId) {
        ScoringDecoder.NewRegrade regrade = ScoringDecoder.decodeRegrade(request);
        var judge = new HostRequest.Judge(showId, parseQuestion(request), null, regrade.reason());
        return addJudgement(request, showId, body -> judge.withRegrade(regrade.createRegrade(body)));
    }

    private CompletableFuture<FullHttpResponse> addJudgement(
            ApiRequest request,
            String showId,
            Function<@Nullable QuestionSettings, HostRequest.Judge> createJudgement) {
        int question = parseQuestion(request);
        Cancellation cancellation = Cancellation.getCurrent();
        return service.getDefinition(showId)
                .thenCompose(show -> cancellation.callAsCurrent(() -> results.addJudgement(
                        request,
                        show,
                        question,
                        body -> createJudgement
                                .apply(body)
                                .withActor(request.getKey().id()))))
                .thenApply(judged -> createJudgementResponse(showId, question, judged, judged.retry()));
    }

    private static FullHttpResponse createJudgementResponse(
            String showId, int question, HostReply.Judged judged, boolean retry) {
        return Responses.createJson(
                Responses.getCreationStatus(retry),
                ShowDocuments.convertJudgement(
                        QuestionDocuments.describeJudgement(showId, question, judged.digest(), judged.judgement())));
    }

    private CompletableFuture<HostReply.ShowQuestion> awaitRuling(ApiRequest request, String showId) {
        return readQuestion(request, showId, parseQuestion(request), MAX_RULING_WAIT_MILLIS)
                .thenApply(state -> {
                    if (state.ruling() == null) {
                        throw new ApiException(
                                ErrorCode.UNAVAILABLE,
                                "question=" + state.listed().question() + " of show_id=" + showId
                                        + " still awaits the answers of a room whose shard is unavailable; the request is safe to retry");
                    }
                    return state;
                });
    }

    /** Returns what the key of {@code request} may learn of the question, after waiting up to {@code waitMillis} for its ruling. */
    private CompletableFuture<HostReply.ShowQuestion> readQuestion(
            ApiRequest request, String showId, int question, int waitMillis) {
        ReadOnlyView view = shards.createView(request);
        return shards.callRoom(showId, new HostRequest.GetShowQuestion(showId, question, waitMillis))
                .thenCompose(reply -> view.filterShowQuestion(showId, (HostReply.ShowQuestion) reply, waitMillis));
    }
}
