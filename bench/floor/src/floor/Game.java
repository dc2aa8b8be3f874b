package floor;

import static floor.Bytes.countDigits;
import static floor.Bytes.encodeText;
import static floor.Question.*;

import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.zip.CRC32C;

/** The rooms and the player protocol of one event loop. Confined to that loop's thread. */
final class Game {
    private static final int TOLERANCE_US = 20_000, TOP_COUNT = 10, TIMER_PERIOD_MS = 10, SEAT_BITS = 22;
    /** Record types, and the values of a pending entry's seat index for the first two. */
    private static final int OPEN_RECORD = -1, RULING_RECORD = -2, ANSWER_RECORD = -3;

    private static final byte EXCEEDS_ROUND_TRIP = 1,
            WINDOW_EXPIRED = 2,
            FALSE_START = 3,
            NOT_ELIGIBLE_REASON = 4,
            INVALID_STAMP = 5,
            CONFLICTING_RETRY = 6,
            ALREADY_PASSED = 7,
            LATE = 8;
    private static final byte[][] REASONS = {
        null,
        encodeText("exceeds_round_trip"),
        encodeText("window_expired"),
        encodeText("false_start"),
        encodeText("not_eligible"),
        encodeText("invalid_stamp"),
        encodeText("conflicting_retry"),
        encodeText("already_passed"),
        encodeText("late")
    };
    private static final byte[] TYPE_KEY = encodeText("\"type\""),
            QUESTION_KEY = encodeText("\"question\""),
            REACTION_KEY = encodeText("\"reaction_us\""),
            CHOICE_KEY = encodeText("\"choice\""),
            TOKEN_KEY = encodeText("\"token\""),
            ANSWER_TYPE = encodeText("\"answer\""),
            PASS_TYPE = encodeText("\"pass\""),
            HEX_DIGITS = encodeText("0123456789abcdef"),
            NULL = encodeText("null"),
            TRUE = encodeText("true"),
            FALSE = encodeText("false"),
            RECEIPT_START = encodeText("{\"type\":\"receipt\",\"question\":"),
            REACTION_FIELD = encodeText(",\"reaction_us\":"),
            REFUSAL_START = encodeText("{\"type\":\"refusal\",\"question\":"),
            REASON_FIELD = encodeText(",\"reason\":\""),
            REFUSAL_END = encodeText("\",\"detail\":\"\"}"),
            RANKED_START = encodeText("{\"status\":\"ranked\",\"rank\":"),
            REFUSED_START = encodeText("{\"status\":\"refused\",\"reason\":\""),
            NO_ANSWER_START = encodeText("{\"status\":\"no_answer\""),
            RANK_START = encodeText("{\"rank\":"),
            PLAYER_ID_FIELD = encodeText(",\"player_id\":"),
            CHOICE_FIELD = encodeText(",\"choice\":"),
            CORRECT_FIELD = encodeText(",\"correct\":"),
            FLAGS_END = encodeText(",\"flags\":[]}"),
            PING_START = encodeText("{\"type\":\"ping\",\"id\":"),
            NEXT_MS_FIELD = encodeText(",\"next_ms\":");

    final String endpointUrl;
    private final EventLoop loop;
    private final Settings settings;
    private final ReplicatedLog log;
    private final int port;
    private final ArrayList<Room> rooms = new ArrayList<>();
    private final Bytes message = new Bytes(1 << 16), pingFrame = new Bytes(64), records = new Bytes(1 << 18);
    private final JsonCursor json = new JsonCursor();
    private final MessageDigest sha256 = EventLoop.createDigest("SHA-256");
    private final CRC32C checksum = new CRC32C();
    private long[] sortKeys = new long[4096];
    private long lastTick = readClockUs() / (1000 * TIMER_PERIOD_MS) - 1;

    /** A ring buffer of uncommitted records. Entries from {@code submittedCount} on are still in {@code records}. */
    private Question[] pendingQuestions = new Question[8192];

    private int[] pendingSeats = new int[8192];
    private long[] pendingOffsets = new long[8192];
    private long appliedCount, submittedCount, stagedCount;

    Game(EventLoop loop, String address, int port, Settings settings, ReplicatedLog log) {
        this.loop = loop;
        this.port = port;
        this.settings = settings;
        this.log = log;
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

    /** A record is: payload length, CRC-32C, type, port, room index, question number, body. Returns its offset. */
    private int beginRecord(int type, Question question) {
        int start = records.length;
        records.appendLong(0)
                .appendInt(type)
                .appendInt(port)
                .appendInt(question.room.index)
                .appendInt(question.number);
        return start;
    }

    private void finishRecord(int start, Question question, int seatIndexOrType) {
        checksum.reset();
        checksum.update(records.data, start + 8, records.length - start - 8);
        records.putInt(start, records.length - start - 8);
        records.putInt(start + 4, (int) checksum.getValue());
        if (stagedCount - appliedCount == pendingSeats.length) growPendingRing();
        int index = getPendingIndex(stagedCount++);
        pendingQuestions[index] = question;
        pendingSeats[index] = seatIndexOrType;
    }

    private int getPendingIndex(long count) {
        return (int) count & (pendingSeats.length - 1);
    }

    /** Both halves get the old content, so that every entry is found under the wider index mask. */
    private void growPendingRing() {
        int capacity = pendingSeats.length;
        pendingQuestions = Arrays.copyOf(pendingQuestions, 2 * capacity);
        pendingSeats = Arrays.copyOf(pendingSeats, 2 * capacity);
        pendingOffsets = Arrays.copyOf(pendingOffsets, 2 * capacity);
        for (Object array : new Object[] {pendingQuestions, pendingSeats, pendingOffsets})
            System.arraycopy(array, 0, array, capacity, capacity);
    }

    /** Appends the records of the current batch to the log with one lock acquisition. */
    void submitRecords() {
        if (records.length == 0) return;
        long endOffset = log.appendRecords(records);
        records.clearContent();
        while (submittedCount < stagedCount) pendingOffsets[getPendingIndex(submittedCount++)] = endOffset;
        log.signalReplicas();
    }

    void applyCommits() {
        if (appliedCount == submittedCount) return;
        loop.awaitedOffset.set(Long.MAX_VALUE);
        long commitOffset = log.getCommitOffset();
        while (appliedCount < submittedCount && pendingOffsets[getPendingIndex(appliedCount)] <= commitOffset) {
            int index = getPendingIndex(appliedCount++), seatIndex = pendingSeats[index];
            Question question = pendingQuestions[index];
            if (seatIndex == OPEN_RECORD) {
                publishPrompt(question);
            } else if (seatIndex == RULING_RECORD) {
                publishRuling(question);
            } else {
                question.isAnswerCommitted[seatIndex] = true;
                sendDeferredReplies(question, seatIndex);
            }
        }
    }

    /** Requests a wake-up for the oldest uncommitted record. The second read of the commit offset closes the race. */
    void awaitCommits() {
        while (appliedCount < submittedCount) {
            long offset = pendingOffsets[getPendingIndex(appliedCount)];
            loop.awaitedOffset.set(offset);
            if (log.getCommitOffset() < offset) return;
            applyCommits();
        }
    }

    void openQuestion(Question question) {
        question.room.questions.add(question);
        question.room.latestQuestion = question;
        int start = beginRecord(OPEN_RECORD, question);
        records.appendLong(question.windowUs)
                .appendLong(question.minReactionUs)
                .appendInt(question.prompt.length)
                .appendBytes(question.prompt);
        if (question.correctChoices != null) records.appendBytes(question.correctChoices);
        finishRecord(start, question, OPEN_RECORD);
    }

    private void publishPrompt(Question question) {
        Room room = question.room;
        question.phase = OPEN;
        question.openedAtUs = readClockUs();
        question.allocateAnswers();
        message.clearContent()
                .appendText("{\"type\":\"prompt\",\"question\":")
                .appendDecimal(question.number)
                .appendText(",\"stamp\":\"0000000000000000");
        for (int shift = 60; shift >= 0; shift -= 4)
            message.appendByte(HEX_DIGITS[(int) (question.openedAtUs >>> shift) & 15]);
        message.appendText("\",\"prompt\":")
                .appendBytes(question.prompt)
                .appendText(",\"answer_window_ms\":")
                .appendDecimal(question.windowUs / 1000)
                .appendByte('}');
        question.promptFrame =
                new Bytes(message.length + 4).appendFrame(message).copyContent();
        for (int index = 0; index < question.seatCount; index++) sendPrompt(question, room, index);
        for (int index = 0; index < question.openRequests.size(); index++)
            loop.sendResponse(
                    question.openRequests.get(index).connection(),
                    index == 0 ? HostRoutes.CREATED : HostRoutes.OK,
                    HostRoutes.EMPTY_OBJECT);
        question.openRequests.clear();
    }

    private void sendPrompt(Question question, Room room, int seatIndex) {
        if (room.connections[seatIndex] == null) return;
        question.states[seatIndex] = UNDECIDED;
        question.isAwaited[seatIndex] = !room.isAway[seatIndex];
        if (!room.isAway[seatIndex]) question.awaitedCount++;
        loop.queueOutput(room.connections[seatIndex]).appendBytes(question.promptFrame);
    }

    private byte[] computeTieHash(Question question, int seatIndex) {
        byte[] playerId = question.room.playerIds[seatIndex];
        message.clearContent()
                .appendBytes(question.room.idBytes)
                .appendByte(':')
                .appendDecimal(question.number)
                .appendByte(':')
                .appendRange(playerId, 1, playerId.length - 2);
        sha256.update(message.data, 0, message.length);
        return sha256.digest();
    }

    private void rankAnswers(Question question) {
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

    private boolean canWin(Question question, int seatIndex) {
        if (question.correctChoices == null) return true;
        if (question.choiceIds[seatIndex] == 0) return false;
        byte[] choice = question.choices.get(question.choiceIds[seatIndex] - 1);
        for (json.resetRange(question.correctChoices, 0, question.correctChoices.length); json.takeValue(); )
            if (json.matchesValue(choice)) return true;
        return false;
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
        rankAnswers(question);
        int start = beginRecord(RULING_RECORD, question);
        records.appendInt(question.choices.size());
        for (byte[] choice : question.choices) records.appendInt(choice.length).appendBytes(choice);
        for (int index = 0; index < question.seatCount; index++) {
            room.isAway[index] = question.states[index] == UNDECIDED;
            if (question.states[index] != NOT_ELIGIBLE) encodeAnswer(question, index);
        }
        sha256.update(records.data, start + 8, records.length - start - 8);
        byte[] digest = sha256.digest();
        buildRulingPrefix(question, digest);
        records.appendBytes(digest);
        finishRecord(start, question, RULING_RECORD);
    }

    private void buildRulingPrefix(Question question, byte[] digest) {
        int winnerIndex = 0;
        while (winnerIndex < question.rankedCount && !canWin(question, question.ranking[winnerIndex])) winnerIndex++;
        message.clearContent()
                .appendText("\"question\":")
                .appendDecimal(question.number)
                .appendText(",\"winner\":")
                .appendBytes(
                        winnerIndex < question.rankedCount
                                ? question.room.playerIds[question.ranking[winnerIndex]]
                                : NULL)
                .appendText(",\"ranked_count\":")
                .appendDecimal(question.rankedCount)
                .appendText(",\"digest\":\"");
        for (byte value : digest)
            message.appendByte(HEX_DIGITS[value >> 4 & 15]).appendByte(HEX_DIGITS[value & 15]);
        question.summary = message.appendByte('"').copyContent();
        message.clearContent()
                .appendText("{\"type\":\"ruling\",")
                .appendBytes(question.summary)
                .appendText(",\"top\":[");
        for (int index = 0; index < Math.min(question.rankedCount, TOP_COUNT); index++)
            appendRankingEntry(question, index, index == 0).appendByte('}');
        question.rulingPrefix = message.appendText("],\"you\":").copyContent();
    }

    /** Appends the entry to {@code message} without its closing brace. */
    private Bytes appendRankingEntry(Question question, int index, boolean isFirst) {
        int seatIndex = question.ranking[index];
        if (!isFirst) message.appendByte(',');
        return message.appendBytes(RANK_START)
                .appendDecimal(index + 1)
                .appendBytes(PLAYER_ID_FIELD)
                .appendBytes(question.room.playerIds[seatIndex])
                .appendBytes(REACTION_FIELD)
                .appendDecimal(question.reactionsUs[seatIndex]);
    }

    private void publishRuling(Question question) {
        question.phase = RULED;
        for (DeferredRefusal refusal : question.deferredRefusals)
            sendRefusal(refusal.connection(), question.number, refusal.reason());
        question.deferredRefusals.clear();
        for (int index = 0; index < question.seatCount; index++) {
            Connection connection = question.room.connections[index];
            if (connection == null || question.states[index] == NOT_ELIGIBLE) continue;
            sendDeferredReplies(question, index);
            sendRulingFrame(connection, question, index);
        }
        for (WaitingRequest poll : question.longPolls) requestRuling(question, poll);
        question.longPolls.clear();
    }

    private void sendRulingFrame(Connection connection, Question question, int seatIndex) {
        message.clearContent();
        if (question.ranks[seatIndex] != 0) {
            message.appendBytes(RANKED_START)
                    .appendDecimal(question.ranks[seatIndex])
                    .appendBytes(REACTION_FIELD)
                    .appendDecimal(question.reactionsUs[seatIndex]);
        } else if (question.refusals[seatIndex] != 0) {
            message.appendBytes(REFUSED_START)
                    .appendBytes(REASONS[question.refusals[seatIndex]])
                    .appendByte('"');
        } else {
            message.appendBytes(NO_ANSWER_START);
        }
        message.appendByte('}').appendByte('}');
        loop.queueOutput(connection)
                .appendFrameHeader(question.rulingPrefix.length + message.length)
                .appendBytes(question.rulingPrefix)
                .appendRange(message.data, 0, message.length);
    }

    void requestRuling(Question question, WaitingRequest request) {
        if (question.phase != RULED) {
            question.longPolls.add(request);
            return;
        }
        message.clearContent()
                .appendText("{\"room_id\":\"")
                .appendBytes(question.room.idBytes)
                .appendText("\",\"cutoff_us\":")
                .appendDecimal(question.windowUs)
                .appendByte(',')
                .appendBytes(question.summary)
                .appendText(",\"ranking\":[");
        for (int index = request.offset();
                index < question.rankedCount && index - request.offset() < request.limit();
                index++) {
            int seatIndex = question.ranking[index], choiceId = question.choiceIds[seatIndex];
            appendRankingEntry(question, index, index == request.offset())
                    .appendBytes(CHOICE_FIELD)
                    .appendBytes(choiceId == 0 ? NULL : question.choices.get(choiceId - 1))
                    .appendBytes(CORRECT_FIELD)
                    .appendBytes(question.correctChoices == null ? NULL : canWin(question, seatIndex) ? TRUE : FALSE)
                    .appendBytes(FLAGS_END);
        }
        loop.sendResponse(
                request.connection(), HostRoutes.OK, message.appendByte(']').appendByte('}'));
    }

    private void sendRefusal(Connection connection, long number, int reason) {
        message.clearContent()
                .appendBytes(REFUSAL_START)
                .appendDecimal(number)
                .appendBytes(REASON_FIELD)
                .appendBytes(REASONS[reason])
                .appendBytes(REFUSAL_END);
        loop.queueOutput(connection).appendFrame(message);
    }

    /** Sends the receipt or the binding refusal of a recorded answer. */
    private void sendReply(Connection connection, Question question, int seatIndex) {
        if (question.refusals[seatIndex] != 0) {
            sendRefusal(connection, question.number, question.refusals[seatIndex]);
            return;
        }
        long reactionUs = question.reactionsUs[seatIndex];
        int length = RECEIPT_START.length
                + countDigits(question.number)
                + REACTION_FIELD.length
                + countDigits(reactionUs)
                + 1;
        loop.queueOutput(connection)
                .appendFrameHeader(length)
                .appendBytes(RECEIPT_START)
                .appendDecimal(question.number)
                .appendBytes(REACTION_FIELD)
                .appendDecimal(reactionUs)
                .appendByte('}');
    }

    private void sendDeferredReplies(Question question, int seatIndex) {
        Connection connection = question.room.connections[seatIndex];
        for (;
                connection != null && question.deferredReplyCounts[seatIndex] > 0;
                question.deferredReplyCounts[seatIndex]--) sendReply(connection, question, seatIndex);
    }

    private void sendOrDeferReply(Connection connection, Question question, int seatIndex) {
        if (!question.isAnswerCommitted[seatIndex] && question.phase != RULED)
            question.deferredReplyCounts[seatIndex]++;
        else sendReply(connection, question, seatIndex);
    }

    private void completeAnswer(Question question, int seatIndex, byte state) {
        if (question == null
                || question.phase != OPEN
                || !question.isEligible(seatIndex)
                || question.states[seatIndex] != UNDECIDED) return;
        question.states[seatIndex] = state;
        if (state == ANSWERED) {
            int start = beginRecord(ANSWER_RECORD, question);
            encodeAnswer(question, seatIndex);
            if (question.choiceIds[seatIndex] != 0)
                records.appendBytes(question.choices.get(question.choiceIds[seatIndex] - 1));
            finishRecord(start, question, seatIndex);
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

    private void handleAnswer(
            Connection connection, long number, long reactionUs, byte[] data, int choiceStart, int choiceEnd) {
        Question question = connection.room.findQuestion(number);
        int seatIndex = connection.seatIndex;
        if (question == null || !question.isEligible(seatIndex)) {
            sendRefusal(connection, number, question == null ? INVALID_STAMP : NOT_ELIGIBLE_REASON);
        } else if (question.states[seatIndex] == ANSWERED) {
            if (reactionUs == question.reactionsUs[seatIndex]) sendOrDeferReply(connection, question, seatIndex);
            else sendRefusal(connection, number, CONFLICTING_RETRY);
        } else if (question.states[seatIndex] == PASSED) {
            sendRefusal(connection, number, ALREADY_PASSED);
        } else if (question.phase == CLOSING) {
            question.deferredRefusals.add(new DeferredRefusal(connection, LATE));
        } else if (question.phase == RULED) {
            sendRefusal(connection, number, LATE);
        } else {
            question.reactionsUs[seatIndex] = reactionUs;
            if (choiceEnd > choiceStart)
                question.choiceIds[seatIndex] = internChoice(question, data, choiceStart, choiceEnd);
            question.refusals[seatIndex] = findBindingRefusal(question, reactionUs);
            sendOrDeferReply(connection, question, seatIndex);
            completeAnswer(question, seatIndex, ANSWERED);
        }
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
        if (isAnswer) handleAnswer(connection, number, reactionUs, data, choiceStart, choiceEnd);
        else if (isPass) completeAnswer(connection.room.findQuestion(number), connection.seatIndex, PASSED);
    }

    /** A token is "<room index>.<seat index>". */
    private void handleJoin(Connection connection, byte[] data, int start, int end) {
        Room room = null;
        long seatIndex = -1;
        if (json.findField(data, start, end, TOKEN_KEY)) {
            json.start++;
            room = findRoom((int) Math.min(Integer.MAX_VALUE, json.parseInteger(-1)));
            while (json.start < json.end && data[json.start++] != '.') {}
            seatIndex = json.parseInteger(-1);
        }
        if (room == null || seatIndex < 0 || seatIndex >= room.seatCount) {
            message.clearContent()
                    .appendText("{\"type\":\"error\",\"code\":\"invalid_token\",\"detail\":\"unknown token\"}");
            loop.queueOutput(connection).appendFrame(message);
            return;
        }
        connection.room = room;
        connection.seatIndex = (int) seatIndex;
        room.connections[connection.seatIndex] = connection;
        message.clearContent()
                .appendText("{\"type\":\"welcome\",\"room_id\":\"")
                .appendBytes(room.idBytes)
                .appendText("\",\"player_id\":")
                .appendBytes(room.playerIds[connection.seatIndex])
                .appendText(",\"endpoints\":[\"")
                .appendText(endpointUrl)
                .appendText("\"]}");
        loop.queueOutput(connection).appendFrame(message).appendRange(pingFrame.data, 0, pingFrame.length);
        Question latest = room.latestQuestion;
        Question ruled = latest != null && latest.phase != RULED ? room.findQuestion(latest.number - 1) : latest;
        if (ruled != null && ruled.isEligible(connection.seatIndex))
            sendRulingFrame(connection, ruled, connection.seatIndex);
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
        message.clearContent()
                .appendBytes(PING_START)
                .appendDecimal(tick % 1_000_000)
                .appendBytes(NEXT_MS_FIELD)
                .appendDecimal(settings.pingIntervalMs())
                .appendByte('}');
        pingFrame.clearContent().appendFrame(message);
        for (int index = 0; index < rooms.size(); index++) runRoomTimers(rooms.get(index), tick, nowUs);
        lastTick = tick;
    }

    /** Each seat is pinged at one tick in {@code tickCount}, which spreads the pings evenly over the interval. */
    private void runRoomTimers(Room room, long tick, long nowUs) {
        int tickCount = settings.pingIntervalMs() / TIMER_PERIOD_MS;
        for (long dueTick = lastTick + 1; dueTick <= tick; dueTick++)
            for (int index = (int) ((dueTick + 61L * room.index) % tickCount);
                    index < room.seatCount;
                    index += tickCount)
                if (room.connections[index] != null)
                    loop.queueOutput(room.connections[index]).appendRange(pingFrame.data, 0, pingFrame.length);
        Question question = room.latestQuestion;
        if (question != null
                && question.phase == OPEN
                && nowUs > question.openedAtUs + question.windowUs + settings.allowanceUs()) closeQuestion(question);
    }
}
