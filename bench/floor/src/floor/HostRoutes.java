package floor;

import static floor.Bytes.encodeText;

/** The host routes that the load generator needs. A room ID is "n<port>-<room index>". */
final class HostRoutes {
    static final byte[] OK = encodeText("200 OK"),
            CREATED = encodeText("201 Created"),
            ACCEPTED = encodeText("202 Accepted");
    static final Bytes EMPTY_OBJECT = new Bytes(2).appendText("{}");
    private static final String ROOM_PREFIX = "/v1/rooms/n", QUESTION_PREFIX = "/questions/";
    private static final byte[] PLAYER_IDS = encodeText("\"player_ids\""),
            PROMPT = encodeText("\"prompt\""),
            CLOSE_AFTER = encodeText("\"close_after\""),
            EXCLUDED_PLAYERS = encodeText("\"excluded_players\""),
            ANSWER_WINDOW = encodeText("\"answer_window_ms\""),
            MIN_REACTION = encodeText("\"min_reaction_ms\""),
            CORRECT_CHOICES = encodeText("\"correct_choices\"");

    private final Bytes response = new Bytes(4096);
    private final JsonCursor json = new JsonCursor();
    private final EventLoop loop;
    private final Game game;
    private final String address;
    private final int port;
    private int numberEnd;

    HostRoutes(EventLoop loop, Game game, String address, int port) {
        this.loop = loop;
        this.game = game;
        this.address = address;
        this.port = port;
    }

    /** Sets {@code numberEnd}. Returns -1 if there is no digit at {@code start}. */
    private int parseNumber(String text, int start) {
        long value = 0;
        for (numberEnd = start;
                numberEnd < text.length() && text.charAt(numberEnd) >= '0' && text.charAt(numberEnd) <= '9';
                numberEnd++) value = Math.min(Integer.MAX_VALUE, 10 * value + text.charAt(numberEnd) - '0');
        return numberEnd > start ? (int) value : -1;
    }

    private int parseQueryParameter(String path, String prefix, int defaultValue) {
        int index = path.indexOf(prefix);
        return index < 0 ? defaultValue : Math.max(0, parseNumber(path, index + prefix.length()));
    }

    private void sendProblem(Connection connection, String status, String code, String detail) {
        response.appendText(
                "{\"status\":" + status.substring(0, 3) + ",\"code\":\"" + code + "\",\"detail\":\"" + detail + "\"}");
        loop.sendResponse(connection, encodeText(status), response);
    }

    void handleRequest(Connection connection, String requestLine, byte[] body, int start, int end) {
        int targetStart = requestLine.indexOf(' ') + 1, targetEnd = requestLine.indexOf(' ', targetStart);
        String target = requestLine.substring(targetStart, targetEnd < 0 ? requestLine.length() : targetEnd);
        int ownerPort = target.startsWith(ROOM_PREFIX) ? parseNumber(target, ROOM_PREFIX.length()) : -1;
        int roomIndex = ownerPort >= 0 && target.startsWith("-", numberEnd) ? parseNumber(target, numberEnd + 1) : -1;
        response.clearContent();
        if (roomIndex >= 0 && ownerPort == port && game.findRoom(roomIndex) != null) {
            handleRoomRequest(
                    connection,
                    game.findRoom(roomIndex),
                    requestLine.startsWith("PUT "),
                    target.substring(numberEnd),
                    body,
                    start,
                    end);
        } else if (roomIndex >= 0 && ownerPort != port) {
            String status = "307 Temporary Redirect\r\nLocation: http://" + address + ":" + ownerPort + target;
            loop.sendResponse(connection, encodeText(status), response);
        } else if (target.equals("/healthz") || target.equals("/readyz")) {
            loop.sendResponse(connection, OK, EMPTY_OBJECT);
        } else if (requestLine.startsWith("POST ") && target.equals("/v1/rooms")) {
            loop.sendResponse(
                    connection, CREATED, response.appendText("{\"room_id\":\"" + game.createRoom().id + "\"}"));
        } else {
            sendProblem(connection, "404 Not Found", "not_found", "unknown room or route");
        }
    }

    private void handleRoomRequest(
            Connection connection, Room room, boolean isPut, String path, byte[] body, int start, int end) {
        int number = path.startsWith(QUESTION_PREFIX) ? parseNumber(path, QUESTION_PREFIX.length()) : 0;
        Question question = room.findQuestion(number);
        if (path.isEmpty()) {
            sendRoomState(connection, room);
        } else if (path.equals("/tokens")) {
            issueTokens(connection, room, body, start, end);
        } else if (isPut) {
            putQuestion(connection, room, number, body, start, end);
        } else if (question == null || !path.contains("/ruling")) {
            sendProblem(connection, "404 Not Found", "not_found", "unknown question or route");
        } else if (question.phase != Question.RULED && parseQueryParameter(path, "wait_ms=", 0) == 0) {
            loop.sendResponse(connection, ACCEPTED, EMPTY_OBJECT);
        } else {
            game.requestRuling(
                    question,
                    new Question.WaitingRequest(
                            connection,
                            parseQueryParameter(path, "offset=", 0),
                            parseQueryParameter(path, "limit=", 10000)));
        }
    }

    private void sendRoomState(Connection connection, Room room) {
        int playerCount = 0;
        for (int index = 0; index < room.seatCount; index++) if (room.connections[index] != null) playerCount++;
        response.appendText("{\"room_id\":\"" + room.id + "\",\"primary\":\"n" + port + "\",\"replicas\":[\"n" + port
                + "\"],\"player_count\":" + playerCount + ",\"last_question\":" + room.questions.size() + "}");
        loop.sendResponse(connection, OK, response);
    }

    private void issueTokens(Connection connection, Room room, byte[] body, int start, int end) {
        response.appendText("{\"tokens\":[");
        if (json.findField(body, start, end, PLAYER_IDS)) {
            json.resetRange(body, json.start, json.end);
            for (String separator = ""; json.takeValue() && json.end - json.start >= 2; separator = ",") {
                byte[] playerId = json.copyValue();
                response.appendText(separator + "{\"player_id\":")
                        .appendBytes(playerId)
                        .appendText(",\"token\":\"" + room.index + "." + room.addSeat(playerId) + "\",\"endpoints\":[\""
                                + game.endpointUrl + "\"]}");
            }
        }
        loop.sendResponse(connection, OK, response.appendText("]}"));
    }

    private void putQuestion(Connection connection, Room room, int number, byte[] body, int start, int end) {
        Question existing = room.findQuestion(number);
        if (json.findField(body, start, end, CLOSE_AFTER)
                || json.findField(body, start, end, EXCLUDED_PLAYERS) && json.end - json.start > 2) {
            sendProblem(
                    connection, "400 Bad Request", "unsupported", "close_after and excluded_players are not supported");
        } else if (!json.findField(body, start, end, PROMPT) || json.end - json.start > 16384) {
            sendProblem(connection, "400 Bad Request", "invalid", "prompt is required and at most 16384 bytes");
        } else if (existing != null) {
            if (existing.phase == Question.OPENING)
                existing.openRequests.add(new Question.WaitingRequest(connection, 0, 0));
            else loop.sendResponse(connection, OK, EMPTY_OBJECT);
        } else if (number != room.questions.size() + 1
                || room.latestQuestion != null && room.latestQuestion.phase != Question.RULED) {
            sendProblem(connection, "409 Conflict", "conflict", "the previous question has no ruling");
        } else {
            Question question = new Question(room, number);
            question.prompt = json.copyValue();
            question.windowUs =
                    1000 * (json.findField(body, start, end, ANSWER_WINDOW) ? json.parseInteger(10000) : 10000);
            question.minReactionUs =
                    1000 * (json.findField(body, start, end, MIN_REACTION) ? json.parseInteger(100) : 100);
            question.correctChoices = json.findField(body, start, end, CORRECT_CHOICES) ? json.copyValue() : null;
            question.openRequests.add(new Question.WaitingRequest(connection, 0, 0));
            game.openQuestion(question);
        }
    }
}
