package io.fairbuzz.protocol.host;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The response of {@code POST /v1/fencing-tokens}: the requested rooms, grouped by the token that they share. */
public record FencingGroups(List<Group> groups) {
    /** {@code fencingToken} is null if the rooms do not exist, or until every node runs release 0.4.0. */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    public record Group(List<String> roomIds, @Nullable String fencingToken) {}
}
