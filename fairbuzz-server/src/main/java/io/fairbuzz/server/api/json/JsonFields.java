package io.fairbuzz.server.api.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import io.fairbuzz.protocol.host.HostLimits;
import io.fairbuzz.server.api.http.ApiException;
import io.fairbuzz.server.api.http.ErrorCode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.commons.text.similarity.LevenshteinDistance;
import org.jspecify.annotations.Nullable;

/**
 * The fields of one JSON object, each kept as its source text. Getters coerce nothing, treat {@code null} as absent,
 * and throw an {@link ApiException} that names the field and its limit. The caller declares {@code fieldNames}; any
 * other field is rejected, because ignoring a misspelled one can change a winner.
 */
public final class JsonFields {
    /** Names are not canonicalized, because a prompt's keys are arbitrary and would fill the shared symbol table. */
    public static final JsonFactory FACTORY = JsonFactory.builder()
            .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNumberLength(HostLimits.MAX_PROMPT_BYTES)
                    .build())
            .build();

    /** The fields whose values players receive unchanged. */
    private static final Set<String> OPAQUE_FIELDS = Set.of("prompt", "message");

    private static final String BYTE_ORDER_MARK = "\uFEFF";

    @FunctionalInterface
    private interface ElementReader<T> {
        /** {@code parser} is at the element's first token, and must be left at its last. */
        T readElement(JsonParser parser, int index) throws IOException;
    }

    private final Map<String, String> sources = new HashMap<>();
    private final String namePrefix;
    private final String json;

    private JsonFields(String namePrefix, String json, List<String> fieldNames) {
        this.namePrefix = namePrefix;
        this.json = json;
        try (JsonParser parser = FACTORY.createParser(json.toCharArray())) {
            if (parser.nextToken() != JsonToken.START_OBJECT) {
                throw new ApiException(ErrorCode.INVALID_JSON, "the request body must be a JSON object");
            }
            for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
                if (!fieldNames.contains(name)) {
                    throw createUnknownFieldError(name, fieldNames);
                }
                parser.nextToken();
                if (sources.put(name, readSource(parser, json, name)) != null) {
                    throw new ApiException(ErrorCode.INVALID_FIELD, getQualifiedName(name) + " must be given once");
                }
            }
            if (parser.nextToken() != null) {
                throw new ApiException(ErrorCode.INVALID_JSON, "the request body must hold one JSON object only");
            }
        } catch (JsonProcessingException e) {
            String location =
                    e.getLocation() == null ? "" : " at " + e.getLocation().offsetDescription();
            throw new ApiException(
                    ErrorCode.INVALID_JSON,
                    "the request body is not valid JSON" + location + ": "
                            + ApiException.truncateValue(e.getOriginalMessage()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** An empty {@code body} counts as an empty object. */
    public static JsonFields parseBody(byte[] body, List<String> fieldNames) {
        try {
            String text = UTF_8.newDecoder().decode(ByteBuffer.wrap(body)).toString();
            String json = text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text;
            return new JsonFields("", json.isEmpty() ? "{}" : json, fieldNames);
        } catch (CharacterCodingException e) {
            throw new ApiException(ErrorCode.INVALID_JSON, "the request body is not valid UTF-8");
        }
    }

    public String getJson() {
        return json;
    }

    /** Returns the value exactly as it was sent, which may be {@code "null"}. */
    public String requireSource(String name) {
        String source = sources.get(name);
        if (source == null) {
            throw new ApiException(ErrorCode.INVALID_FIELD, getQualifiedName(name) + " is required");
        }
        return source;
    }

    public int getInteger(String name, int defaultValue, int minimum, int maximum) {
        return isPresent(name) ? requireInteger(name, minimum, maximum) : defaultValue;
    }

    int requireInteger(String name, int minimum, int maximum) {
        String source = requireSource(name);
        long value = parseInteger(source);
        if (value < minimum || value > maximum) {
            throw ApiException.createFieldError(
                    getQualifiedName(name), "an integer from " + minimum + " to " + maximum, source);
        }
        return (int) value;
    }

    @Nullable
    JsonFields findObject(String name, List<String> fieldNames) {
        return isPresent(name) ? requireObject(name, fieldNames) : null;
    }

    JsonFields requireObject(String name, List<String> fieldNames) {
        return parseObject(getQualifiedName(name), requireSource(name), fieldNames);
    }

    List<JsonFields> requireObjects(String name, int maxCount, List<String> fieldNames) {
        return readArray(
                name,
                maxCount,
                "an array of objects",
                (parser, index) -> parseObject(
                        getQualifiedName(name) + "[" + index + "]",
                        readSource(parser, requireSource(name), name),
                        fieldNames));
    }

    public boolean getBoolean(String name, boolean defaultValue) {
        return switch (sources.getOrDefault(name, "null")) {
            case "null" -> defaultValue;
            case "true" -> true;
            case "false" -> false;
            default ->
                throw ApiException.createFieldError(getQualifiedName(name), "true or false", requireSource(name));
        };
    }

    public boolean isPresent(String name) {
        return !sources.getOrDefault(name, "null").equals("null");
    }

    public @Nullable String findString(String name, Predicate<String> isValid, String requirement) {
        return isPresent(name) ? requireString(name, isValid, requirement) : null;
    }

    /** Returns a string that satisfies {@code isValid}, which {@code requirement} describes. */
    public String requireString(String name, Predicate<String> isValid, String requirement) {
        String source = requireSource(name);
        try (JsonParser parser = FACTORY.createParser(source)) {
            String value = parser.nextTextValue();
            if (value == null || !isValid.test(value)) {
                throw ApiException.createFieldError(getQualifiedName(name), requirement, source);
            }
            return value;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** An absent array equals an empty one, which generated clients send for a list that was never set. */
    public List<String> getStrings(String name, int maxCount, Predicate<String> isValid, String requirement) {
        return isPresent(name) ? requireStrings(name, maxCount, isValid, requirement) : List.of();
    }

    public List<String> requireStrings(String name, int maxCount, Predicate<String> isValid, String requirement) {
        return readArray(name, maxCount, "an array of strings", (parser, index) -> {
            boolean isString = parser.hasToken(JsonToken.VALUE_STRING);
            String text = parser.getText();
            if (!isString || !isValid.test(text)) {
                throw ApiException.createFieldError(
                        getQualifiedName(name) + "[" + index + "]", requirement, isString ? '"' + text + '"' : text);
            }
            return text;
        });
    }

    private <T> List<T> readArray(String name, int maxCount, String requirement, ElementReader<T> reader) {
        String source = requireSource(name);
        List<T> values = new ArrayList<>();
        try (JsonParser parser = FACTORY.createParser(source.toCharArray())) {
            if (parser.nextToken() != JsonToken.START_ARRAY) {
                throw ApiException.createFieldError(getQualifiedName(name), requirement, source);
            }
            while (parser.nextToken() != JsonToken.END_ARRAY) {
                if (values.size() == maxCount) {
                    throw new ApiException(
                            ErrorCode.INVALID_FIELD,
                            getQualifiedName(name) + " must have at most " + maxCount + " elements");
                }
                values.add(reader.readElement(parser, values.size()));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return values;
    }

    private static JsonFields parseObject(String qualifiedName, String source, List<String> fieldNames) {
        if (!source.startsWith("{")) {
            throw ApiException.createFieldError(qualifiedName, "an object", source);
        }
        return new JsonFields(qualifiedName + ".", source, fieldNames);
    }

    /** Returns {@link Long#MIN_VALUE} unless {@code source} is a number whose value is a 32-bit integer. */
    private static long parseInteger(String source) {
        try {
            return new BigDecimal(source).intValueExact();
        } catch (NumberFormatException | ArithmeticException e) {
            return Long.MIN_VALUE;
        }
    }

    private String readSource(JsonParser parser, String parsedText, String name) throws IOException {
        JsonToken token = parser.currentToken();
        int startOffset = (int) parser.currentTokenLocation().getCharOffset();
        int depth = token.isStructStart() ? 1 : 0;
        while (depth > 0) {
            token = parser.nextToken();
            if (token.isStructEnd()) {
                depth--;
            } else if (token.isStructStart() && ++depth > HostLimits.MAX_PROMPT_DEPTH && OPAQUE_FIELDS.contains(name)) {
                throw new ApiException(
                        ErrorCode.INVALID_FIELD,
                        getQualifiedName(name) + " must be at most " + HostLimits.MAX_PROMPT_DEPTH + " levels deep");
            }
        }
        parser.finishToken();
        return parsedText.substring(startOffset, (int) parser.currentLocation().getCharOffset());
    }

    private ApiException createUnknownFieldError(String name, List<String> fieldNames) {
        String lowercaseName = ApiException.truncateValue(name).toLowerCase(Locale.ROOT);
        Comparator<String> byDistance = Comparator.comparing(
                fieldName -> LevenshteinDistance.getDefaultInstance().apply(lowercaseName, fieldName));
        return new ApiException(
                ErrorCode.INVALID_FIELD,
                getQualifiedName(name) + " is not a known field; "
                        + (fieldNames.isEmpty()
                                ? "this object has no fields"
                                : "the nearest valid field is "
                                        + getQualifiedName(Collections.min(fieldNames, byDistance))));
    }

    private String getQualifiedName(String name) {
        return namePrefix + ApiException.truncateValue(name);
    }
}
