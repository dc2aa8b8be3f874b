package io.fairbuzz.protocol.host;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One position of a feed partition. A ruling or judgement event carries the question's outcome after it.
 *
 * @param type {@code ruling}, {@code judgement}, {@code late_winner}, {@code room_closed}, {@code room_deleted} or {@code erased}; ignore any other
 * @param judgementsMayBeMissing as in {@link Outcome}; set on the judgements and the closing that follow a restore
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record FeedEvent(
        long position,
        String type,
        String roomId,
        @Nullable Integer question,
        @Nullable String digest,
        @Nullable String closeReason,
        @Nullable Boolean voided,
        @Nullable String winner,
        @Nullable List<String> winnerFlags,
        @Nullable Boolean winnerVerified,
        @Nullable String previousWinner,
        @Nullable Judgement judgement,
        @Nullable LateAnswer lateAnswer,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean judgementsMayBeMissing) {
    public static FeedEvent withoutOutcome(
            long position, String type, String roomId, @Nullable Integer question, boolean judgementsMayBeMissing) {
        return new FeedEvent(
                position,
                type,
                roomId,
                question,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                judgementsMayBeMissing);
    }

    public static FeedEvent createLateWinner(
            long position, String roomId, int question, String digest, LateAnswer answer) {
        return new FeedEvent(
                position,
                "late_winner",
                roomId,
                question,
                digest,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                answer,
                false);
    }
}
