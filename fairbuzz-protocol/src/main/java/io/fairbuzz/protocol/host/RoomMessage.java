package io.fairbuzz.protocol.host;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;

/** The host's latest message to a room. At revision 0, and after it was cleared, {@code message} is the JSON value null. */
public record RoomMessage(
        int revision,
        @JsonDeserialize(using = PromptDeserializer.class) JsonNode message) {}
