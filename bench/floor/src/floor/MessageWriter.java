package floor;

import static floor.Bytes.countDigits;
import static floor.Bytes.encodeText;
import static floor.Refusals.REASONS;

/** Encodes a game's frames for players and its responses for hosts. Confined to one event loop's thread. */
final class MessageWriter {
    private static final int TOP_COUNT = 10;
    private static final byte[] HEX_DIGITS = encodeText("0123456789abcdef"),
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

    private final EventLoop loop;
    private final Ranker ranker;
    private final Bytes message = new Bytes(1 << 16), pingFrame = new Bytes(64);

    MessageWriter(EventLoop loop, Ranker ranker) {
        this.loop = loop;
        this.ranker = ranker;
    }

    void sendTokenError(Connection connection) {
        message.clearContent()
                .appendText("{\"type\":\"error\",\"code\":\"invalid_token\",\"detail\":\"unknown token\"}");
        loop.queueOutput(connection).appendFrame(message);
    }

    void sendWelcome(Connection connection, String endpointUrl) {
        Room room = connection.room;
        message.clearContent()
                .appendText("{\"type\":\"welcome\",\"room_id\":\"")
                .appendBytes(room.idBytes)
                .appendText("\",\"player_id\":")
                .appendBytes(room.playerIds[connection.seatIndex])
                .appendText(",\"endpoints\":[\"")
                .appendText(endpointUrl)
                .appendText("\"]}");
        loop.queueOutput(connection).appendFrame(message).appendRange(pingFrame.data, 0, pingFrame.length);
    }

    void buildPingFrame(long tick, int pingIntervalMs) {
        message.clearContent()
                .appendBytes(PING_START)
                .appendDecimal(tick % 1_000_000)
                .appendBytes(NEXT_MS_FIELD)
                .appendDecimal(pingIntervalMs)
                .appendByte('}');
        pingFrame.clearContent().appendFrame(message);
    }

    void sendPing(Connection connection) {
        loop.queueOutput(connection).appendRange(pingFrame.data, 0, pingFrame.length);
    }

    void buildPromptFrame(Question question) {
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
    }

    void sendOpenResponses(Question question) {
        for (int index = 0; index < question.openRequests.size(); index++)
            loop.sendResponse(
                    question.openRequests.get(index).connection(),
                    index == 0 ? HostRoutes.CREATED : HostRoutes.OK,
                    HostRoutes.EMPTY_OBJECT);
        question.openRequests.clear();
    }

    void sendRefusal(Connection connection, long number, int reason) {
        message.clearContent()
                .appendBytes(REFUSAL_START)
                .appendDecimal(number)
                .appendBytes(REASON_FIELD)
                .appendBytes(REASONS[reason])
                .appendBytes(REFUSAL_END);
        loop.queueOutput(connection).appendFrame(message);
    }

    /** Sends the receipt or the binding refusal of a recorded answer. */
    void sendReply(Connection connection, Question question, int seatIndex) {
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

    void buildRulingPrefix(Question question, byte[] digest) {
        int winnerIndex = 0;
        while (winnerIndex < question.rankedCount && !ranker.canWin(question, question.ranking[winnerIndex]))
            winnerIndex++;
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

    void sendRulingFrame(Connection connection, Question question, int seatIndex) {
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

    void sendRulingResponse(Question question, Question.WaitingRequest request) {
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
                    .appendBytes(
                            question.correctChoices == null ? NULL : ranker.canWin(question, seatIndex) ? TRUE : FALSE)
                    .appendBytes(FLAGS_END);
        }
        loop.sendResponse(
                request.connection(), HostRoutes.OK, message.appendByte(']').appendByte('}'));
    }
}
