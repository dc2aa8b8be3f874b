package floor;

import static floor.Bytes.encodeText;

/** Decodes players' frames into calls of a {@link Game}. Confined to one event loop's thread. */
final class PlayerFrameParser {
    private static final byte[] TYPE_KEY = encodeText("\"type\""),
            QUESTION_KEY = encodeText("\"question\""),
            REACTION_KEY = encodeText("\"reaction_us\""),
            CHOICE_KEY = encodeText("\"choice\""),
            TOKEN_KEY = encodeText("\"token\""),
            ANSWER_TYPE = encodeText("\"answer\""),
            PASS_TYPE = encodeText("\"pass\"");

    private final Game game;
    private final JsonCursor json = new JsonCursor();

    PlayerFrameParser(Game game) {
        this.game = game;
    }

    void handlePlayerFrame(Connection connection, byte[] data, int start, int end) {
        if (connection.room == null) {
            handleJoin(connection, data, start, end);
            return;
        }
        connection.room.isAway[connection.seatIndex] = false;
        boolean isAnswer = false, isPass = false;
        long number = 0, reactionUs = 0;
        int choiceStart = 0, choiceEnd = 0;
        for (json.resetRange(data, start, end); json.takeValue(); ) {
            int keyStart = json.start, keyEnd = json.end;
            if (!json.takeValue()) break;
            if (JsonCursor.matchesRange(data, keyStart, keyEnd, TYPE_KEY)) {
                isAnswer = json.matchesValue(ANSWER_TYPE);
                isPass = json.matchesValue(PASS_TYPE);
                if (!isAnswer && !isPass) return;
            } else if (JsonCursor.matchesRange(data, keyStart, keyEnd, QUESTION_KEY)) {
                number = json.parseInteger(0);
            } else if (JsonCursor.matchesRange(data, keyStart, keyEnd, REACTION_KEY)) {
                reactionUs = json.parseInteger(0);
            } else if (JsonCursor.matchesRange(data, keyStart, keyEnd, CHOICE_KEY) && !json.isNull()) {
                choiceStart = json.start;
                choiceEnd = json.end;
            }
        }
        if (isAnswer) game.handleAnswer(connection, number, reactionUs, data, choiceStart, choiceEnd);
        else if (isPass)
            game.completeAnswer(connection.room.findQuestion(number), connection.seatIndex, Question.PASSED);
    }

    /** A token is "<room index>.<seat index>". */
    private void handleJoin(Connection connection, byte[] data, int start, int end) {
        int roomIndex = -1;
        long seatIndex = -1;
        if (json.findField(data, start, end, TOKEN_KEY)) {
            json.start++;
            roomIndex = (int) Math.min(Integer.MAX_VALUE, json.parseInteger(-1));
            while (json.start < json.end && data[json.start++] != '.') {}
            seatIndex = json.parseInteger(-1);
        }
        game.seatPlayer(connection, roomIndex, seatIndex);
    }
}
