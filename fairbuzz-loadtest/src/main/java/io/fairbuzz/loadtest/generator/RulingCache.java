package io.fairbuzz.loadtest.generator;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.fairbuzz.client.player.WebSocketConnector;
import io.fairbuzz.protocol.player.MalformedMessageException;
import io.fairbuzz.protocol.player.ServerMessage;
import io.fairbuzz.protocol.player.ServerMessage.Ruling;
import io.fairbuzz.protocol.player.ServerMessageCodec;
import java.util.HashMap;
import java.util.Map;

/**
 * A decoder that parses the bytes before a ruling's {@code you} field once for all frames in which they are equal.
 * Without it, reading a ruling costs the generator more than writing it costs the server. Not thread-safe.
 */
final class RulingCache implements WebSocketConnector.MessageDecoder {
    private static final int MIN_CACHED_FRAME_BYTES = 256;
    private static final int MAX_ENTRY_COUNT = 1024;
    private static final String SUFFIX_START = "],\"you\":";
    private static final String EMPTY_PREFIX =
            "{\"type\":\"ruling\",\"question\":0,\"digest\":\"\",\"winner\":null,\"ranked_count\":0,\"top\":[";

    private final Map<String, Ruling> rulingsByPrefix = new HashMap<>();

    @Override
    public ServerMessage decodeMessage(byte[] bytes, int length) throws MalformedMessageException {
        // ISO 8859-1 maps each byte to one character.
        String frame = length < MIN_CACHED_FRAME_BYTES ? "" : new String(bytes, 0, length, ISO_8859_1);
        int suffixIndex = frame.indexOf(SUFFIX_START);
        boolean endsWithYou = suffixIndex >= 0 && frame.indexOf('}', suffixIndex) == length - 2;
        if (!endsWithYou) {
            return ServerMessageCodec.decode(bytes, 0, length);
        }
        String prefix = frame.substring(0, suffixIndex);
        Ruling shared = rulingsByPrefix.get(prefix);
        if (shared == null) {
            ServerMessage message = ServerMessageCodec.decode(bytes, 0, length);
            if (message instanceof Ruling ruling) {
                if (rulingsByPrefix.size() == MAX_ENTRY_COUNT) {
                    rulingsByPrefix.clear();
                }
                rulingsByPrefix.put(prefix, ruling);
            }
            return message;
        }
        byte[] shortFrame = EMPTY_PREFIX.concat(frame.substring(suffixIndex)).getBytes(ISO_8859_1);
        Ruling own = (Ruling) ServerMessageCodec.decode(shortFrame, 0, shortFrame.length);
        return shared.withOutcome(own.you());
    }
}
