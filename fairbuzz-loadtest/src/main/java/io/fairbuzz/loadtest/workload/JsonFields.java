package io.fairbuzz.loadtest.workload;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** A JSON object whose accessors throw an {@link IllegalArgumentException} that names the field's path and value. */
final class JsonFields {
    /** One day. */
    static final long MAX_MILLIS = 86_400_000;

    private final String prefix;
    private final ObjectNode node;

    JsonFields(String path, JsonNode node) {
        if (!(node instanceof ObjectNode object)) {
            throw new IllegalArgumentException((path.isEmpty() ? "the content" : path) + " must be a JSON object");
        }
        this.prefix = path.isEmpty() ? "" : path + ".";
        this.node = object;
    }

    ObjectNode getNode() {
        return node;
    }

    JsonFields allowOnly(String... names) {
        for (var field : node.properties()) {
            if (!List.of(names).contains(field.getKey())) {
                throw new IllegalArgumentException(
                        "unknown field " + prefix + field.getKey() + "; expected one of " + String.join(", ", names));
            }
        }
        return this;
    }

    boolean hasField(String name) {
        return node.hasNonNull(name);
    }

    String getString(String name) {
        return getValue(name, JsonNode::isTextual, "a string").textValue();
    }

    String getOneOf(String name, List<String> values) {
        return getValue(name, value -> value.isTextual() && values.contains(value.textValue()), "one of " + values)
                .textValue();
    }

    boolean getFlag(String name) {
        return hasField(name)
                && getValue(name, JsonNode::isBoolean, "true or false").booleanValue();
    }

    long getLong(String name) {
        return getValue(
                        name,
                        value -> value.canConvertToExactIntegral() && value.canConvertToLong(),
                        "a 64-bit integer")
                .longValue();
    }

    int getInt(String name, int min, int max) {
        return getValue(
                        name,
                        value -> value.canConvertToExactIntegral() && isInRange(value, min, max),
                        "an integer from " + min + " to " + max)
                .intValue();
    }

    double getNumber(String name, long min, long max) {
        return getValue(name, value -> isInRange(value, min, max), "a number from " + min + " to " + max)
                .doubleValue();
    }

    /** Returns 0 for an absent field. */
    double getOptionalNumber(String name, long min, long max) {
        return hasField(name) ? getNumber(name, min, max) : 0;
    }

    /** Converts a field in milliseconds. */
    long getMicros(String name, long minMillis) {
        return Math.round(getNumber(name, minMillis, MAX_MILLIS) * 1000);
    }

    long getOptionalMicros(String name, long minMillis) {
        return hasField(name) ? getMicros(name, minMillis) : 0;
    }

    /** Returns an empty object for an absent field. */
    JsonFields getObject(String name) {
        return new JsonFields(prefix + name, hasField(name) ? node.get(name) : node.objectNode());
    }

    /** Returns an empty list for an absent field. */
    List<JsonFields> getObjects(String name) {
        List<JsonFields> objects = new ArrayList<>();
        if (hasField(name)) {
            for (JsonNode element : getValue(name, JsonNode::isArray, "an array")) {
                objects.add(new JsonFields(prefix + name + "[" + objects.size() + "]", element));
            }
        }
        return objects;
    }

    List<String> getStrings(String name) {
        return getValue(
                        name,
                        value -> value.isArray() && value.valueStream().allMatch(JsonNode::isTextual),
                        "an array of strings")
                .valueStream()
                .map(JsonNode::textValue)
                .toList();
    }

    private static boolean isInRange(JsonNode value, long min, long max) {
        return value.isNumber() && value.doubleValue() >= (double) min && value.doubleValue() <= (double) max;
    }

    private JsonNode getValue(String name, Predicate<JsonNode> validator, String expectation) {
        JsonNode value = node.path(name);
        if (!validator.test(value)) {
            throw new IllegalArgumentException(prefix + name + " must be " + expectation + ", but is "
                    + (value.isMissingNode() ? "missing" : value));
        }
        return value;
    }
}
