package io.fairbuzz.server.api;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.fairbuzz.core.codec.NodeProtocol;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.host.QuestionId;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.RoomIds;
import io.fairbuzz.protocol.host.BulkOpenResponse;
import io.fairbuzz.protocol.host.BulkOpenResult;
import io.fairbuzz.protocol.host.Publication;
import io.fairbuzz.server.api.calls.FencedWrites;
import io.fairbuzz.server.api.calls.LinkWaiter;
import io.fairbuzz.server.api.calls.RevealBound;
import io.fairbuzz.server.api.calls.ShardCalls;
import io.fairbuzz.server.api.calls.ShardOpener;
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
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Opens one question in many rooms, with one request to each shard unless a room must wait. */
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
        FencedWrites.checkTokenScope(
                request, groupByShard(opening.questions().stream()).size());
        long startNanos = System.nanoTime();
        Cancellation cancellation = Cancellation.getCurrent();
        return withholdsRulings(opening).thenCompose(withholds -> {
            if (!withholds && shards.getProtocolVersion() < NodeProtocol.VERSION_6) {
                return cancellation.callAsCurrent(() -> openInShards(request, opening, null, startNanos));
            }
            // The primary replaces the secret time.
            RequestDecoder.BulkOpening surveyed = withholds
                    ? opening
                    : new RequestDecoder.BulkOpening(
                            opening.questions(),
                            opening.settings().withUnwithheldSecret(0),
                            opening.allowlists(),
                            opening.publish(),
                            opening.otherQuestions());
            return new LinkWaiter(shards, surveyed, () -> createBound(surveyed), workers, cancellation, startNanos)
                    .awaitLink()
                    .thenCompose(bound ->
                            cancellation.callAsCurrent(() -> openInShards(request, surveyed, bound, startNanos)));
        });
    }

    private CompletableFuture<FullHttpResponse> openInShards(
            ApiRequest request, RequestDecoder.BulkOpening opening, @Nullable RevealBound bound, long startNanos) {
        Map<QuestionId, BulkOpenResult> results = new ConcurrentHashMap<>();
        CompletableFuture<?>[] calls = groupByShard(opening.questions().stream()).entrySet().stream()
                .map(entry -> new ShardOpener(shards, request, entry.getKey(), opening, bound, results, startNanos)
                        .openRooms(entry.getValue()))
                .toArray(CompletableFuture<?>[]::new);
        return CompletableFuture.allOf(calls)
                .thenApplyAsync(
                        _ -> {
                            List<BulkOpenResult> ordered = opening.questions().stream()
                                    .map(question -> requireNonNull(results.get(question)))
                                    .toList();
                            if (bound != null) {
                                bound.getEarliestTime()
                                        .thenAccept(time -> unopenedQuestions.recordResults(
                                                ordered, opening.settings().bodyHash(), time));
                            }
                            return Responses.createJson(HttpResponseStatus.OK, new BulkOpenResponse(ordered));
                        },
                        workers);
    }

    private RevealBound createBound(RequestDecoder.BulkOpening opening) {
        String bodyHash = opening.settings().bodyHash();
        QuestionSettings asked = opening.settings().withPlayerLists(List.of(), null, bodyHash);
        List<QuestionId> named = Stream.concat(opening.questions().stream(), opening.otherQuestions().stream())
                .distinct()
                .toList();
        // Before protocol version 6, a primary treats a linked room like one of the request.
        Set<QuestionId> linked =
                shards.getProtocolVersion() >= NodeProtocol.VERSION_6 ? Set.copyOf(opening.otherQuestions()) : Set.of();
        Map<Integer, HostRequest.PrepareOpenings> requestsByShard = new HashMap<>();
        groupByShard(named.stream())
                .forEach((shard, questions) -> requestsByShard.put(
                        shard,
                        new HostRequest.PrepareOpenings(
                                questions,
                                asked,
                                questions.stream().filter(linked::contains).toList())));
        // A body that withholds nothing, such as a buzzer's, often repeats. Only a request for failed rooms alone is
        // then a retry.
        boolean mayBeRetry =
                asked.unwithheldSecretMicros() == null || unopenedQuestions.containsAll(opening.questions(), bodyHash);
        return new RevealBound(
                requestsByShard,
                shards::callRooms,
                mayBeRetry ? unopenedQuestions.findEarliestReveal(named, bodyHash) : Long.MAX_VALUE);
    }

    /** During an upgrade, the default is that of release 0.4.0, and an explicit request gets {@code upgrade_incomplete}. */
    private CompletableFuture<Boolean> withholdsRulings(RequestDecoder.BulkOpening opening) {
        List<String> correctChoices = opening.settings().correctChoices();
        if (opening.publish() != null || correctChoices == null || correctChoices.isEmpty()) {
            return completedFuture(opening.publish() != null && opening.publish() != Publication.IMMEDIATELY);
        }
        BooleanSupplier isSupported = shards.getWaiter().isSupported();
        // This node's cluster map may be older than the upgrade, and the list of shards confirms it.
        return isSupported.getAsBoolean()
                ? completedFuture(true)
                : shards.listShardIds().thenApplyAsync(_ -> isSupported.getAsBoolean(), workers);
    }

    private static Map<Integer, List<QuestionId>> groupByShard(Stream<QuestionId> questions) {
        return questions.collect(Collectors.groupingBy(question -> RoomIds.parseShard(question.roomId())));
    }
}
