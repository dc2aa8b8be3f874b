package io.fairbuzz.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import io.fairbuzz.protocol.host.HostLimits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The fields of one JSON object, each kept as its source text. Getters coerce nothing, treat {@code null} as absent,
 * and throw an {@link ApiException} that names the field and its limit.
 */
final class JsonFields {
    /** Names are not canonicalized, because a prompt's keys are arbitrary and would fill the shared symbol table. */
    static final JsonFactory FACTORY = JsonFactory.builder()
            .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNumberLength(HostLimits.MAX_PROMPT_BYTES)
                    .build())
            .build();

    private final Map<String, String> sources = new HashMap<>();
    private final String namePrefix;
    private final String json;

    private JsonFields(String namePrefix, String json) {
        this.namePrefix = namePrefix;
        this.json = json;
        try (JsonParser parser = FACTORY.createParser(json.toCharArray())) {
            if (parser.nextToken() != JsonToken.START_OBJECT) {
                throw new ApiException(ErrorCode.INVALID_JSON, "the request body must be a JSON object");
            }
            for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
                if (sources.put(name, readSource(parser, name)) != null) {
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
    static JsonFields parseBody(byte[] body) {
        try {
            return new JsonFields(
                    "",
                    body.length == 0
                            ? "{}"
                            : UTF_8.newDecoder().decode(ByteBuffer.wrap(body)).toString());
        } catch (CharacterCodingException e) {
            throw new ApiException(ErrorCode.INVALID_JSON, "the request body is not valid UTF-8");
        }
    }

    String getJson() {
        return json;
    }

    /** Returns the value exactly as it was sent, which may be {@code "null"}. */
    String requireSource(String name) {
        String source = sources.get(name);
        if (source == null) {
            throw new ApiException(ErrorCode.INVALID_FIELD, getQualifiedName(name) + " is required");
        }
        return source;
    }

    int getInteger(String name, int defaultValue, int minimum, int maximum) {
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
    JsonFields findObject(String name) {
        if (!isPresent(name)) {
            return null;
        }
        String source = requireSource(name);
        if (!source.startsWith("{")) {
            throw ApiException.createFieldError(getQualifiedName(name), "an object", source);
        }
        return new JsonFields(getQualifiedName(name) + ".", source);
    }

    boolean isPresent(String name) {
        return !sources.getOrDefault(name, "null").equals("null");
    }

    /** Returns an array of strings that satisfy {@code isValid}, which {@code requirement} describes. */
    List<String> requireStrings(String name, int maxCount, Predicate<String> isValid, String requirement) {
        String source = requireSource(name);
        List<String> values = new ArrayList<>();
        try (JsonParser parser = FACTORY.createParser(source)) {
            if (parser.nextToken() != JsonToken.START_ARRAY) {
                throw ApiException.createFieldError(getQualifiedName(name), "an array of strings", source);
            }
            while (parser.nextToken() != JsonToken.END_ARRAY) {
                if (values.size() == maxCount) {
                    throw new ApiException(
                            ErrorCode.INVALID_FIELD,
                            getQualifiedName(name) + " must have at most " + maxCount + " elements");
                }
                if (!parser.hasToken(JsonToken.VALUE_STRING) || !isValid.test(parser.getText())) {
                    String quote = parser.hasToken(JsonToken.VALUE_STRING) ? "\"" : "";
                    throw ApiException.createFieldError(
                            getQualifiedName(name) + "[" + values.size() + "]",
                            requirement,
                            quote + parser.getText() + quote);
                }
                values.add(parser.getText());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return values;
    }

    /** Returns {@link Long#MIN_VALUE} unless {@code source} is a number whose value is a 32-bit integer. */
    private static long parseInteger(String source) {
        try {
            return new BigDecimal(source).intValueExact();
        } catch (NumberFormatException | ArithmeticException e) {
            return Long.MIN_VALUE;
        }
    }

    private String readSource(JsonParser parser, String name) throws IOException {
        JsonToken token = parser.nextToken();
        int startOffset = (int) parser.currentTokenLocation().getCharOffset();
        int depth = token.isStructStart() ? 1 : 0;
        while (depth > 0) {
            token = parser.nextToken();
            if (token.isStructEnd()) {
                depth--;
            } else if (token.isStructStart() && ++depth > HostLimits.MAX_PROMPT_DEPTH) {
                throw new ApiException(
                        ErrorCode.INVALID_FIELD,
                        getQualifiedName(name) + " must be at most " + HostLimits.MAX_PROMPT_DEPTH + " levels deep");
            }
        }
        parser.finishToken();
        return json.substring(startOffset, (int) parser.currentLocation().getCharOffset());
    }

    private String getQualifiedName(String name) {
        return namePrefix + ApiException.truncateValue(name);
    }
}
