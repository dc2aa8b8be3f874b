package io.fairbuzz.server.api.calls;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest.PrepareOpenings;
import io.fairbuzz.core.host.QuestionId;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.Withholding;
import io.fairbuzz.server.api.http.ApiException;
import io.fairbuzz.server.api.http.ErrorCode;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class RevealBoundTest {
    private static final HostReply PREPARED = new HostReply.OpeningsPrepared(1, 0, 600_000_000);
    private static final HostReply REVEALED = new HostReply.OpeningsPrepared(1, 0, 0);
    /** Later than any timeout of the bound, and earlier than the reveal of {@link #PREPARED}. */
    private static final long PROPOSED_AT = 60_000_000;

    private static final QuestionId LATE = new QuestionId("late", 2);
    private static final QuestionId PUNCTUAL = new QuestionId("punctual", 2);

    @Test
    void silentShardMayHaveRevealed() {
        assertThat(computeWithholding(_ -> new CompletableFuture<>())).isEqualTo(Withholding.NO_SECRET_TIME);
    }

    @Test
    void failedShardMayHaveRevealed() {
        assertThat(computeWithholding(_ -> failedFuture(new IllegalStateException())))
                .isEqualTo(Withholding.NO_SECRET_TIME);
        assertThat(computeWithholding(_ -> failedFuture(new ApiException(ErrorCode.UNAVAILABLE, ""))))
                .isEqualTo(Withholding.NO_SECRET_TIME);
    }

    @Test
    void repliedShardKeepsTheSecret() {
        assertThat(computeWithholding(_ -> completedFuture(PREPARED))).isNotEqualTo(Withholding.NO_SECRET_TIME);
    }

    @Test
    void shardThatDoesNotExistKeepsTheSecret() {
        assertThat(computeWithholding(_ -> failedFuture(new ApiException(ErrorCode.ROOM_NOT_FOUND, ""))))
                .isNotEqualTo(Withholding.NO_SECRET_TIME);
    }

    @Test
    void roomThatAwaitsAReleaseNeitherEndsNorProvesTheSecret() {
        Function<HostReply, Withholding> computeWithOtherRoom = reply -> computeWithholding(request -> completedFuture(
                request.questions().equals(List.of(PUNCTUAL))
                        ? reply
                        : new HostReply.WithheldRulings(List.of(new QuestionId(LATE.roomId(), 1)))));

        assertThat(computeWithOtherRoom.apply(PREPARED)).isNotEqualTo(Withholding.NO_SECRET_TIME);
        assertThat(computeWithOtherRoom.apply(REVEALED)).isEqualTo(Withholding.NO_SECRET_TIME);
    }

    @Test
    void waitRenewsTheBoundUntilARoomHasOpened() {
        for (boolean hasOpenedRoom : List.of(false, true)) {
            var reply = new AtomicReference<>(REVEALED);
            RevealBound bound = createBound(_ -> completedFuture(reply.get()));
            bound.getRevealTime(0).join();
            if (hasOpenedRoom) {
                bound.recordOpening();
            }
            reply.set(PREPARED);

            Withholding renewed = bound.renewRevealTime(0).join().toWithholding(1, PROPOSED_AT);

            assertThat(renewed.equals(Withholding.NO_SECRET_TIME)).isEqualTo(hasOpenedRoom);
        }
    }

    /** Returns the setting of shard 0. */
    private static Withholding computeWithholding(Function<PrepareOpenings, CompletableFuture<HostReply>> shard1) {
        return createBound(shard1).getRevealTime(0).join().toWithholding(1, PROPOSED_AT);
    }

    /** Shard 0 replies at once. */
    private static RevealBound createBound(Function<PrepareOpenings, CompletableFuture<HostReply>> shard1) {
        var request = new PrepareOpenings(
                List.of(LATE, PUNCTUAL), new QuestionSettings("1", 600_000_000, 0, null, null, List.of(), "00"));
        return new RevealBound(
                Map.of(0, request, 1, request),
                (shard, sent) -> shard == 0 ? completedFuture(PREPARED) : shard1.apply(sent),
                Long.MAX_VALUE);
    }
}
