package io.fairbuzz.protocol.host;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A void or a disqualification, with the outcome after it.
 *
 * @param sequence counts from 1 in each question
 * @param kind {@code void} or {@code disqualification}
 * @param digest the ruling's; null while the question is open, which has no outcome yet
 */
public record Judgement(
        String roomId,
        int question,
        int sequence,
        String kind,
        @Nullable String playerId,
        String reason,
        @Nullable String digest,
        boolean voided,
        @Nullable String winner,
        List<String> winnerFlags,
        boolean winnerVerified) {}
