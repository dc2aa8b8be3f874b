package io.fairbuzz.server.api.calls;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.host.QuestionId;
import io.fairbuzz.core.host.RevealTime;
import io.fairbuzz.protocol.host.BulkOpenResult;
import io.fairbuzz.protocol.host.Problem;
import io.fairbuzz.server.api.http.ApiException;
import io.fairbuzz.server.api.http.ApiRequest;
import io.fairbuzz.server.api.http.Cancellation;
import io.fairbuzz.server.api.json.RequestDecoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Opens one shard's rooms of a bulk opening. A room whose previous ruling is withheld waits for its own release, and no other room waits for it. */
public final class ShardOpener {
    private final ShardCalls shards;
    private final ApiRequest request;
    private final int shard;
    private final RequestDecoder.BulkOpening opening;
    private final @Nullable RevealBound bound;
    private final Map<QuestionId, BulkOpenResult> results;
    private final Cancellation cancellation = Cancellation.getCurrent();
    private final long startNanos;

    /** The withheld rulings that rooms wait for. Only one step runs at a time. */
    private final List<QuestionId> awaitedRulings = new ArrayList<>();

    /**
     * Must be called with the request's {@link Cancellation} as the current one.
     *
     * @param bound null if the cluster's protocol version has no survey for this opening
     * @param results receives the result of each room; must be thread-safe
     * @param startNanos when the request's wait for releases started
     */
    public ShardOpener(
            ShardCalls shards,
            ApiRequest request,
            int shard,
            RequestDecoder.BulkOpening opening,
            @Nullable RevealBound bound,
            Map<QuestionId, BulkOpenResult> results,
            long startNanos) {
        this.shards = shards;
        this.request = request;
        this.shard = shard;
        this.opening = opening;
        this.bound = bound;
        this.results = results;
        this.startNanos = startNanos;
    }

    /** Completes once each of {@code questions} has its result. */
    public CompletableFuture<Void> openRooms(List<QuestionId> questions) {
        return openThenWait(questions, bound == null ? completedFuture(null) : bound.getRevealTime(shard));
    }

    private CompletableFuture<Void> openThenWait(
            List<QuestionId> questions, CompletableFuture<? extends @Nullable RevealTime> pendingReveal) {
        return pendingReveal
                .thenCompose(reveal -> sendOpenings(questions, reveal))
                .exceptionallyCompose(failure -> {
                    recordFailure(questions, failure);
                    return completedFuture(null);
                })
                .thenCompose(_ -> awaitedRulings.isEmpty() ? completedFuture(null) : openAfterRelease());
    }

    /** A shard refuses all openings of a request if one must wait, so the others are sent again. */
    private CompletableFuture<Void> sendOpenings(List<QuestionId> questions, @Nullable RevealTime reveal) {
        var openings = new HostRequest.OpenQuestions(questions, opening.settings(), opening.allowlists(), reveal);
        return cancellation
                .callAsCurrent(() -> shards.callRooms(request, shard, openings))
                .thenCompose(reply -> {
                    if (reply instanceof HostReply.WithheldRulings(List<QuestionId> withheld)) {
                        awaitedRulings.addAll(withheld);
                        Set<QuestionId> blocked = WithheldRulingWaiter.collectNextQuestions(withheld);
                        List<QuestionId> others = questions.stream()
                                .filter(id -> !blocked.contains(id))
                                .toList();
                        return others.isEmpty() ? completedFuture(null) : sendOpenings(others, reveal);
                    }
                    if (reply instanceof HostReply.OpeningsPrepared successor) {
                        return requireNonNull(bound)
                                .convertForSuccessor(successor)
                                .thenCompose(converted -> sendOpenings(questions, converted));
                    }
                    List<HostReply> replies = ((HostReply.Replies) reply).replies();
                    for (int index = 0; index < questions.size(); index++) {
                        recordReply(questions.get(index), replies.get(index));
                    }
                    return completedFuture(null);
                });
    }

    private CompletableFuture<Void> openAfterRelease() {
        List<QuestionId> awaited = List.copyOf(awaitedRulings);
        return shards.getWaiter()
                .awaitAnyRelease(awaited, cancellation, startNanos)
                .handle((released, failure) -> {
                    if (failure != null || released.isEmpty()) {
                        awaited.forEach(id -> recordFailure(
                                WithheldRulingWaiter.collectNextQuestions(List.of(id)),
                                failure == null ? WithheldRulingWaiter.createTimeoutError(id) : failure));
                        return CompletableFuture.<Void>completedFuture(null);
                    }
                    awaitedRulings.removeAll(Set.copyOf(released));
                    return openThenWait(
                            List.copyOf(WithheldRulingWaiter.collectNextQuestions(released)),
                            bound == null ? completedFuture(null) : bound.renewRevealTime(shard));
                })
                .thenCompose(next -> next);
    }

    private void recordReply(QuestionId id, HostReply reply) {
        if (reply instanceof HostReply.Failure failure) {
            recordFailure(List.of(id), ShardCalls.createRoomError(failure.reason(), id.roomId()));
            return;
        }
        if (bound != null) {
            bound.recordOpening();
        }
        HttpResponseStatus status =
                ((HostReply.Created) reply).retry() ? HttpResponseStatus.OK : HttpResponseStatus.CREATED;
        results.put(id, new BulkOpenResult(id.roomId(), id.question(), status.code(), null, null));
    }

    /** Rethrows a {@code failure} that is no {@link ApiException}. */
    private void recordFailure(Collection<QuestionId> questions, Throwable failure) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        if (!(cause instanceof ApiException rejection)) {
            throw new CompletionException(cause);
        }
        Problem problem = rejection.toProblem();
        questions.forEach(id -> results.put(
                id,
                new BulkOpenResult(id.roomId(), id.question(), problem.status(), problem.code(), problem.detail())));
    }
}
