package io.fairbuzz.core.gateway;

/** The part of a prompt that is equal for all of a room's players on one gateway; one instance serves them all. */
public record SharedPrompt(int question, String stamp, String promptJson, long answerWindowMicros) {}
