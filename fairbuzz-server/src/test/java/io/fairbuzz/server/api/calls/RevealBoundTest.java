package io.fairbuzz.server.api.calls;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.model.Withholding;
import io.fairbuzz.server.api.http.Cancellation;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RevealBoundTest {
    private static final HostReply PREPARED = new HostReply.OpeningsPrepared(1, 0, 600_000_000);
    /** Later than any timeout of the bound, and earlier than the reveal of {@link #PREPARED}. */
    private static final long PROPOSED_AT = 60_000_000;

    @Test
    void silentShardOfAnotherRequestMayHaveRevealed() {
        assertThat(computeWithholding(Set.of(1), new CompletableFuture<>())).isEqualTo(Withholding.NO_SECRET_TIME);
    }

    @Test
    void failedShardOfAnotherRequestMayHaveRevealed() {
        assertThat(computeWithholding(Set.of(1), CompletableFuture.failedFuture(new IllegalStateException())))
                .isEqualTo(Withholding.NO_SECRET_TIME);
    }

    @Test
    void repliedShardOfAnotherRequestKeepsTheSecret() {
        assertThat(computeWithholding(Set.of(1), completedFuture(PREPARED))).isNotEqualTo(Withholding.NO_SECRET_TIME);
    }

    @Test
    void silentShardOfAFirstAttemptKeepsTheSecret() {
        assertThat(computeWithholding(Set.of(), new CompletableFuture<>())).isNotEqualTo(Withholding.NO_SECRET_TIME);
    }

    /** Returns the setting of shard 0, which replies at once. */
    private static Withholding computeWithholding(Set<Integer> linkedShards, CompletableFuture<HostReply> shard1Reply) {
        var waiter = new WithheldRulingWaiter(() -> true, (_, _) -> new CompletableFuture<>());
        var bound = new RevealBound(2, linkedShards, Long.MAX_VALUE);
        return new Cancellation()
                .callAsCurrent(() -> {
                    bound.prepareShard(1, waiter, () -> shard1Reply);
                    return bound.prepareShard(0, waiter, () -> completedFuture(PREPARED));
                })
                .join()
                .toWithholding(1, PROPOSED_AT);
    }
}
