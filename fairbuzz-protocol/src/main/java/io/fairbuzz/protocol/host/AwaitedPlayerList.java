package io.fairbuzz.protocol.host;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The response of {@code GET .../questions/{question}/awaited}.
 *
 * @param remainingMs the time until the last wait ends if nothing changes; null if the primary cannot predict it
 * @param players up to 100 of the {@code awaitedCount} players, the longest remaining time first
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record AwaitedPlayerList(
        String roomId,
        int question,
        int awaitedCount,
        @Nullable Long remainingMs,
        List<AwaitedPlayer> players) {
    @JsonInclude(JsonInclude.Include.NON_NULL)
    public record AwaitedPlayer(String playerId, @Nullable Long remainingMs) {}
}
