package io.fairbuzz.protocol.host;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The response of {@code GET .../questions/{question}/outcome}: a ruling with its judgements applied. */
public record Outcome(
        String roomId,
        int question,
        String digest,
        String closeReason,
        int rankedCount,
        boolean voided,
        @Nullable String winner,
        List<String> winnerFlags,
        boolean winnerVerified,
        @Nullable RankingEntry winnerEntry,
        List<Judgement> judgements) {}
