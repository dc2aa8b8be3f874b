package io.fairbuzz.protocol.player;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A message from the server to a player. Reasons and statuses are strings because a later server may add some. */
public sealed interface ServerMessage {
    record Welcome(String roomId, String playerId, List<String> endpoints) implements ServerMessage {}

    /** Until the next ping, no gap between frames exceeds {@code nextMillis}. */
    record Ping(long id, int nextMillis) implements ServerMessage {}

    /**
     * An open question.
     *
     * @param promptJson the host's prompt, as JSON text
     * @param elapsedMicros added to the reaction time; 0 is omitted from the frame
     */
    record Prompt(
            int question, String stamp, String promptJson, int answerWindowMillis, long elapsedMicros, boolean eligible)
            implements ServerMessage {}

    record Cutoff(int question, long cutoffMicros) implements ServerMessage {}

    record Receipt(int question, long reactionMicros) implements ServerMessage {}

    record Refusal(int question, String reason, String detail) implements ServerMessage {}

    record Ruling(
            int question, String digest, @Nullable String winner, int rankedCount, List<TopEntry> top, Outcome you)
            implements ServerMessage {}

    /** The {@code error} message: the reply to a malformed frame. */
    record FrameError(String code, String detail) implements ServerMessage {}

    /** A message of a type that this version does not define. Clients ignore it. */
    record Unknown(String type) implements ServerMessage {}

    record TopEntry(int rank, String playerId, long reactionMicros) {}

    /** The {@code you} field of a ruling. */
    record Outcome(
            String status,
            @Nullable Integer rank,
            @Nullable Long reactionMicros,
            @Nullable String reason) {}
}
