package io.fairbuzz.server.api;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.fairbuzz.core.codec.Sha256;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * Hashes a JSON value regardless of whitespace, key order, string escapes and number notation. The hash is stored with
 * each question to recognize a retry, so the canonical form is part of the stored format.
 */
final class CanonicalJson {
    private static final int HASH_BYTES = 16;
    private static final Pattern NUMBER = Pattern.compile("(-?)([0-9]+)(?:\\.([0-9]+))?(?:[eE]([-+]?[0-9]+))?");

    private CanonicalJson() {}

    /** Requires {@code json} to be valid and of bounded depth. Returns 32 hexadecimal digits. */
    static String computeHash(String json) {
        try (JsonParser parser = JsonFields.FACTORY.createParser(json)) {
            parser.nextToken();
            String canonicalForm = readValue(parser);
            // UTF-16 code units, because an encoder would replace all unpaired surrogates with one character.
            ByteBuffer codeUnits = ByteBuffer.allocate(canonicalForm.length() * Character.BYTES);
            codeUnits.asCharBuffer().put(canonicalForm);
            return HexFormat.of().formatHex(Sha256.createDigest().digest(codeUnits.array()), 0, HASH_BYTES);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String readValue(JsonParser parser) throws IOException {
        return switch (parser.currentToken()) {
            case START_OBJECT -> {
                Map<String, String> members = new TreeMap<>();
                for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
                    parser.nextToken();
                    members.put(name, encodeString(name) + readValue(parser));
                }
                yield "{" + String.join(",", members.values()) + "}";
            }
            case START_ARRAY -> {
                StringJoiner elements = new StringJoiner(",", "[", "]");
                while (parser.nextToken() != JsonToken.END_ARRAY) {
                    elements.add(readValue(parser));
                }
                yield elements.toString();
            }
            case VALUE_STRING -> encodeString(parser.getText());
            case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> normalizeNumber(parser.getText());
            default -> parser.getText();
        };
    }

    private static String encodeString(String text) {
        return "s" + text.length() + ":" + text;
    }

    /** Works on the digits, because JSON permits exponents that overflow {@link java.math.BigDecimal}. */
    private static String normalizeNumber(String number) {
        MatchResult parts = NUMBER.matcher(number).results().findFirst().orElseThrow();
        String digits = parts.group(2) + Objects.requireNonNullElse(parts.group(3), "");
        int start = 0;
        int end = digits.length();
        while (end > 0 && digits.charAt(end - 1) == '0') {
            end--;
        }
        if (end == 0) {
            return "0";
        }
        while (digits.charAt(start) == '0') {
            start++;
        }
        BigInteger exponent = new BigInteger(Objects.requireNonNullElse(parts.group(4), "0"))
                .add(BigInteger.valueOf(parts.end(2) - parts.start(2) - end));
        return parts.group(1) + digits.substring(start, end) + "e" + exponent;
    }
}
