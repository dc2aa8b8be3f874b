package io.fairbuzz.server.api;

import static io.fairbuzz.server.api.json.RouteParameters.QUESTION_PATH;
import static io.fairbuzz.server.api.json.RouteParameters.getRoomId;
import static io.fairbuzz.server.api.json.RouteParameters.parseQuestion;

import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.host.QuestionId;
import io.fairbuzz.protocol.show.ShowLimits;
import io.fairbuzz.server.api.calls.FanOutCalls;
import io.fairbuzz.server.api.calls.FencedWrites;
import io.fairbuzz.server.api.calls.ShardCalls;
import io.fairbuzz.server.api.http.ApiRequest;
import io.fairbuzz.server.api.http.Cancellation;
import io.fairbuzz.server.api.http.Responses;
import io.fairbuzz.server.api.http.Route;
import io.fairbuzz.server.api.json.JsonFields;
import io.fairbuzz.server.api.json.QuestionDocuments;
import io.fairbuzz.server.api.json.RequestDecoder;
import io.fairbuzz.server.api.show.ShowService;
import io.fairbuzz.server.auth.Scope;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Publishes the rulings of ordinary rooms that were opened with {@code publish: "on_release"}. */
record ReleaseRoutes(ShardCalls shards, Executor workers) {
    List<Route> getRoutes() {
        return List.of(
                new Route(HttpMethod.POST, QUESTION_PATH + "/release", Scope.HOST, this::releaseRuling),
                new Route(HttpMethod.POST, "/v1/releases", Scope.HOST, this::releaseRulings).allowNamespaces());
    }

    private CompletableFuture<FullHttpResponse> releaseRuling(ApiRequest request) {
        var release = new HostRequest.ReleaseRuling(getRoomId(request), parseQuestion(request));
        return shards.getWaiter()
                .repeatRelease(
                        () -> shards.callFencedDerived(
                                request, release.roomId(), () -> CompletableFuture.completedFuture(release)),
                        Cancellation.getCurrent(),
                        System.nanoTime())
                .thenCompose(_ -> shards.readQuestion(request, release.roomId(), release.question()))
                .thenApplyAsync(
                        question -> Responses.createJson(
                                HttpResponseStatus.OK, QuestionDocuments.describeOutcome(question)),
                        workers);
    }

    /** Checks every room first, so that no release makes the answers of a room that is still open follow a reveal. */
    private CompletableFuture<FullHttpResponse> releaseRulings(ApiRequest request) {
        FencedWrites.checkTokenScope(request, Integer.MAX_VALUE);
        List<QuestionId> questions = RequestDecoder.decodeQuestionIds(
                JsonFields.parseBody(request.body(), List.of("rooms")), "rooms", ShowLimits.MAX_ROOM_COUNT);
        request.requireRooms(questions.stream().map(QuestionId::roomId).toList());
        Cancellation cancellation = Cancellation.getCurrent();
        long startNanos = System.nanoTime();
        return FanOutCalls.callEach(questions, this::requireRuling)
                .thenComposeAsync(
                        _ -> FanOutCalls.callEach(
                                questions,
                                id -> shards.getWaiter()
                                        .repeatRelease(
                                                () -> callUnlessDeleted(
                                                        id, new HostRequest.ReleaseRuling(id.roomId(), id.question())),
                                                cancellation,
                                                startNanos)),
                        workers)
                .thenApply(_ -> Responses.createNoContent());
    }

    private CompletableFuture<Void> requireRuling(QuestionId id) {
        return callUnlessDeleted(id, new HostRequest.GetRuling(id.roomId(), id.question(), 0, 1, 0))
                .thenAccept(reply -> {
                    if (reply instanceof HostReply.Pending) {
                        throw ShardCalls.createRoomError(HostReply.Reason.QUESTION_OPEN, id.roomId());
                    }
                });
    }

    /** A room can be deleted only after its release, so that must not fail a retry. */
    private CompletableFuture<HostReply> callUnlessDeleted(QuestionId id, HostRequest request) {
        return ShowService.ignoreDeletion(shards.callRoom(id.roomId(), request));
    }
}
