package io.fairbuzz.server.api.calls;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.fairbuzz.core.codec.NodeProtocol;
import io.fairbuzz.core.host.QuestionId;
import io.fairbuzz.server.api.http.ApiException;
import io.fairbuzz.server.api.http.Cancellation;
import io.fairbuzz.server.api.http.ErrorCode;
import io.fairbuzz.server.api.json.RequestDecoder;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Delays one request of a split opening until the other requests can learn of it. They survey only the linked rooms, so one of
 * those must open with this request or before it.
 *
 * @param createBound starts a survey
 * @param startNanos when the request's wait for releases started
 */
public record LinkWaiter(
        ShardCalls shards,
        RequestDecoder.BulkOpening opening,
        Supplier<RevealBound> createBound,
        Executor workers,
        Cancellation cancellation,
        long startNanos) {
    private static final long FIRST_POLL_MILLIS = 20;

    /** The doubling intervals add up to 2.5 s, which is shorter than a host client's attempt. */
    private static final long LAST_POLL_MILLIS = 1280;

    /** Returns the bound with which the request's rooms may open. */
    public CompletableFuture<RevealBound> awaitLink() {
        return surveyLinks(FIRST_POLL_MILLIS);
    }

    private CompletableFuture<RevealBound> surveyLinks(long pollMillis) {
        // Before protocol version 6, a survey does not tell which rooms can open.
        boolean reportsLinks = shards.getProtocolVersion() >= NodeProtocol.VERSION_6;
        RevealBound bound = createBound.get();
        return bound.describeLinks(opening.otherQuestions()).thenCompose(links -> {
            if (links.ready().isEmpty() && !links.awaitedRulings().isEmpty()) {
                return shards.getWaiter()
                        .requireAnyRelease(links.awaitedRulings(), cancellation, startNanos)
                        .thenComposeAsync(_ -> awaitLink(), workers);
            }
            if (!reportsLinks || opening.otherQuestions().isEmpty() || links.mayFollowOpening()) {
                return completedFuture(bound);
            }
            if (links.ready().isEmpty()) {
                bound.assumeReveal();
            } else if (opensAny(Set.copyOf(opening.otherQuestions())) && !opensAny(links.ready())) {
                return awaitOtherRequest(pollMillis);
            }
            return completedFuture(bound);
        });
    }

    private boolean opensAny(Set<QuestionId> questions) {
        return opening.questions().stream().anyMatch(questions::contains);
    }

    private CompletableFuture<RevealBound> awaitOtherRequest(long pollMillis) {
        if (pollMillis > LAST_POLL_MILLIS) {
            throw new ApiException(
                    ErrorCode.UNAVAILABLE,
                    "no room that is in both rooms and other_rooms can open, and no other request has opened one of other_rooms; the request is safe to retry");
        }
        return CompletableFuture.runAsync(
                        () -> {}, CompletableFuture.delayedExecutor(pollMillis, TimeUnit.MILLISECONDS, workers))
                .thenCompose(_ -> cancellation.confirmAuthorized())
                .thenComposeAsync(_ -> surveyLinks(2 * pollMillis), workers);
    }
}
