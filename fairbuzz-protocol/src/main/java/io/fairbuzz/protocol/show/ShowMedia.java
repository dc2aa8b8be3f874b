package io.fairbuzz.protocol.show;

/** The response of {@code GET /v1/shows/{show_id}/media}: the sums of its rooms' {@link io.fairbuzz.protocol.host.RoomMedia}. */
public record ShowMedia(int loadedCount, int pendingCount) {}
