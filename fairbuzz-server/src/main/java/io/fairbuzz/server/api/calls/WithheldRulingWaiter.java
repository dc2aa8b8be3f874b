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
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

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

    /** A poll awaits the oldest of several questions, but one with a shorter window can be released sooner. */
    private static final long MAX_POLL_MILLIS = 200;

    private static final long RELEASE_RESEND_MILLIS = 1000;

    /** Waits up to {@code waitMillis} for the release of {@code id}, and returns whether its ruling is still withheld. */
    CompletableFuture<Boolean> isWithheld(QuestionId id, long waitMillis) {
        return readWithheld(RoomIds.parseShard(id.roomId()), new HostRequest.GetWithheldRulings(id, (int)
                        Math.max(0, waitMillis)))
                .thenApply(withheld -> !withheld.isEmpty());
    }

    CompletableFuture<List<QuestionId>> listWithheld(int shard) {
        return readWithheld(shard, new HostRequest.GetWithheldRulings(null, 0));
    }

    /** Repeats a {@code command} for one room after each release that it must wait for. Must be called on the thread of the request's handler. */
    CompletableFuture<HostReply> sendAfterReleases(Supplier<CompletableFuture<HostReply>> command) {
        return sendAfterReleases(command, Cancellation.getCurrent(), System.nanoTime());
    }

    private CompletableFuture<HostReply> sendAfterReleases(
            Supplier<CompletableFuture<HostReply>> command, Cancellation cancellation, long startNanos) {
        return cancellation
                .callAsCurrent(command)
                .thenCompose(reply -> reply instanceof HostReply.WithheldRulings(List<QuestionId> blocking)
                        ? requireAnyRelease(blocking, cancellation, startNanos)
                                .thenCompose(_ -> sendAfterReleases(command, cancellation, startNanos))
                        : completedFuture(reply));
    }

    /** Sends the host's {@code release} until it has taken effect. A primary that defers it may fail, and its successor must get it again. */
    public CompletableFuture<Void> repeatRelease(
            Supplier<CompletableFuture<HostReply>> release, Cancellation cancellation, long startNanos) {
        return cancellation.callAsCurrent(release).thenCompose(reply -> {
            if (!(reply instanceof HostReply.WithheldRulings(List<QuestionId> withheld))) {
                return completedFuture(null);
            }
            if (TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos) >= MAX_WRITE_WAIT_MILLIS) {
                throw createTimeoutError(withheld.getFirst());
            }
            return cancellation
                    .registerFuture(isWithheld(withheld.getFirst(), RELEASE_RESEND_MILLIS))
                    .thenCompose(_ -> cancellation.confirmAuthorized())
                    .thenCompose(_ -> repeatRelease(release, cancellation, startNanos));
        });
    }

    /** Like {@link #awaitAnyRelease}, for {@code questions} of any shards. Fails instead of returning none. */
    public CompletableFuture<Void> requireAnyRelease(
            List<QuestionId> questions, Cancellation cancellation, long startNanos) {
        CompletableFuture<?>[] waits =
                questions.stream()
                        .collect(Collectors.groupingBy(id -> RoomIds.parseShard(id.roomId())))
                        .values()
                        .stream()
                        .map(group -> awaitAnyRelease(group, cancellation, startNanos)
                                .thenAccept(released -> {
                                    if (released.isEmpty()) {
                                        throw createTimeoutError(group.getFirst());
                                    }
                                }))
                        .toArray(CompletableFuture<?>[]::new);
        return CompletableFuture.anyOf(waits).thenRun(() -> {});
    }

    /**
     * Returns those of {@code questions} that are released, as soon as there is one, or none once a write that started at
     * {@code startNanos} has waited for too long. {@code questions} must share a shard, and must not be empty.
     */
    CompletableFuture<List<QuestionId>> awaitAnyRelease(
            List<QuestionId> questions, Cancellation cancellation, long startNanos) {
        return cancellation
                .registerFuture(pollReleases(questions, cancellation, startNanos))
                .thenCompose(released -> cancellation.confirmAuthorized().thenApply(_ -> released));
    }

    private CompletableFuture<List<QuestionId>> pollReleases(
            List<QuestionId> questions, Cancellation cancellation, long startNanos) {
        long remainingMillis = MAX_WRITE_WAIT_MILLIS - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
        if (remainingMillis <= 0) {
            return completedFuture(List.of());
        }
        if (questions.size() == 1) {
            return isWithheld(questions.getFirst(), remainingMillis)
                    .thenCompose(withheld ->
                            withheld ? pollReleases(questions, cancellation, startNanos) : completedFuture(questions));
        }
        return listWithheld(RoomIds.parseShard(questions.getFirst().roomId())).thenCompose(withheld -> {
            List<QuestionId> released = questions.stream()
                    .filter(Predicate.not(Set.copyOf(withheld)::contains))
                    .toList();
            if (!released.isEmpty()) {
                return completedFuture(released);
            }
            QuestionId oldest = withheld.stream()
                    .filter(Set.copyOf(questions)::contains)
                    .findFirst()
                    .orElseThrow();
            return cancellation
                    .registerFuture(isWithheld(oldest, Math.min(remainingMillis, MAX_POLL_MILLIS)))
                    .thenCompose(_ -> pollReleases(questions, cancellation, startNanos));
        });
    }

    /** Returns the questions whose openings wait for the release of {@code withheld}. */
    static Set<QuestionId> collectNextQuestions(List<QuestionId> withheld) {
        return withheld.stream()
                .map(id -> new QuestionId(id.roomId(), id.question() + 1))
                .collect(Collectors.toSet());
    }

    static ApiException createTimeoutError(QuestionId withheld) {
        return new ApiException(
                ErrorCode.RULING_WITHHELD,
                "the ruling of question=" + withheld.question() + " in room_id=" + withheld.roomId()
                        + " is withheld until its answer window has passed; the request is safe to retry");
    }

    /** Only a confirmed cluster map proves that no ruling can be withheld, and only that causes {@code upgrade_incomplete}. */
    private CompletableFuture<List<QuestionId>> readWithheld(int shard, HostRequest.GetWithheldRulings request) {
        return callShard
                .apply(shard, request)
                .thenApply(reply -> ((HostReply.WithheldRulings) reply).questions())
                .exceptionallyCompose(failure -> failure.getCause() instanceof ApiException rejection
                                && rejection.getCode() == ErrorCode.UPGRADE_INCOMPLETE
                        ? completedFuture(List.of())
                        : CompletableFuture.failedFuture(failure));
    }
}
