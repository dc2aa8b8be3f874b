package io.fairbuzz.protocol.host;

import java.util.List;

/** The response of {@code POST /v1/questions}, in the order of the request. */
public record BulkOpenResponse(List<BulkOpenResult> results) {}
