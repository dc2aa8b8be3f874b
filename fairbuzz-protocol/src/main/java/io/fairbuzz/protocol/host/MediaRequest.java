package io.fairbuzz.protocol.host;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The body of {@code POST /v1/media}, or without {@code roomIds} of {@code PUT /v1/rooms/{room_id}/media}. */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record MediaRequest(@Nullable List<String> roomIds, List<String> urls) {}
