package io.fairbuzz.protocol.host;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.CharArrayWriter;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.PushbackReader;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import org.jspecify.annotations.Nullable;

/** Splits a stream into JSON values without duplicate keys, and compact JWSs. */
final class DocumentScanner {
    /** Exceeds the input buffer of a JSON parser. */
    private static final int PUSHBACK_CAPACITY = 1 << 16;

    private static final int BYTE_ORDER_MARK = 0xFEFF;

    /** The base64url encoding of a JSON object starts with this character, and no JSON value does. */
    private static final char JWS_START = 'e';

    private final Charset charset;
    private final PushbackReader reader;

    /** {@code input} is UTF-8, or UTF-16 with a byte order mark, as Windows PowerShell writes it. */
    DocumentScanner(InputStream input) throws IOException {
        InputStream bufferedInput = new BufferedInputStream(input);
        bufferedInput.mark(1);
        charset = bufferedInput.read() >= 0xFE ? UTF_16 : UTF_8;
        bufferedInput.reset();
        reader = new PushbackReader(
                new BufferedReader(new InputStreamReader(bufferedInput, charset.newDecoder())), PUSHBACK_CAPACITY);
    }

    /** Returns a JWS as a text node, and null at the end of the input. */
    @Nullable
    JsonNode readDocument() throws IOException {
        try {
            int character = reader.read();
            while (character == BYTE_ORDER_MARK || Character.isWhitespace(character)) {
                character = reader.read();
            }
            if (character < 0) {
                return null;
            }
            reader.unread(character);
            return character == JWS_START ? readJws() : readJson();
        } catch (CharacterCodingException e) {
            throw new JsonParseException(null, "the input is not valid " + charset, e);
        }
    }

    private JsonNode readJws() throws IOException {
        StringBuilder jws = new StringBuilder();
        int character = reader.read();
        for (; Character.isLetterOrDigit(character) || "-_.=".indexOf(character) >= 0; character = reader.read()) {
            StreamReadConstraints.defaults()
                    .validateStringLength(jws.append((char) character).length());
        }
        if (character >= 0) {
            reader.unread(character);
        }
        return TextNode.valueOf(jws.toString());
    }

    private JsonNode readJson() throws IOException {
        try (JsonParser parser = HostJson.MAPPER
                .createParser(reader)
                .enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
                .disable(JsonParser.Feature.AUTO_CLOSE_SOURCE)) {
            JsonNode document = parser.readValueAsTree();
            CharArrayWriter unparsedInput = new CharArrayWriter();
            parser.releaseBuffered(unparsedInput);
            reader.unread(unparsedInput.toCharArray());
            return document;
        }
    }
}
