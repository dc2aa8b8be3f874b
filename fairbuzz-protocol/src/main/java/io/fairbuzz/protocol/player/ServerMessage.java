package io.fairbuzz.protocol.player;

import io.fairbuzz.protocol.show.ChoiceCount;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A message from the server to a player. Reasons and statuses are strings because a later server may add some. */
public sealed interface ServerMessage {
    /**
     * The join is accepted.
     *
     * @param endpoint the serving node's own URL
     * @param node the serving node's opaque identity; null from a server before release 0.5.0
     * @param standbyEndpoints where to keep a standby connection, best first; empty if none is offered
     */
    record Welcome(
            String roomId,
            String playerId,
            List<String> endpoints,
            @Nullable String endpoint,
            boolean spectator,
            @Nullable String node,
            List<String> standbyEndpoints)
            implements ServerMessage {
        public Welcome(
                String roomId, String playerId, List<String> endpoints, @Nullable String endpoint, boolean spectator) {
            this(roomId, playerId, endpoints, endpoint, spectator, null, List.of());
        }

        public Welcome(String roomId, String playerId, List<String> endpoints) {
            this(roomId, playerId, endpoints, null, false);
        }
    }

    /** The node will stop. The client joins one of {@code endpoints}, and keeps this connection until it is welcomed. */
    record Move(List<String> endpoints) implements ServerMessage {}

    /**
     * Until the next ping, no gap between frames exceeds {@code nextMillis}.
     *
     * @param standbyPermit null unless the node paces standbys. Then each dial of a standby needs a ping with true
     * @param standbyEndpoints if not empty, they replace those of the welcome
     */
    record Ping(long id, int nextMillis, @Nullable Boolean standbyPermit, List<String> standbyEndpoints)
            implements ServerMessage {
        public Ping(long id, int nextMillis, @Nullable Boolean standbyPermit) {
            this(id, nextMillis, standbyPermit, List.of());
        }

        public Ping(long id, int nextMillis) {
            this(id, nextMillis, null);
        }
    }

    /**
     * Extends the timeouts of this connection, on a node with many players.
     *
     * @param replyMillis for the reply to an answer
     * @param promotionMillis from a promotion until the first dial, if the session has no other connection
     */
    record Timeouts(int replyMillis, int promotionMillis) implements ServerMessage {}

    /**
     * An open question.
     *
     * @param promptJson the host's prompt, as JSON text
     * @param elapsedMicros added to the reaction time; 0 is omitted from the frame
     * @param passed whether an earlier session of the player has passed, which is final
     */
    record Prompt(
            int question,
            String stamp,
            String promptJson,
            int answerWindowMillis,
            long elapsedMicros,
            boolean eligible,
            boolean passed)
            implements ServerMessage {
        public Prompt(
                int question,
                String stamp,
                String promptJson,
                int answerWindowMillis,
                long elapsedMicros,
                boolean eligible) {
            this(question, stamp, promptJson, answerWindowMillis, elapsedMicros, eligible, false);
        }
    }

    record Cutoff(int question, long cutoffMicros) implements ServerMessage {}

    /** The room still awaits {@code playerCount - respondedCount} players, for at most {@code remainingMillis}. */
    record Progress(int question, int respondedCount, int playerCount, int remainingMillis) implements ServerMessage {}

    record Receipt(int question, long reactionMicros) implements ServerMessage {}

    record Refusal(int question, String reason, String detail) implements ServerMessage {}

    /**
     * A question's result. The components after {@code you} are null from a server of release 0.1.0.
     *
     * @param winnerEntry present whenever there is a winner, even one outside {@code top}
     * @param awaitsGrading whether the host grades the answers. No answer is then marked as correct or incorrect
     * @param show null unless the question is a show's. Every other component but {@code question} then describes the whole show
     */
    record Ruling(
            int question,
            String digest,
            @Nullable String winner,
            int rankedCount,
            List<TopEntry> top,
            Outcome you,
            @Nullable TopEntry winnerEntry,
            @Nullable Long cutoffMicros,
            @Nullable String closeReason,
            @Nullable ShowSummary show,
            @Nullable Reveal reveal,
            boolean awaitsGrading)
            implements ServerMessage {
        public Ruling(
                int question,
                String digest,
                @Nullable String winner,
                int rankedCount,
                List<TopEntry> top,
                Outcome you,
                @Nullable TopEntry winnerEntry,
                @Nullable Long cutoffMicros,
                @Nullable String closeReason,
                @Nullable ShowSummary show,
                @Nullable Reveal reveal) {
            this(
                    question,
                    digest,
                    winner,
                    rankedCount,
                    top,
                    you,
                    winnerEntry,
                    cutoffMicros,
                    closeReason,
                    show,
                    reveal,
                    false);
        }

        public Ruling(
                int question,
                String digest,
                @Nullable String winner,
                int rankedCount,
                List<TopEntry> top,
                Outcome you,
                @Nullable TopEntry winnerEntry,
                @Nullable Long cutoffMicros,
                @Nullable String closeReason) {
            this(
                    question,
                    digest,
                    winner,
                    rankedCount,
                    top,
                    you,
                    winnerEntry,
                    cutoffMicros,
                    closeReason,
                    null,
                    null,
                    false);
        }

        public Ruling(
                int question,
                String digest,
                @Nullable String winner,
                int rankedCount,
                List<TopEntry> top,
                Outcome you) {
            this(question, digest, winner, rankedCount, top, you, null, null, null);
        }

        /** Returns the same ruling as another player receives it. */
        public Ruling withOutcome(Outcome outcome) {
            return new Ruling(
                    question,
                    digest,
                    winner,
                    rankedCount,
                    top,
                    outcome,
                    winnerEntry,
                    cutoffMicros,
                    closeReason,
                    show,
                    reveal,
                    awaitsGrading);
        }
    }

    /**
     * The {@code reveal} field of a ruling.
     *
     * @param correctChoices empty if the question has none
     * @param choiceCounts the most frequent choices, whose texts players chose
     * @param otherCount the ranked answers that {@code choiceCounts} omits
     */
    record Reveal(List<String> correctChoices, List<ChoiceCount> choiceCounts, int otherCount) {}

    /**
     * The {@code show} field of a ruling.
     *
     * @param question the show's number of the question; the ruling has the room's
     * @param correctCount null if the question has no correct choices
     * @param choiceCounts the most frequent choices of the whole show
     * @param roomRankedCount null in a huge game
     */
    record ShowSummary(
            String showId,
            int question,
            @Nullable Integer correctCount,
            List<ChoiceCount> choiceCounts,
            @Nullable Integer roomRankedCount) {}

    /**
     * What a reloaded client has lost of the question whose ruling or prompt follows.
     *
     * @param late whether the player's answer arrived after the ruling
     */
    record Recap(
            int question,
            String promptJson,
            int answerWindowMillis,
            @Nullable String choice,
            boolean late) implements ServerMessage {}

    /**
     * The {@code outcome} message: a question's result after {@code judgementCount} judgements.
     *
     * @param disqualified only those disqualified players whom the recipient's ruling shows, the recipient included
     * @param correctPlayers likewise those whose answer is now correct; null if the ruling's grading holds
     */
    record JudgedOutcome(
            int question,
            int judgementCount,
            boolean voided,
            @Nullable String winner,
            @Nullable TopEntry winnerEntry,
            List<String> disqualified,
            @Nullable List<String> correctPlayers,
            @Nullable List<String> correctChoices)
            implements ServerMessage {
        public JudgedOutcome(
                int question,
                int judgementCount,
                boolean voided,
                @Nullable String winner,
                @Nullable TopEntry winnerEntry,
                List<String> disqualified) {
            this(question, judgementCount, voided, winner, winnerEntry, disqualified, null, null);
        }
    }

    /**
     * The totals after {@code question} and {@code judgementCount} judgements.
     *
     * @param showId null for a room's own standings. Otherwise {@code question} is the show's number
     * @param you null for a spectator
     */
    record Standings(
            @Nullable String showId,
            int question,
            int judgementCount,
            int playerCount,
            List<StandingsEntry> top,
            @Nullable Score you)
            implements ServerMessage {
        /** Requires that both belong to one room or show. */
        public boolean isNewerThan(Standings other) {
            return question > other.question || (question == other.question && judgementCount > other.judgementCount);
        }
    }

    record StandingsEntry(int rank, String playerId, long points) {}

    record Score(int rank, long points) {}

    /** The {@code media} message: the sealed files to preload, in order. It replaces any list of a lower {@code revision}. */
    record MediaList(int revision, List<String> urls) implements ServerMessage {}

    /** The {@code message} message: the host's JSON value, which replaces any of a lower {@code revision}. {@code "null"} clears it. */
    record Message(int revision, String messageJson) implements ServerMessage {}

    /** The {@code error} message: the reply to a malformed frame. */
    record FrameError(String code, String detail) implements ServerMessage {}

    /** A message of a type that this version does not define. Clients ignore it. */
    record Unknown(String type) implements ServerMessage {}

    /**
     * A ranked answer.
     *
     * @param correct null if the question has no correct choices
     * @param choice given only in a winner's entry
     */
    record TopEntry(
            int rank,
            String playerId,
            long reactionMicros,
            @Nullable Boolean correct,
            @Nullable String choice) {
        public TopEntry(int rank, String playerId, long reactionMicros) {
            this(rank, playerId, reactionMicros, null, null);
        }
    }

    /** The {@code you} field of a ruling. In a show, {@code rank} is the show's, and {@code roomRank} is null unless the room is visible. */
    record Outcome(
            String status,
            @Nullable Integer rank,
            @Nullable Long reactionMicros,
            @Nullable String reason,
            @Nullable String choice,
            @Nullable Boolean correct,
            boolean eligible,
            boolean passed,
            @Nullable Integer roomRank) {
        public Outcome(
                String status,
                @Nullable Integer rank,
                @Nullable Long reactionMicros,
                @Nullable String reason,
                @Nullable String choice,
                @Nullable Boolean correct,
                boolean eligible,
                boolean passed) {
            this(status, rank, reactionMicros, reason, choice, correct, eligible, passed, null);
        }

        public Outcome(String status, @Nullable Integer rank, @Nullable Long reactionMicros, @Nullable String reason) {
            this(status, rank, reactionMicros, reason, null, null, true, false);
        }
    }
}
