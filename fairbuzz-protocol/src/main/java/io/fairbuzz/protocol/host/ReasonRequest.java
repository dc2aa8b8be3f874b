package io.fairbuzz.protocol.host;

/** The body of a void, a disqualification or a ban. */
public record ReasonRequest(String reason) {}
