package io.fairbuzz.protocol.host;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One ranked answer.
 *
 * @param rank counts from 1
 * @param correct null if the question has no {@code correct_choices}
 */
public record RankingEntry(
        int rank,
        String playerId,
        long reactionUs,
        @Nullable String choice,
        @Nullable Boolean correct,
        List<String> flags) {}
