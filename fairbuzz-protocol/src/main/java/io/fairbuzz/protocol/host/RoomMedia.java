package io.fairbuzz.protocol.host;

import java.util.List;

/**
 * The sealed files that are announced to a room.
 *
 * @param revision counts the changes of {@code urls}
 * @param pendingCount the players who are not away and have not reported that they hold every file
 */
public record RoomMedia(int revision, List<String> urls, int loadedCount, int pendingCount) {}
