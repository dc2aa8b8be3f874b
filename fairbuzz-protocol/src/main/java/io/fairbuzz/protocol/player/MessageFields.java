package io.fairbuzz.protocol.player;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import io.fairbuzz.protocol.host.HostLimits;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The protocol's fields of one JSON object, read in one streaming pass. A value is validated only when it is
 * requested, because {@code type} may come last and a field of another message type counts as unknown.
 */
final class MessageFields {
    /** The wire name of a field is its lower-case constant name. */
    enum Field {
        TYPE,
        TOKEN,
        SESSION_ID,
        EXPLICIT_LEAVE,
        ACCEPTS_TIMEOUTS,
        ID,
        UNLOADING,
        QUESTION,
        STAMP,
        REACTION_US,
        CHOICE,
        ROOM_ID,
        PLAYER_ID,
        ENDPOINTS,
        NEXT_MS,
        PROMPT,
        ANSWER_WINDOW_MS,
        ELAPSED_US,
        ELIGIBLE,
        CUTOFF_US,
        REASON,
        DETAIL,
        DIGEST,
        WINNER,
        RANKED_COUNT,
        TOP,
        YOU,
        STATUS,
        RANK,
        CODE,
        ENDPOINT,
        ROLE,
        WINNER_ENTRY,
        CLOSE_REASON,
        CORRECT,
        PASSED,
        LATE,
        JUDGEMENT_COUNT,
        VOIDED,
        DISQUALIFIED,
        REVISION,
        URLS,
        MESSAGE,
        NODE,
        STANDBY,
        MAIN_NODE,
        STANDBY_ENDPOINTS,
        STANDBY_PERMIT,
        REPLY_MS,
        PROMOTION_MS,
        RESPONDED_COUNT,
        PLAYER_COUNT,
        REMAINING_MS,
        SHOW,
        SHOW_ID,
        CORRECT_COUNT,
        CHOICE_COUNTS,
        REVEAL,
        CORRECT_CHOICES,
        OTHER_COUNT,
        COUNT,
        AWAITS_GRADING,
        CORRECT_PLAYERS,
        POINTS,
        ROOM_RANKED_COUNT,
        ROOM_RANK;

        String getWireName() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** Above the 32 levels of a prompt plus its envelope. */
    private static final int MAX_NESTING_DEPTH = 64;

    /** The length of {@link Long#MIN_VALUE} in decimal. */
    private static final int MAX_INTEGER_LENGTH = 20;

    /** Names are not canonicalized: the sender chooses them, and each new one would copy the shared symbol table. */
    private static final JsonFactory JSON_FACTORY = JsonFactory.builder()
            .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(MAX_NESTING_DEPTH)
                    .maxNumberLength(HostLimits.MAX_PROMPT_BYTES)
                    .build())
            .build();

    private static final Map<String, Field> FIELDS_BY_NAME = new HashMap<>();

    /** Stands for a value that no field accepts: a fraction, an integer beyond 64 bits, or a repeated field. */
    private static final Object INVALID_VALUE = new Object();

    static {
        for (Field field : Field.values()) {
            FIELDS_BY_NAME.put(field.getWireName(), field);
        }
    }

    private final Map<Field, Object> values = new EnumMap<>(Field.class);

    private MessageFields() {}

    static MessageFields parse(byte[] bytes, int offset, int length) throws MalformedMessageException {
        CharBuffer text = decodeText(bytes, offset, length);
        char[] source = text.array();
        try (JsonParser parser = JSON_FACTORY.createParser(source, 0, text.length())) {
            if (parser.nextToken() == JsonToken.START_OBJECT) {
                MessageFields fields = readObject(parser, source);
                if (parser.nextToken() == null) {
                    return fields;
                }
            }
        } catch (IOException e) {
            // Reported below. Jackson's message is omitted because it quotes the input.
        }
        throw new MalformedMessageException(
                MalformedMessageException.INVALID_JSON,
                "a frame must be one JSON object, at most " + MAX_NESTING_DEPTH + " levels deep");
    }

    private static CharBuffer decodeText(byte[] bytes, int offset, int length) throws MalformedMessageException {
        try {
            return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes, offset, length));
        } catch (CharacterCodingException e) {
            throw new MalformedMessageException(MalformedMessageException.INVALID_JSON, "a frame must be valid UTF-8");
        }
    }

    /** Returns false for an absent field and for {@code null}. */
    boolean hasValue(Field field) {
        return values.get(field) != null;
    }

    String getString(Field field) throws MalformedMessageException {
        return getValue(field, String.class, "a string");
    }

    @Nullable
    String getOptionalString(Field field) throws MalformedMessageException {
        return hasValue(field) ? getString(field) : null;
    }

    @Nullable
    Boolean getOptionalBoolean(Field field) throws MalformedMessageException {
        return hasValue(field) ? getValue(field, Boolean.class, "a boolean") : null;
    }

    boolean getBoolean(Field field, boolean defaultValue) throws MalformedMessageException {
        Boolean value = getOptionalBoolean(field);
        return value == null ? defaultValue : value;
    }

    long getLong(Field field, long minimum, long maximum) throws MalformedMessageException {
        if (values.get(field) instanceof Long value && value >= minimum && value <= maximum) {
            return value;
        }
        throw createFieldError(field, "an integer from " + minimum + " to " + maximum);
    }

    int getInt(Field field) throws MalformedMessageException {
        return (int) getLong(field, Integer.MIN_VALUE, Integer.MAX_VALUE);
    }

    @Nullable
    Integer getOptionalInt(Field field) throws MalformedMessageException {
        return hasValue(field) ? getInt(field) : null;
    }

    long getMicros(Field field) throws MalformedMessageException {
        return getLong(field, 0, PlayerProtocol.MAX_REACTION_MICROS);
    }

    <T> T getValue(Field field, Class<T> type, String expectation) throws MalformedMessageException {
        Object value = values.get(field);
        if (value == null || !type.isInstance(value)) {
            throw createFieldError(field, expectation);
        }
        return type.cast(value);
    }

    <T> List<T> getList(Field field, Class<T> elementType, String expectation) throws MalformedMessageException {
        List<T> elements = new ArrayList<>();
        for (Object element : getValue(field, List.class, expectation)) {
            if (!elementType.isInstance(element)) {
                throw createFieldError(field, expectation);
            }
            elements.add(elementType.cast(element));
        }
        return elements;
    }

    static MalformedMessageException createFieldError(Field field, String expectation) {
        return new MalformedMessageException(
                MalformedMessageException.INVALID_FIELD,
                field.getWireName() + " must occur once and be " + expectation);
    }

    private static MessageFields readObject(JsonParser parser, char[] source) throws IOException {
        MessageFields fields = new MessageFields();
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
            Field field = FIELDS_BY_NAME.get(name);
            parser.nextToken();
            if (field == null) {
                parser.skipChildren();
                continue;
            }
            Object value = field == Field.PROMPT || field == Field.MESSAGE
                    ? readRawValue(parser, source)
                    : readValue(parser, source);
            fields.values.put(field, fields.values.containsKey(field) ? INVALID_VALUE : value);
        }
        return fields;
    }

    private static @Nullable Object readValue(JsonParser parser, char[] source) throws IOException {
        return switch (parser.currentToken()) {
            case VALUE_STRING -> parser.getText();
            case VALUE_NUMBER_INT ->
                parser.getTextLength() > MAX_INTEGER_LENGTH
                                || parser.getNumberType() == JsonParser.NumberType.BIG_INTEGER
                        ? INVALID_VALUE
                        : parser.getLongValue();
            case VALUE_TRUE, VALUE_FALSE -> parser.getBooleanValue();
            case VALUE_NULL -> null;
            case START_OBJECT -> readObject(parser, source);
            case START_ARRAY -> {
                List<@Nullable Object> elements = new ArrayList<>();
                while (parser.nextToken() != JsonToken.END_ARRAY) {
                    elements.add(readValue(parser, source));
                }
                yield elements;
            }
            default -> INVALID_VALUE;
        };
    }

    /** Returns the source text of the current value. */
    private static String readRawValue(JsonParser parser, char[] source) throws IOException {
        int startIndex = (int) parser.currentTokenLocation().getCharOffset();
        parser.skipChildren().finishToken();
        int endIndex = (int) parser.currentLocation().getCharOffset();
        return new String(source, startIndex, endIndex - startIndex);
    }
}
