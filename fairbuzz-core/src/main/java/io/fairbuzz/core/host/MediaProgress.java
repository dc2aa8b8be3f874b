package io.fairbuzz.core.host;

/** How many of a room's players who are not away have, and have not, reported that they hold the announced media. */
public record MediaProgress(int loadedCount, int pendingCount) {
    public static final MediaProgress NO_PLAYERS = new MediaProgress(0, 0);
}
