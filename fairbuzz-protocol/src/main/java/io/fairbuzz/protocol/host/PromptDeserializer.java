package io.fairbuzz.protocol.host;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import java.io.IOException;
import java.math.BigDecimal;

/** Reads any JSON value. A number whose exponent exceeds the range of {@link BigDecimal} becomes a raw value. */
final class PromptDeserializer extends JsonDeserializer<JsonNode> {
    @Override
    public JsonNode deserialize(JsonParser parser, DeserializationContext context) throws IOException {
        if (parser.hasToken(JsonToken.START_OBJECT)) {
            ObjectNode object = context.getNodeFactory().objectNode();
            for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
                parser.nextToken();
                object.set(name, deserialize(parser, context));
            }
            return object;
        }
        if (parser.hasToken(JsonToken.START_ARRAY)) {
            ArrayNode array = context.getNodeFactory().arrayNode();
            while (parser.nextToken() != JsonToken.END_ARRAY) {
                array.add(deserialize(parser, context));
            }
            return array;
        }
        if (parser.hasToken(JsonToken.VALUE_NUMBER_FLOAT) && !isDecimal(parser.getText())) {
            return context.getNodeFactory().rawValueNode(new RawValue(parser.getText()));
        }
        return context.readTree(parser);
    }

    @Override
    public JsonNode getNullValue(DeserializationContext context) {
        return context.getNodeFactory().nullNode();
    }

    private static boolean isDecimal(String number) {
        try {
            return new BigDecimal(number).precision() > 0;
        } catch (NumberFormatException e) {
            return false;
        }
    }
}
