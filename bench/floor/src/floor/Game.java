package floor;

import static floor.Question.*;
import static floor.Refusals.*;

import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;

/** The rooms of one event loop, and the rules of their questions. Confined to that loop's thread. */
final class Game {
    private static final int TOLERANCE_US = 20_000, TIMER_PERIOD_MS = 10;
    /** Record types, and the values of a pending entry's seat index for the first two. */
    private static final int OPEN_RECORD = -1, RULING_RECORD = -2, ANSWER_RECORD = -3;

    final String endpointUrl;
    final RecordQueue recordQueue;
    private final EventLoop loop;
    private final Settings settings;
    private final int port;
    private final ArrayList<Room> rooms = new ArrayList<>();
    private final Bytes records;
    private final Ranker ranker = new Ranker();
    private final MessageWriter writer;
    private final MessageDigest sha256 = EventLoop.createDigest("SHA-256");
    private long lastTick = readClockUs() / (1000 * TIMER_PERIOD_MS) - 1;

    Game(EventLoop loop, String address, int port, Settings settings, ReplicatedLog log) {
        this.loop = loop;
        this.port = port;
        this.settings = settings;
        this.recordQueue = new RecordQueue(loop, this, port, log);
        this.records = recordQueue.records;
        this.writer = new MessageWriter(loop, ranker);
        this.endpointUrl = "ws://" + address + ":" + port + "/v1/play";
    }

    private static long readClockUs() {
        return System.nanoTime() / 1000;
    }

    Room createRoom() {
        rooms.add(new Room(rooms.size(), "n" + port + "-" + rooms.size()));
        return rooms.getLast();
    }

    Room findRoom(int index) {
        return index >= 0 && index < rooms.size() ? rooms.get(index) : null;
    }

    /** Publishes a committed record. {@code seatIndex} is an answer's seat, or the type of another record. */
    void applyRecord(Question question, int seatIndex) {
        if (seatIndex == OPEN_RECORD) {
            publishPrompt(question);
        } else if (seatIndex == RULING_RECORD) {
            publishRuling(question);
        } else {
            question.isAnswerCommitted[seatIndex] = true;
            sendDeferredReplies(question, seatIndex);
        }
    }

    void openQuestion(Question question) {
        question.room.questions.add(question);
        question.room.latestQuestion = question;
        int start = recordQueue.beginRecord(OPEN_RECORD, question);
        records.appendLong(question.windowUs)
                .appendLong(question.minReactionUs)
                .appendInt(question.prompt.length)
                .appendBytes(question.prompt);
        if (question.correctChoices != null) records.appendBytes(question.correctChoices);
        recordQueue.finishRecord(start, question, OPEN_RECORD);
    }

    private void publishPrompt(Question question) {
        Room room = question.room;
        question.phase = OPEN;
        question.openedAtUs = readClockUs();
        question.allocateAnswers();
        writer.buildPromptFrame(question);
        for (int index = 0; index < question.seatCount; index++) sendPrompt(question, room, index);
        writer.sendOpenResponses(question);
    }

    private void sendPrompt(Question question, Room room, int seatIndex) {
        if (room.connections[seatIndex] == null) return;
        question.states[seatIndex] = UNDECIDED;
        question.isAwaited[seatIndex] = !room.isAway[seatIndex];
        if (!room.isAway[seatIndex]) question.awaitedCount++;
        loop.queueOutput(room.connections[seatIndex]).appendBytes(question.promptFrame);
    }

    /** 24 bytes. */
    private void encodeAnswer(Question question, int seatIndex) {
        records.appendInt(seatIndex)
                .appendInt(question.states[seatIndex] << 8 | question.refusals[seatIndex])
                .appendInt(question.ranks[seatIndex])
                .appendInt(question.choiceIds[seatIndex])
                .appendLong(question.reactionsUs[seatIndex]);
    }

    private void closeQuestion(Question question) {
        Room room = question.room;
        question.phase = CLOSING;
        ranker.rankAnswers(question);
        int start = recordQueue.beginRecord(RULING_RECORD, question);
        records.appendInt(question.choices.size());
        for (byte[] choice : question.choices) records.appendInt(choice.length).appendBytes(choice);
        for (int index = 0; index < question.seatCount; index++) {
            room.isAway[index] = question.states[index] == UNDECIDED;
            if (question.states[index] != NOT_ELIGIBLE) encodeAnswer(question, index);
        }
        sha256.update(records.data, start + 8, records.length - start - 8);
        byte[] digest = sha256.digest();
        writer.buildRulingPrefix(question, digest);
        records.appendBytes(digest);
        recordQueue.finishRecord(start, question, RULING_RECORD);
    }

    private void publishRuling(Question question) {
        question.phase = RULED;
        for (DeferredRefusal refusal : question.deferredRefusals)
            writer.sendRefusal(refusal.connection(), question.number, refusal.reason());
        question.deferredRefusals.clear();
        for (int index = 0; index < question.seatCount; index++) {
            Connection connection = question.room.connections[index];
            if (connection == null || question.states[index] == NOT_ELIGIBLE) continue;
            sendDeferredReplies(question, index);
            writer.sendRulingFrame(connection, question, index);
        }
        for (WaitingRequest poll : question.longPolls) requestRuling(question, poll);
        question.longPolls.clear();
    }

    void requestRuling(Question question, WaitingRequest request) {
        if (question.phase != RULED) {
            question.longPolls.add(request);
            return;
        }
        writer.sendRulingResponse(question, request);
    }

    private void sendDeferredReplies(Question question, int seatIndex) {
        Connection connection = question.room.connections[seatIndex];
        for (;
                connection != null && question.deferredReplyCounts[seatIndex] > 0;
                question.deferredReplyCounts[seatIndex]--) writer.sendReply(connection, question, seatIndex);
    }

    private void sendOrDeferReply(Connection connection, Question question, int seatIndex) {
        if (!question.isAnswerCommitted[seatIndex] && question.phase != RULED)
            question.deferredReplyCounts[seatIndex]++;
        else writer.sendReply(connection, question, seatIndex);
    }

    void completeAnswer(Question question, int seatIndex, byte state) {
        if (question == null
                || question.phase != OPEN
                || !question.isEligible(seatIndex)
                || question.states[seatIndex] != UNDECIDED) return;
        question.states[seatIndex] = state;
        if (state == ANSWERED) {
            int start = recordQueue.beginRecord(ANSWER_RECORD, question);
            encodeAnswer(question, seatIndex);
            if (question.choiceIds[seatIndex] != 0)
                records.appendBytes(question.choices.get(question.choiceIds[seatIndex] - 1));
            recordQueue.finishRecord(start, question, seatIndex);
        }
        if (question.isAwaited[seatIndex] && --question.awaitedCount == 0) closeQuestion(question);
    }

    private static byte findBindingRefusal(Question question, long reactionUs) {
        long roundTripUs = readClockUs() - question.openedAtUs;
        if (reactionUs > roundTripUs + TOLERANCE_US + roundTripUs / 1000) return EXCEEDS_ROUND_TRIP;
        if (reactionUs > question.windowUs) return WINDOW_EXPIRED;
        return reactionUs < question.minReactionUs ? FALSE_START : 0;
    }

    private static int internChoice(Question question, byte[] data, int start, int end) {
        for (int index = 0; index < question.choices.size(); index++)
            if (JsonCursor.matchesRange(data, start, end, question.choices.get(index))) return index + 1;
        question.choices.add(Arrays.copyOfRange(data, start, end));
        return question.choices.size();
    }

    void handleAnswer(
            Connection connection, long number, long reactionUs, byte[] data, int choiceStart, int choiceEnd) {
        Question question = connection.room.findQuestion(number);
        int seatIndex = connection.seatIndex;
        if (question == null || !question.isEligible(seatIndex)) {
            writer.sendRefusal(connection, number, question == null ? INVALID_STAMP : NOT_ELIGIBLE_REASON);
        } else if (question.states[seatIndex] == ANSWERED) {
            if (reactionUs == question.reactionsUs[seatIndex]) sendOrDeferReply(connection, question, seatIndex);
            else writer.sendRefusal(connection, number, CONFLICTING_RETRY);
        } else if (question.states[seatIndex] == PASSED) {
            writer.sendRefusal(connection, number, ALREADY_PASSED);
        } else if (question.phase == CLOSING) {
            question.deferredRefusals.add(new DeferredRefusal(connection, LATE));
        } else if (question.phase == RULED) {
            writer.sendRefusal(connection, number, LATE);
        } else {
            question.reactionsUs[seatIndex] = reactionUs;
            if (choiceEnd > choiceStart)
                question.choiceIds[seatIndex] = internChoice(question, data, choiceStart, choiceEnd);
            question.refusals[seatIndex] = findBindingRefusal(question, reactionUs);
            sendOrDeferReply(connection, question, seatIndex);
            completeAnswer(question, seatIndex, ANSWERED);
        }
    }

    void seatPlayer(Connection connection, int roomIndex, long seatIndex) {
        Room room = findRoom(roomIndex);
        if (room == null || seatIndex < 0 || seatIndex >= room.seatCount) {
            writer.sendTokenError(connection);
            return;
        }
        connection.room = room;
        connection.seatIndex = (int) seatIndex;
        room.connections[connection.seatIndex] = connection;
        writer.sendWelcome(connection, endpointUrl);
        Question latest = room.latestQuestion;
        Question ruled = latest != null && latest.phase != RULED ? room.findQuestion(latest.number - 1) : latest;
        if (ruled != null && ruled.isEligible(connection.seatIndex))
            writer.sendRulingFrame(connection, ruled, connection.seatIndex);
        if (latest != ruled && latest.isEligible(connection.seatIndex))
            loop.queueOutput(connection).appendBytes(latest.promptFrame);
    }

    void releaseSeat(Connection connection) {
        Room room = connection.room;
        if (room == null || room.connections[connection.seatIndex] != connection) return;
        room.connections[connection.seatIndex] = null;
        completeAnswer(room.latestQuestion, connection.seatIndex, PASSED);
    }

    /** Sends the pings that are due and closes the questions whose deadline has passed. */
    void runTimers() {
        long nowUs = readClockUs(), tick = nowUs / (1000 * TIMER_PERIOD_MS);
        if (tick == lastTick) return;
        writer.buildPingFrame(tick, settings.pingIntervalMs());
        for (int index = 0; index < rooms.size(); index++) runRoomTimers(rooms.get(index), tick, nowUs);
        lastTick = tick;
    }

    /** Each seat is pinged at one tick in {@code tickCount}, which spreads the pings evenly over the interval. */
    private void runRoomTimers(Room room, long tick, long nowUs) {
        int tickCount = settings.pingIntervalMs() / TIMER_PERIOD_MS;
        for (long dueTick = lastTick + 1; dueTick <= tick; dueTick++)
            for (int index = (int) ((dueTick + 61L * room.index) % tickCount);
                    index < room.seatCount;
                    index += tickCount) if (room.connections[index] != null) writer.sendPing(room.connections[index]);
        Question question = room.latestQuestion;
        if (question != null
                && question.phase == OPEN
                && nowUs > question.openedAtUs + question.windowUs + settings.allowanceUs()) closeQuestion(question);
    }
}
