package io.fairbuzz.protocol.show;

/** The number of ranked answers with one choice. */
public record ChoiceCount(String choice, int count) {}
