package io.fairbuzz.protocol.cluster;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Encodes the components of cluster records as JSON with snake_case names. Decoding ignores unknown fields. */
public final class ClusterJson {
    private static final ObjectMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .enable(MapperFeature.REQUIRE_SETTERS_FOR_GETTERS)
            .build();

    private ClusterJson() {}

    public static byte[] encodeValue(Object value) {
        return writeBytes(MAPPER.writer(), value);
    }

    public static byte[] encodeIndented(Object value) {
        return writeBytes(MAPPER.writerWithDefaultPrettyPrinter(), value);
    }

    /** Throws UncheckedIOException if {@code json} is malformed. */
    public static <T> T decodeValue(byte[] json, Class<T> type) {
        try {
            return MAPPER.readValue(json, type);
        } catch (IOException exception) {
            throw new UncheckedIOException(
                    "invalid " + type.getSimpleName() + ": " + exception.getMessage(), exception);
        }
    }

    private static byte[] writeBytes(ObjectWriter writer, Object value) {
        try {
            return writer.writeValueAsBytes(value);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
