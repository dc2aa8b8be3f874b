package io.fairbuzz.protocol.host;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One room of a {@link BulkOpenRequest}. Unless it is null, {@code allowedPlayers} replaces the allowlist of the body. */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record BulkOpenRoom(
        String roomId, int question, @Nullable List<String> allowedPlayers) {}
