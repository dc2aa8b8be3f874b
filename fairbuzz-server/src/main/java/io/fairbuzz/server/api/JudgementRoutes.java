package io.fairbuzz.server.api;

import static io.fairbuzz.server.api.json.RouteParameters.QUESTION_PATH;
import static io.fairbuzz.server.api.json.RouteParameters.getRoomId;
import static io.fairbuzz.server.api.json.RouteParameters.parsePlayerId;
import static io.fairbuzz.server.api.json.RouteParameters.parseQuestion;

import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.model.Regrade;
import io.fairbuzz.server.api.calls.ShardCalls;
import io.fairbuzz.server.api.http.ApiRequest;
import io.fairbuzz.server.api.http.Cancellation;
import io.fairbuzz.server.api.http.Responses;
import io.fairbuzz.server.api.http.Route;
import io.fairbuzz.server.api.json.QuestionDocuments;
import io.fairbuzz.server.api.json.RequestDecoder;
import io.fairbuzz.server.api.json.ScoringDecoder;
import io.fairbuzz.server.auth.Scope;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Voids, disqualifications, regrades and the outcome that follows from them. */
final class JudgementRoutes {
    private static final int VOID_RULING_WAIT_MILLIS = 5_000;

    private final ShardCalls shards;
    private final Executor workers;

    JudgementRoutes(ShardCalls shards, Executor workers) {
        this.shards = shards;
        this.workers = workers;
    }

    List<Route> getRoutes() {
        return List.of(
                new Route(
                        HttpMethod.PUT,
                        QUESTION_PATH + "/void",
                        Scope.JUDGE,
                        request -> addJudgement(request, null, RequestDecoder.decodeReason(request.body()), null)),
                new Route(HttpMethod.PUT, QUESTION_PATH + "/regrades/{regrade}", Scope.JUDGE, this::regradeQuestion),
                new Route(
                        HttpMethod.PUT,
                        QUESTION_PATH + "/disqualifications/{player_id}",
                        Scope.JUDGE,
                        request -> addJudgement(
                                request, parsePlayerId(request), RequestDecoder.decodeReason(request.body()), null)),
                new Route(HttpMethod.GET, QUESTION_PATH + "/outcome", Scope.READ, this::getOutcome));
    }

    private CompletableFuture<FullHttpResponse> regradeQuestion(ApiRequest request) {
        ScoringDecoder.NewRegrade regrade = ScoringDecoder.decodeRegrade(request);
        Cancellation cancellation = Cancellation.getCurrent();
        return shards.readQuestion(request, getRoomId(request), parseQuestion(request))
                .thenComposeAsync(
                        question -> cancellation.callAsCurrent(() ->
                                addJudgement(request, null, regrade.reason(), regrade.createRegrade(question.body()))),
                        workers);
    }

    private CompletableFuture<FullHttpResponse> addJudgement(
            ApiRequest request, @Nullable String playerId, String reason, @Nullable Regrade regrade) {
        HostRequest.Judge judge = new HostRequest.Judge(getRoomId(request), parseQuestion(request), playerId, reason)
                .withRegrade(regrade);
        CompletableFuture<HostReply.Judged> submitted =
                shards.callFenced(request, judge).thenApply(HostReply.Judged.class::cast);
        return submitted
                .thenCompose(judged -> playerId == null && judged.digest() == null ? awaitVoidRuling(judge) : submitted)
                .thenCombineAsync(
                        submitted,
                        (completed, first) -> Responses.createJson(
                                first.retry() ? HttpResponseStatus.OK : HttpResponseStatus.CREATED,
                                QuestionDocuments.describeJudgement(
                                        judge.roomId(), judge.question(), completed.digest(), completed.judgement())),
                        workers);
    }

    /** Waits for the ruling that voiding an open question causes, so that the host can open the next one at once. */
    private CompletableFuture<HostReply.Judged> awaitVoidRuling(HostRequest.Judge judge) {
        return shards.callRoom(
                        judge.roomId(),
                        new HostRequest.GetRuling(judge.roomId(), judge.question(), 0, 1, VOID_RULING_WAIT_MILLIS))
                .thenCompose(reply -> {
                    if (reply instanceof HostReply.Pending) {
                        throw ShardCalls.createRoomError(HostReply.Reason.UNAVAILABLE, judge.roomId());
                    }
                    return shards.callRoom(judge.roomId(), judge).thenApply(HostReply.Judged.class::cast);
                });
    }

    private CompletableFuture<FullHttpResponse> getOutcome(ApiRequest request) {
        String roomId = getRoomId(request);
        return shards.readQuestion(request, roomId, parseQuestion(request))
                .thenApplyAsync(
                        question -> {
                            if (question.ruling() == null) {
                                throw ShardCalls.createRoomError(HostReply.Reason.QUESTION_OPEN, roomId);
                            }
                            return Responses.createJson(
                                    HttpResponseStatus.OK, QuestionDocuments.describeOutcome(question));
                        },
                        workers);
    }
}
