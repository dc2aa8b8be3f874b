package io.fairbuzz.protocol.host;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The summary of one ruling in a feed. The fields after {@code digest} are null for a ruling of release 0.1.0.
 * {@code showId} is null unless this is a room's part of a show's question. */
public record FeedEntry(
        String roomId,
        int question,
        @Nullable String winner,
        String digest,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<String> winnerFlags,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean winnerVerified,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String closeReason,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String showId) {
    public FeedEntry(String roomId, int question, @Nullable String winner, String digest) {
        this(roomId, question, winner, digest, null, null, null, null);
    }
}
