package floor;

import static floor.Question.ANSWERED;

import java.security.MessageDigest;
import java.util.Arrays;

/** Orders a question's answers and checks their choices. Confined to one event loop's thread. */
final class Ranker {
    private static final int SEAT_BITS = 22;

    private final Bytes hashInput = new Bytes(256);
    private final JsonCursor json = new JsonCursor();
    private final MessageDigest sha256 = EventLoop.createDigest("SHA-256");
    private long[] sortKeys = new long[4096];

    void rankAnswers(Question question) {
        if (sortKeys.length < question.seatCount) sortKeys = new long[question.seatCount];
        int count = 0;
        for (int index = 0; index < question.seatCount; index++)
            if (question.states[index] == ANSWERED && question.refusals[index] == 0)
                sortKeys[count++] = question.reactionsUs[index] << SEAT_BITS | index;
        Arrays.sort(sortKeys, 0, count);
        int[] ranking = question.ranking;
        for (int index = 0; index < count; index++) {
            int seatIndex = (int) sortKeys[index] & ((1 << SEAT_BITS) - 1), position = index;
            // Insertion sort within a run of equal reaction times.
            for (;
                    position > 0
                            && question.reactionsUs[ranking[position - 1]] == question.reactionsUs[seatIndex]
                            && Arrays.compareUnsigned(
                                            computeTieHash(question, ranking[position - 1]),
                                            computeTieHash(question, seatIndex))
                                    > 0;
                    position--) ranking[position] = ranking[position - 1];
            ranking[position] = seatIndex;
        }
        for (int index = 0; index < count; index++) question.ranks[ranking[index]] = index + 1;
        question.rankedCount = count;
    }

    boolean canWin(Question question, int seatIndex) {
        if (question.correctChoices == null) return true;
        if (question.choiceIds[seatIndex] == 0) return false;
        byte[] choice = question.choices.get(question.choiceIds[seatIndex] - 1);
        for (json.resetRange(question.correctChoices, 0, question.correctChoices.length); json.takeValue(); )
            if (json.matchesValue(choice)) return true;
        return false;
    }

    private byte[] computeTieHash(Question question, int seatIndex) {
        byte[] playerId = question.room.playerIds[seatIndex];
        hashInput
                .clearContent()
                .appendBytes(question.room.idBytes)
                .appendByte(':')
                .appendDecimal(question.number)
                .appendByte(':')
                .appendRange(playerId, 1, playerId.length - 2);
        sha256.update(hashInput.data, 0, hashInput.length);
        return sha256.digest();
    }
}
