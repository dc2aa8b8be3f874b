package floor;

import java.util.ArrayList;
import java.util.Arrays;

final class Room {
    final int index;
    final String id;
    final byte[] idBytes;
    final ArrayList<Question> questions = new ArrayList<>();
    Question latestQuestion;
    int seatCount;
    /** Raw JSON strings. These three arrays are indexed by seat. */
    byte[][] playerIds = new byte[16][];

    Connection[] connections = new Connection[16];
    boolean[] isAway = new boolean[16];

    Room(int index, String id) {
        this.index = index;
        this.id = id;
        this.idBytes = Bytes.encodeText(id);
    }

    int addSeat(byte[] playerId) {
        if (seatCount == playerIds.length) {
            playerIds = Arrays.copyOf(playerIds, 2 * seatCount);
            connections = Arrays.copyOf(connections, 2 * seatCount);
            isAway = Arrays.copyOf(isAway, 2 * seatCount);
        }
        playerIds[seatCount] = playerId;
        return seatCount++;
    }

    Question findQuestion(long number) {
        if (latestQuestion != null && latestQuestion.number == number) return latestQuestion;
        return number >= 1 && number <= questions.size() ? questions.get((int) number - 1) : null;
    }
}
