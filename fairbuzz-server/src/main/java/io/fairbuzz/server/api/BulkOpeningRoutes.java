package io.fairbuzz.server.api;

import static java.util.Objects.requireNonNull;

import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.host.QuestionId;
import io.fairbuzz.core.host.RevealTime;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.RoomIds;
import io.fairbuzz.protocol.host.BulkOpenResponse;
import io.fairbuzz.protocol.host.BulkOpenResult;
import io.fairbuzz.protocol.host.Problem;
import io.fairbuzz.protocol.host.Publication;
import io.fairbuzz.server.api.calls.FencedWrites;
import io.fairbuzz.server.api.calls.RevealBound;
import io.fairbuzz.server.api.calls.ShardCalls;
import io.fairbuzz.server.api.http.ApiException;
import io.fairbuzz.server.api.http.ApiRequest;
import io.fairbuzz.server.api.http.Cancellation;
import io.fairbuzz.server.api.http.Responses;
import io.fairbuzz.server.api.http.Route;
import io.fairbuzz.server.api.json.RequestDecoder;
import io.fairbuzz.server.auth.Scope;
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
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Opens one question in many rooms, with one request to each shard. */
final class BulkOpeningRoutes {
    private final ShardCalls shards;
    private final Executor workers;
    private final UnopenedQuestions unopenedQuestions = new UnopenedQuestions();

    BulkOpeningRoutes(ShardCalls shards, Executor workers) {
        this.shards = shards;
        this.workers = workers;
    }

    List<Route> getRoutes() {
        return List.of(new Route(HttpMethod.POST, "/v1/questions", Scope.HOST, this::openQuestions).allowNamespaces());
    }

    private CompletableFuture<FullHttpResponse> openQuestions(ApiRequest request) {
        RequestDecoder.BulkOpening opening = RequestDecoder.decodeBulkOpening(request.body());
        request.requireRooms(Stream.concat(opening.questions().stream(), opening.otherQuestions().stream())
                .map(QuestionId::roomId)
                .toList());
        Map<Integer, List<QuestionId>> questionsByShard = groupByShard(opening.questions().stream());
        FencedWrites.checkTokenScope(request, questionsByShard.size());
        if (!withholdsRulings(opening)) {
            return openInShards(
                            opening, questionsByShard, (shard, openings) -> shards.callRooms(request, shard, openings))
                    .thenApplyAsync(BulkOpeningRoutes::createResponse, workers);
        }
        String bodyHash = opening.settings().bodyHash();
        Map<Integer, List<QuestionId>> askedByShard =
                groupByShard(Stream.concat(opening.questions().stream(), opening.otherQuestions().stream()));
        RevealBound bound = new RevealBound(
                askedByShard.size(),
                groupByShard(opening.otherQuestions().stream()).keySet(),
                unopenedQuestions.findEarliestReveal(opening.questions(), bodyHash));
        QuestionSettings asked = opening.settings().withPlayerLists(List.of(), null, bodyHash);
        Map<Integer, CompletableFuture<RevealTime>> revealsByShard = new HashMap<>();
        askedByShard.forEach((shard, questions) -> revealsByShard.put(
                shard,
                bound.prepareShard(
                        shard,
                        shards.getWaiter(),
                        () -> shards.callRooms(shard, new HostRequest.PrepareOpenings(questions, asked)))));
        Cancellation cancellation = Cancellation.getCurrent();
        return openInShards(
                        opening,
                        questionsByShard,
                        (shard, openings) -> requireNonNull(revealsByShard.get(shard))
                                .thenCompose(reveal -> cancellation.callAsCurrent(
                                        () -> shards.callRooms(request, shard, openings.withReveal(reveal)))))
                .thenApplyAsync(
                        results -> {
                            recordFailures(results, bodyHash, bound);
                            return createResponse(results);
                        },
                        workers);
    }

    /** During an upgrade, the default is that of release 0.4.0, and an explicit request gets {@code upgrade_incomplete}. */
    private boolean withholdsRulings(RequestDecoder.BulkOpening opening) {
        return opening.publish() == null
                ? opening.settings().correctChoices() != null
                        && !opening.settings().correctChoices().isEmpty()
                        && shards.getWaiter().isSupported().getAsBoolean()
                : opening.publish() == Publication.AFTER_WINDOW;
    }

    private static Map<Integer, List<QuestionId>> groupByShard(Stream<QuestionId> questions) {
        return questions.collect(Collectors.groupingBy(question -> RoomIds.parseShard(question.roomId())));
    }

    /** Returns the results in the order of the request. */
    private static CompletableFuture<List<BulkOpenResult>> openInShards(
            RequestDecoder.BulkOpening opening,
            Map<Integer, List<QuestionId>> questionsByShard,
            BiFunction<Integer, HostRequest.OpenQuestions, CompletableFuture<HostReply>> sendOpenings) {
        Map<QuestionId, BulkOpenResult> results = new ConcurrentHashMap<>();
        CompletableFuture<?>[] calls = questionsByShard.entrySet().stream()
                .map(entry -> sendOpenings
                        .apply(
                                entry.getKey(),
                                new HostRequest.OpenQuestions(
                                        entry.getValue(), opening.settings(), opening.allowlists()))
                        .handle((reply, failure) -> describeShard(entry.getValue(), reply, failure))
                        .thenAccept(results::putAll))
                .toArray(CompletableFuture<?>[]::new);
        return CompletableFuture.allOf(calls)
                .thenApply(_ -> opening.questions().stream()
                        .map(question -> requireNonNull(results.get(question)))
                        .toList());
    }

    /** A retry names the rooms whose result is unknown, so only the rooms that are known to be open can be missing from it. */
    private void recordFailures(List<BulkOpenResult> results, String bodyHash, RevealBound bound) {
        List<QuestionId> failed = results.stream()
                .filter(result -> result.code() != null)
                .map(result -> new QuestionId(result.roomId(), result.question()))
                .toList();
        if (failed.size() < results.size()) {
            unopenedQuestions.addQuestions(failed, bodyHash, bound.getEarliestTime());
        }
    }

    private static FullHttpResponse createResponse(List<BulkOpenResult> results) {
        return Responses.createJson(HttpResponseStatus.OK, new BulkOpenResponse(results));
    }

    private static Map<QuestionId, BulkOpenResult> describeShard(
            List<QuestionId> questions, HostReply reply, @Nullable Throwable failure) {
        Map<QuestionId, BulkOpenResult> results = new HashMap<>();
        for (int index = 0; index < questions.size(); index++) {
            QuestionId question = questions.get(index);
            results.put(
                    question,
                    failure == null
                            ? describeReply(
                                    question,
                                    ((HostReply.Replies) reply).replies().get(index))
                            : describeFailure(question, failure.getCause()));
        }
        return results;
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
