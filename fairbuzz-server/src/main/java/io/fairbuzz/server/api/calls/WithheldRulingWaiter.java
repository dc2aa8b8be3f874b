package io.fairbuzz.server.api.calls;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.host.QuestionId;
import io.fairbuzz.core.model.RoomIds;
import io.fairbuzz.server.api.http.ApiException;
import io.fairbuzz.server.api.http.Cancellation;
import io.fairbuzz.server.api.http.ErrorCode;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Finds and awaits withheld rulings. A ruling is withheld from its commit, and a release is final, so data may be shown if
 * a check that started after its read finds it released.
 *
 * @param isSupported whether the cluster's protocol version lets a ruling be withheld
 * @param callShard sends a request to a shard
 */
public record WithheldRulingWaiter(
        BooleanSupplier isSupported, BiFunction<Integer, HostRequest, CompletableFuture<HostReply>> callShard) {
    /** Below the usual timeouts of proxies and HTTP clients. */
    private static final long MAX_WRITE_WAIT_MILLIS = 25_000;

    /** Waits up to {@code waitMillis} for the release of {@code id}, and returns whether its ruling is still withheld. */
    CompletableFuture<Boolean> isWithheld(QuestionId id, long waitMillis) {
        return readWithheld(RoomIds.parseShard(id.roomId()), new HostRequest.GetWithheldRulings(id, (int)
                        Math.max(0, waitMillis)))
                .thenApply(withheld -> !withheld.isEmpty());
    }

    CompletableFuture<List<QuestionId>> listWithheld(int shard) {
        return readWithheld(shard, new HostRequest.GetWithheldRulings(null, 0));
    }

    /** Repeats {@code command} after each release that it must wait for. Must be called on the thread of the request's handler. */
    CompletableFuture<HostReply> sendAfterReleases(Supplier<CompletableFuture<HostReply>> command) {
        return sendAfterReleases(command, Cancellation.getCurrent(), System.nanoTime());
    }

    private CompletableFuture<HostReply> sendAfterReleases(
            Supplier<CompletableFuture<HostReply>> command, Cancellation cancellation, long startNanos) {
        return cancellation
                .callAsCurrent(command)
                .thenCompose(reply -> reply instanceof HostReply.WithheldRulings(List<QuestionId> blocking)
                        ? cancellation
                                .registerFuture(awaitReleases(blocking, startNanos))
                                .thenCompose(_ -> cancellation.confirmConnected())
                                .thenCompose(_ -> sendAfterReleases(command, cancellation, startNanos))
                        : completedFuture(reply));
    }

    /** {@code questions} must share a shard. */
    private CompletableFuture<Void> awaitReleases(List<QuestionId> questions, long startNanos) {
        if (questions.isEmpty()) {
            return completedFuture(null);
        }
        QuestionId awaited = questions.getLast();
        long remainingMillis = MAX_WRITE_WAIT_MILLIS - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
        if (remainingMillis <= 0) {
            throw new ApiException(
                    ErrorCode.RULING_WITHHELD,
                    "the ruling of question=" + awaited.question() + " in room_id=" + awaited.roomId()
                            + " is withheld until its answer window has passed; the request is safe to retry");
        }
        return isWithheld(awaited, remainingMillis)
                .thenCompose(_ -> listWithheld(RoomIds.parseShard(awaited.roomId())))
                .thenCompose(withheld -> awaitReleases(
                        questions.stream()
                                .filter(Set.copyOf(withheld)::contains)
                                .toList(),
                        startNanos));
    }

    private CompletableFuture<List<QuestionId>> readWithheld(int shard, HostRequest.GetWithheldRulings request) {
        return isSupported.getAsBoolean()
                ? callShard.apply(shard, request).thenApply(reply -> ((HostReply.WithheldRulings) reply).questions())
                : completedFuture(List.of());
    }
}
