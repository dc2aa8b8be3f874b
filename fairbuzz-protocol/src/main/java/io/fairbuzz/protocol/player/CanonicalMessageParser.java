package io.fairbuzz.protocol.player;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import org.jspecify.annotations.Nullable;

/**
 * The fast path of {@link ClientMessageCodec}: matches the exact bytes that both SDKs send in a round, without a JSON
 * parser. It accepts only frames that the general decoder would decode to the same message, and rejects nothing itself.
 */
final class CanonicalMessageParser {
    private static final byte[] ANSWER = "{\"type\":\"answer\",\"question\":".getBytes(ISO_8859_1);
    private static final byte[] DISPLAYED = "{\"type\":\"displayed\",\"question\":".getBytes(ISO_8859_1);
    private static final byte[] PONG = "{\"type\":\"pong\",\"id\":".getBytes(ISO_8859_1);
    private static final byte[] PASS = "{\"type\":\"pass\",\"question\":".getBytes(ISO_8859_1);
    private static final byte[] STAMP = ",\"stamp\":\"".getBytes(ISO_8859_1);
    private static final byte[] REACTION = ",\"reaction_us\":".getBytes(ISO_8859_1);
    private static final byte[] CHOICE = ",\"choice\":\"".getBytes(ISO_8859_1);

    /** Any number of this length fits an int. */
    private static final int MAX_DIGIT_COUNT = 9;

    private final byte[] bytes;
    private final int endIndex;
    private int index;
    private boolean mismatched;

    private CanonicalMessageParser(byte[] bytes, int offset, int length) {
        this.bytes = bytes;
        this.index = offset;
        this.endIndex = offset + length;
    }

    /** Returns null unless the payload is in the canonical form. */
    static @Nullable ClientMessage tryParse(byte[] bytes, int offset, int length) {
        CanonicalMessageParser parser = new CanonicalMessageParser(bytes, offset, length);
        ClientMessage message = parser.readMessage();
        return !parser.mismatched && parser.index == parser.endIndex - 1 && bytes[parser.index] == '}' ? message : null;
    }

    private @Nullable ClientMessage readMessage() {
        if (skipLiteral(ANSWER)) {
            int question = readNumber();
            mismatched |= !skipLiteral(STAMP);
            String stamp = readString();
            mismatched |= !skipLiteral(REACTION);
            int reactionMicros = readNumber();
            return new ClientMessage.Answer(question, stamp, reactionMicros, skipLiteral(CHOICE) ? readString() : null);
        }
        if (skipLiteral(DISPLAYED)) {
            return new ClientMessage.Displayed(readNumber());
        }
        if (skipLiteral(PONG)) {
            return new ClientMessage.Pong(readNumber());
        }
        return skipLiteral(PASS) ? new ClientMessage.Pass(readNumber()) : null;
    }

    private boolean skipLiteral(byte[] literal) {
        if (endIndex - index < literal.length) {
            return false;
        }
        for (int literalIndex = 0; literalIndex < literal.length; literalIndex++) {
            if (bytes[index + literalIndex] != literal[literalIndex]) {
                return false;
            }
        }
        index += literal.length;
        return true;
    }

    private int readNumber() {
        int startIndex = index;
        int value = 0;
        while (index < endIndex && bytes[index] >= '0' && bytes[index] <= '9') {
            value = 10 * value + bytes[index++] - '0';
        }
        int digitCount = index - startIndex;
        mismatched |= digitCount == 0 || digitCount > MAX_DIGIT_COUNT || (digitCount > 1 && bytes[startIndex] == '0');
        return value;
    }

    /** Reads unescaped ASCII, no longer than a choice may be, and the closing quote. */
    private String readString() {
        int startIndex = index;
        while (index < endIndex && bytes[index] >= ' ' && bytes[index] != '"' && bytes[index] != '\\') {
            index++;
        }
        int length = index - startIndex;
        if (index == endIndex || bytes[index++] != '"' || length > PlayerProtocol.MAX_CHOICE_BYTES) {
            mismatched = true;
        }
        return new String(bytes, startIndex, length, ISO_8859_1);
    }
}
