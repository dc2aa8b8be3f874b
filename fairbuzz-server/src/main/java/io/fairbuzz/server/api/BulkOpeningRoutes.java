package io.fairbuzz.server.api;

import static java.util.Objects.requireNonNull;

import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.host.QuestionId;
import io.fairbuzz.core.model.RoomIds;
import io.fairbuzz.protocol.host.BulkOpenResponse;
import io.fairbuzz.protocol.host.BulkOpenResult;
import io.fairbuzz.protocol.host.Problem;
import io.fairbuzz.server.auth.Access;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Opens one question in many rooms, with one request to each shard. */
final class BulkOpeningRoutes {
    private final ShardCalls shards;
    private final Executor workers;

    BulkOpeningRoutes(ShardCalls shards, Executor workers) {
        this.shards = shards;
        this.workers = workers;
    }

    List<Route> getRoutes() {
        return List.of(new Route(HttpMethod.POST, "/v1/questions", Access.WRITE, this::openQuestions));
    }

    private CompletableFuture<FullHttpResponse> openQuestions(ApiRequest request) {
        RequestDecoder.BulkOpening opening = RequestDecoder.decodeBulkOpening(request.body());
        Map<QuestionId, BulkOpenResult> results = new ConcurrentHashMap<>();
        Map<Integer, List<QuestionId>> questionsByShard = opening.questions().stream()
                .collect(Collectors.groupingBy(question -> RoomIds.parseShard(question.roomId())));
        FencedWrites.checkTokenScope(request, questionsByShard.size());
        CompletableFuture<?>[] calls = questionsByShard.entrySet().stream()
                .map(entry -> openInShard(
                                request,
                                entry.getKey(),
                                new HostRequest.OpenQuestions(
                                        entry.getValue(), opening.settings(), opening.allowlists()))
                        .thenAccept(results::putAll))
                .toArray(CompletableFuture<?>[]::new);
        return CompletableFuture.allOf(calls)
                .thenApplyAsync(
                        _ -> Responses.createJson(
                                HttpResponseStatus.OK,
                                new BulkOpenResponse(opening.questions().stream()
                                        .map(question -> requireNonNull(results.get(question)))
                                        .toList())),
                        workers);
    }

    private CompletableFuture<Map<QuestionId, BulkOpenResult>> openInShard(
            ApiRequest apiRequest, int shard, HostRequest.OpenQuestions request) {
        return shards.callRooms(apiRequest, shard, request).handle((reply, failure) -> {
            Map<QuestionId, BulkOpenResult> results = new HashMap<>();
            for (int index = 0; index < request.questions().size(); index++) {
                QuestionId question = request.questions().get(index);
                results.put(
                        question,
                        failure == null
                                ? describeReply(
                                        question,
                                        ((HostReply.Replies) reply).replies().get(index))
                                : describeFailure(question, failure.getCause()));
            }
            return results;
        });
    }

    private static BulkOpenResult describeReply(QuestionId question, HostReply reply) {
        if (reply instanceof HostReply.Failure failure) {
            return describeFailure(question, ShardCalls.createRoomError(failure.reason(), question.roomId()));
        }
        HttpResponseStatus status =
                ((HostReply.Created) reply).retry() ? HttpResponseStatus.OK : HttpResponseStatus.CREATED;
        return new BulkOpenResult(question.roomId(), question.question(), status.code(), null, null);
    }

    private static BulkOpenResult describeFailure(QuestionId question, @Nullable Throwable failure) {
        if (!(failure instanceof ApiException rejection)) {
            throw new CompletionException(failure);
        }
        Problem problem = rejection.toProblem();
        return new BulkOpenResult(
                question.roomId(), question.question(), problem.status(), problem.code(), problem.detail());
    }
}
