package io.fairbuzz.loadtest.socket;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.fairbuzz.protocol.player.MalformedMessageException;
import io.fairbuzz.protocol.player.PlayerProtocol;
import io.fairbuzz.protocol.player.ServerMessage;
import io.fairbuzz.protocol.player.ServerMessage.Outcome;
import io.fairbuzz.protocol.player.ServerMessage.Prompt;
import io.fairbuzz.protocol.player.ServerMessage.Ruling;
import io.fairbuzz.protocol.player.ServerMessageCodec;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Gives the results of {@link ServerMessageCodec}, and faster for the frames of a burst in their usual form. The part of a
 * prompt or a ruling that precedes the player's own fields is parsed once for all frames in which its bytes are equal.
 * Not thread-safe.
 */
final class FrameDecoder {
    private static final int MAX_ENTRY_COUNT = 1024;
    private static final int MAX_DIGIT_COUNT = 18;
    private static final String STAMP_FIELD = ",\"stamp\":\"";
    private static final String OUTCOME_FIELD = ",\"you\":{";
    private static final String EMPTY_RULING_PREFIX =
            "{\"type\":\"ruling\",\"question\":0,\"digest\":\"\",\"winner\":null,\"ranked_count\":0,\"top\":[]";

    private final Map<String, Prompt> promptsByPrefix = new HashMap<>();
    private final Map<String, Ruling> rulingsByPrefix = new HashMap<>();

    /** The current frame. ISO 8859-1 maps each byte to one character. */
    private String frame = "";

    /** The index of the next character of {@link #frame}, or -1 after a mismatch. */
    private int position;

    ServerMessage decodeMessage(byte[] bytes, int offset, int length) throws MalformedMessageException {
        frame = new String(bytes, offset, length, ISO_8859_1);
        ServerMessage message = null;
        if (frame.startsWith("{\"type\":\"ping\"")) {
            message = decodePing();
        } else if (frame.startsWith("{\"type\":\"receipt\"")) {
            message = decodeReceipt();
        } else if (frame.startsWith("{\"type\":\"prompt\"")) {
            message = decodePrompt();
        } else if (frame.startsWith("{\"type\":\"ruling\"")) {
            message = decodeRuling();
        }
        return message == null ? ServerMessageCodec.decode(bytes, offset, length) : message;
    }

    private @Nullable ServerMessage decodePing() {
        position = 0;
        long id = readNumber("{\"type\":\"ping\",\"id\":", Long.MAX_VALUE);
        long nextMillis = readNumber(",\"next_ms\":", Integer.MAX_VALUE);
        if (endsWith(",\"standby_permit\":false}")) {
            return new ServerMessage.Ping(id, (int) nextMillis, false);
        }
        return endsWith("}") ? new ServerMessage.Ping(id, (int) nextMillis) : null;
    }

    private @Nullable ServerMessage decodeReceipt() {
        position = 0;
        long question = readNumber("{\"type\":\"receipt\",\"question\":", Integer.MAX_VALUE);
        long reactionMicros = readNumber(",\"reaction_us\":", PlayerProtocol.MAX_REACTION_MICROS);
        return endsWith("}") ? new ServerMessage.Receipt((int) question, reactionMicros) : null;
    }

    private @Nullable ServerMessage decodePrompt() throws MalformedMessageException {
        int prefixLength = frame.lastIndexOf(STAMP_FIELD);
        if (prefixLength < 0) {
            return null;
        }
        int stampStart = prefixLength + STAMP_FIELD.length();
        position = stampStart;
        while (position < frame.length() && isPlainText(frame.charAt(position))) {
            position++;
        }
        if (!endsWith("\"}")) {
            return null;
        }
        String prefix = frame.substring(0, prefixLength);
        Prompt shared = promptsByPrefix.get(prefix);
        if (shared == null) {
            return decodeAndStore(promptsByPrefix, prefix, Prompt.class);
        }
        return new Prompt(
                shared.question(),
                frame.substring(stampStart, position),
                shared.promptJson(),
                shared.answerWindowMillis(),
                shared.elapsedMicros(),
                shared.eligible(),
                shared.passed());
    }

    private @Nullable ServerMessage decodeRuling() throws MalformedMessageException {
        int prefixLength = frame.lastIndexOf(OUTCOME_FIELD);
        if (prefixLength < 0 || frame.indexOf('}', prefixLength) != frame.length() - 2) {
            return null;
        }
        String prefix = frame.substring(0, prefixLength);
        Ruling shared = rulingsByPrefix.get(prefix);
        if (shared == null) {
            return decodeAndStore(rulingsByPrefix, prefix, Ruling.class);
        }
        position = prefixLength + OUTCOME_FIELD.length();
        long rank = readNumber("\"status\":\"ranked\",\"rank\":", Integer.MAX_VALUE);
        long reactionMicros = readNumber(",\"reaction_us\":", PlayerProtocol.MAX_REACTION_MICROS);
        return shared.withOutcome(
                endsWith("}}")
                        ? new Outcome("ranked", (int) rank, reactionMicros, null)
                        : ((Ruling) decodeText(EMPTY_RULING_PREFIX + frame.substring(prefixLength))).you());
    }

    private <T extends ServerMessage> T decodeAndStore(Map<String, T> cache, String prefix, Class<T> type)
            throws MalformedMessageException {
        T message = type.cast(decodeText(frame));
        if (cache.size() == MAX_ENTRY_COUNT) {
            cache.clear();
        }
        cache.put(prefix, message);
        return message;
    }

    /** Reads {@code prefix} and an integer from 0 to {@code maximum} without a leading zero. */
    private long readNumber(String prefix, long maximum) {
        if (!frame.startsWith(prefix, position)) {
            position = -1;
            return 0;
        }
        int start = position + prefix.length();
        int end = start;
        long value = 0;
        while (end < frame.length()
                && end - start < MAX_DIGIT_COUNT
                && frame.charAt(end) >= '0'
                && frame.charAt(end) <= '9') {
            value = 10 * value + (frame.charAt(end++) - '0');
        }
        boolean isValid = end > start && value <= maximum && (frame.charAt(start) != '0' || end == start + 1);
        position = isValid ? end : -1;
        return value;
    }

    private boolean endsWith(String suffix) {
        return frame.startsWith(suffix, position) && position + suffix.length() == frame.length();
    }

    private static boolean isPlainText(char character) {
        return character >= ' ' && character <= '~' && character != '"' && character != '\\';
    }

    private static ServerMessage decodeText(String text) throws MalformedMessageException {
        return ServerMessageCodec.decode(text.getBytes(ISO_8859_1), 0, text.length());
    }
}
