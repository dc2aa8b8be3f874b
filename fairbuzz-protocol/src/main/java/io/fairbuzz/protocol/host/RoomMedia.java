package io.fairbuzz.protocol.host;

import java.util.List;

/** The sealed files that are announced to a room. {@code revision} counts the changes of {@code urls}. */
public record RoomMedia(int revision, List<String> urls) {}
