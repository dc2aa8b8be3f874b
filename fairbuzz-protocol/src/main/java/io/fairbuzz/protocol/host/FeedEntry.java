package io.fairbuzz.protocol.host;

import org.jspecify.annotations.Nullable;

/** The summary of one ruling in a feed. */
public record FeedEntry(
        String roomId, int question, @Nullable String winner, String digest) {}
