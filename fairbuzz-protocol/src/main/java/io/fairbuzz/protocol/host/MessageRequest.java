package io.fairbuzz.protocol.host;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The body of {@code POST /v1/messages}, or without {@code roomIds} of a room's or show's {@code PUT .../message}. */
public record MessageRequest(
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<String> roomIds, JsonNode message) {}
