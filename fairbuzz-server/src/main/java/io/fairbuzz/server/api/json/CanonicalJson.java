package io.fairbuzz.server.api.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.fairbuzz.core.codec.Sha256;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Hashes a JSON value regardless of whitespace, key order, string escapes and number notation. The hash is stored with
 * each question to recognize a retry, so the canonical form is part of the stored format.
 */
public final class CanonicalJson {
    private static final int HASH_BYTES = 16;
    private static final int MAX_EXPONENT_LENGTH = 18;

    private CanonicalJson() {}

    /** Requires {@code json} to be valid and of bounded depth. Returns 32 hexadecimal digits. */
    public static String computeHash(String json) {
        return computeHash(json, null);
    }

    /** Like {@link #computeHash(String)}, without the top-level field {@code omittedName}. */
    static String computeHash(String json, @Nullable String omittedName) {
        try (JsonParser parser = JsonFields.FACTORY.createParser(json)) {
            parser.nextToken();
            String canonicalForm = readValue(parser, omittedName);
            // UTF-16 code units, because an encoder would replace all unpaired surrogates with one character.
            ByteBuffer codeUnits = ByteBuffer.allocate(canonicalForm.length() * Character.BYTES);
            codeUnits.asCharBuffer().put(canonicalForm);
            return HexFormat.of().formatHex(Sha256.createDigest().digest(codeUnits.array()), 0, HASH_BYTES);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String readValue(JsonParser parser, @Nullable String omittedName) throws IOException {
        return switch (parser.currentToken()) {
            case START_OBJECT -> {
                Map<String, String> members = new TreeMap<>();
                for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
                    parser.nextToken();
                    if (name.equals(omittedName)) {
                        parser.skipChildren();
                    } else {
                        members.put(name, encodeString(name) + readValue(parser, null));
                    }
                }
                yield "{" + String.join(",", members.values()) + "}";
            }
            case START_ARRAY -> {
                StringJoiner elements = new StringJoiner(",", "[", "]");
                while (parser.nextToken() != JsonToken.END_ARRAY) {
                    elements.add(readValue(parser, null));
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

    /**
     * Works on the digits in linear time; {@link java.math.BigDecimal} is quadratic and overflows on large exponents. A
     * number whose exponent exceeds {@code MAX_EXPONENT_LENGTH} characters is compared as text.
     */
    private static String normalizeNumber(String number) {
        int exponentIndex = Math.max(number.indexOf('e'), number.indexOf('E'));
        String exponent = exponentIndex < 0 ? "0" : number.substring(exponentIndex + 1);
        if (exponent.length() > MAX_EXPONENT_LENGTH) {
            return number;
        }
        String sign = number.startsWith("-") ? "-" : "";
        String mantissa = number.substring(sign.length(), exponentIndex < 0 ? number.length() : exponentIndex);
        String digits = mantissa.replace(".", "");
        int integerDigitCount = mantissa.contains(".") ? mantissa.indexOf('.') : digits.length();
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
        return sign + digits.substring(start, end) + "e" + (Long.parseLong(exponent) + integerDigitCount - end);
    }
}
