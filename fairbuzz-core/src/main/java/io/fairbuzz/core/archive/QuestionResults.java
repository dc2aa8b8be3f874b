package io.fairbuzz.core.archive;

import io.fairbuzz.core.model.PlayerResult;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The results of a closed question, in memory. They never change. */
public interface QuestionResults {
    /** Returns every participant, the ranked ones first and in rank order. */
    List<PlayerResult> getResults();

    /** Returns null unless the player is a participant. */
    @Nullable
    PlayerResult findResult(String playerId);

    /** Returns the index in {@link #getResults}, or -1 unless the player is a participant. May take linear time. */
    int findPosition(String playerId);
}
