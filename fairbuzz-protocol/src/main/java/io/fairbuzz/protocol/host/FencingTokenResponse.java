package io.fairbuzz.protocol.host;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/** The response of {@code GET .../fencing-token}. The token is null until every node is upgraded. */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record FencingTokenResponse(@Nullable String fencingToken) {}
