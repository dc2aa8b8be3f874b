package io.fairbuzz.protocol.host;

import java.util.List;

/** The body of {@code POST /v1/releases}. */
public record BulkReleaseRequest(List<OpenedQuestion> rooms) {}
