package io.fairbuzz.server.api;

import static io.fairbuzz.server.api.json.RouteParameters.QUESTION_PATH;
import static io.fairbuzz.server.api.json.RouteParameters.getRoomId;
import static io.fairbuzz.server.api.json.RouteParameters.parseQuestion;

import io.fairbuzz.core.host.AwaitedPlayers;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.model.Durations;
import io.fairbuzz.protocol.host.AwaitedPlayerList;
import io.fairbuzz.server.api.calls.ShardCalls;
import io.fairbuzz.server.api.http.ApiRequest;
import io.fairbuzz.server.api.http.Responses;
import io.fairbuzz.server.api.http.Route;
import io.fairbuzz.server.api.json.QuestionDocuments;
import io.fairbuzz.server.auth.Scope;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Lets the host see for whom an open question waits, and end that wait. */
final class WaitRoutes {
    private final ShardCalls shards;
    private final Executor workers;

    WaitRoutes(ShardCalls shards, Executor workers) {
        this.shards = shards;
        this.workers = workers;
    }

    List<Route> getRoutes() {
        return List.of(
                new Route(HttpMethod.GET, QUESTION_PATH + "/awaited", Scope.READ, this::listAwaitedPlayers),
                new Route(HttpMethod.POST, QUESTION_PATH + "/close", Scope.HOST, this::closeQuestion));
    }

    private CompletableFuture<FullHttpResponse> listAwaitedPlayers(ApiRequest request) {
        var list = new HostRequest.ListAwaitedPlayers(getRoomId(request), parseQuestion(request));
        return shards.callRoom(list.roomId(), list)
                .thenApplyAsync(
                        reply -> {
                            AwaitedPlayers awaited = ((HostReply.Awaited) reply).players();
                            return Responses.createJson(
                                    HttpResponseStatus.OK,
                                    new AwaitedPlayerList(
                                            list.roomId(),
                                            list.question(),
                                            awaited.totalCount(),
                                            toKnownMillis(awaited.getRemainingMicros()),
                                            awaited.players().stream()
                                                    .map(player -> new AwaitedPlayerList.AwaitedPlayer(
                                                            player.playerId(), toKnownMillis(player.remainingMicros())))
                                                    .toList()));
                        },
                        workers);
    }

    /** Responds with the outcome, also if the question had its ruling already. */
    private CompletableFuture<FullHttpResponse> closeQuestion(ApiRequest request) {
        var close = new HostRequest.CloseQuestion(getRoomId(request), parseQuestion(request));
        return shards.callFenced(request, close)
                .thenCompose(_ -> shards.readQuestion(request, close.roomId(), close.question()))
                .thenApplyAsync(
                        question -> Responses.createJson(
                                HttpResponseStatus.OK, QuestionDocuments.describeOutcome(question)),
                        workers);
    }

    private static @Nullable Long toKnownMillis(long micros) {
        return micros == Durations.UNKNOWN ? null : Durations.toMillis(micros);
    }
}
