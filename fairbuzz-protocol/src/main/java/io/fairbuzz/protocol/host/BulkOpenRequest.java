package io.fairbuzz.protocol.host;

import java.util.List;

/** The body of {@code POST /v1/questions}, which opens {@code body} in each of {@code rooms}. */
public record BulkOpenRequest(List<BulkOpenRoom> rooms, QuestionBody body) {}
