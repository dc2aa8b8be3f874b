package io.fairbuzz.protocol.host;

import java.util.List;

/** The response of {@code POST /v1/media} and {@code POST /v1/messages}. Every room that is not in {@code failures} has the announcement. */
public record BulkMediaResponse(List<Failure> failures) {
    /** A room that is unknown, closed, deleted or restored, with the fields of its {@link Problem}. */
    public record Failure(String roomId, int status, String code, String detail) {}
}
