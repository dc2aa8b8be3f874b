package io.fairbuzz.protocol.host;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One position of a feed partition. A ruling or judgement event carries the question's outcome after it.
 *
 * @param type {@code ruling}, {@code judgement}, {@code late_winner}, {@code room_closed}, {@code room_deleted} or {@code erased};
 *     for a show {@code show_ruling}, {@code show_judgement}, {@code show_late_winner}, {@code show_closed} or {@code show_deleted}. Ignore any other
 * @param roomId in an event whose type starts with {@code show_}, the show's ID
 * @param showId set on a show's events, and on those of a room's part in a show's question
 * @param judgementsMayBeMissing as in {@link Outcome}; set on the judgements and the closing that follow a restore
 * @param actor the ID of the API key that judged, closed or deleted; null if the service acted by itself
 * @param time when the event entered the feed, in RFC 3339 format; null, like {@code actor}, before release 0.6.0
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
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean judgementsMayBeMissing,
        @Nullable String showId,
        @Nullable String actor,
        @Nullable String time,
        @Nullable Long maxPossibleGainMs,
        @Nullable Long marginMs) {
    /** Creates an event that belongs to no show. */
    public FeedEvent(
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
            boolean judgementsMayBeMissing) {
        this(
                position,
                type,
                roomId,
                question,
                digest,
                closeReason,
                voided,
                winner,
                winnerFlags,
                winnerVerified,
                previousWinner,
                judgement,
                lateAnswer,
                judgementsMayBeMissing,
                null,
                null,
                null,
                null,
                null);
    }

    public FeedEvent withShow(String newType, String newShowId) {
        return new FeedEvent(
                position,
                newType,
                roomId,
                question,
                digest,
                closeReason,
                voided,
                winner,
                winnerFlags,
                winnerVerified,
                previousWinner,
                judgement,
                lateAnswer,
                judgementsMayBeMissing,
                newShowId,
                actor,
                time,
                maxPossibleGainMs,
                marginMs);
    }

    public FeedEvent withAttribution(@Nullable String newActor, @Nullable String newTime) {
        return new FeedEvent(
                position,
                type,
                roomId,
                question,
                digest,
                closeReason,
                voided,
                winner,
                winnerFlags,
                winnerVerified,
                previousWinner,
                judgement,
                lateAnswer,
                judgementsMayBeMissing,
                showId,
                newActor,
                newTime,
                maxPossibleGainMs,
                marginMs);
    }

    /** The arguments are as in {@link Outcome}. */
    public FeedEvent withMargin(@Nullable Long newGainMs, @Nullable Long newMarginMs) {
        return new FeedEvent(
                position,
                type,
                roomId,
                question,
                digest,
                closeReason,
                voided,
                winner,
                winnerFlags,
                winnerVerified,
                previousWinner,
                judgement,
                lateAnswer,
                judgementsMayBeMissing,
                showId,
                actor,
                time,
                newGainMs,
                newMarginMs);
    }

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
            long position, String roomId, int question, @Nullable String digest, LateAnswer answer) {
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
