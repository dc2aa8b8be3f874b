package io.fairbuzz.protocol.host;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The response of {@code GET .../standings}. {@code question} and {@code judgementCount} identify the version, and never fall.
 *
 * @param question the last published question with points, or 0
 * @param judgementCount the judgements of the published questions with points
 * @param next the {@code after} parameter of the next page; null on the last one
 */
public record StandingsPage(
        int question,
        int judgementCount,
        int playerCount,
        List<Entry> standings,
        @Nullable String next) {
    /** {@code rank} is 1 plus the number of players with more points. */
    public record Entry(int rank, String playerId, long points, int winCount, int correctCount) {}
}
