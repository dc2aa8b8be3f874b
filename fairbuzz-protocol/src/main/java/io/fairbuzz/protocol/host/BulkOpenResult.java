package io.fairbuzz.protocol.host;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/** The HTTP status of one opening in a {@link BulkOpenResponse}, with the {@link Problem} fields of a failure. */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record BulkOpenResult(
        String roomId,
        int question,
        int status,
        @Nullable String code,
        @Nullable String detail) {}
