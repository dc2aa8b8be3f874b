package io.fairbuzz.simulation;

import io.fairbuzz.protocol.player.ServerMessage;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/** Checks each frame, as a gateway writes it, against the rule that a withheld question reveals nothing early. */
final class RevealMonitor {
    private final Simulator simulator;
    private final Predicate<QuestionRecorder> mayReveal;
    private final Map<Integer, Long> firstRevealTimesByQuestion = new HashMap<>();

    /** {@code mayReveal} tells whether players may learn the result of a room's question now. */
    RevealMonitor(Simulator simulator, Predicate<QuestionRecorder> mayReveal) {
        this.simulator = simulator;
        this.mayReveal = mayReveal;
    }

    void watchRoom(RoomRecorder room) {
        room.writeListener = (player, message) -> {
            int number = findRevealedQuestion(message);
            if (number > 0) {
                QuestionRecorder question = room.getQuestion(number);
                Check.NOTHING_LEAKS.require(
                        mayReveal.test(question), () -> question + " player=" + player.id + " was sent " + message);
                firstRevealTimesByQuestion.putIfAbsent(number, simulator.getTime());
            }
        };
    }

    /** Requires the complete record of {@code question}. */
    void checkVerifiedWinner(QuestionRecorder question, String winnerId) {
        long arrivedAt = question.answers.get(winnerId).record.writtenAt;
        long revealedAt = firstRevealTimesByQuestion.getOrDefault(question.number, Simulator.NEVER);
        Check.VERIFIED_WIN_PRECEDES_EVERY_REVEAL.require(
                arrivedAt <= revealedAt,
                () -> question + " winner=" + winnerId + " has arrivedAt=" + arrivedAt + " > revealedAt=" + revealedAt);
    }

    /** Returns 0 for a frame that reveals nothing. A prompt's {@code eligible} can depend on the previous result. */
    private static int findRevealedQuestion(ServerMessage message) {
        return switch (message) {
            case ServerMessage.Ruling ruling -> ruling.question();
            case ServerMessage.Cutoff cutoff -> cutoff.question();
            case ServerMessage.Prompt prompt -> prompt.question() - 1;
            default -> 0;
        };
    }
}
