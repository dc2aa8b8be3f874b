package io.fairbuzz.protocol.show;

/** Limits and defaults of shows. Every range is inclusive. */
public final class ShowLimits {
    public static final int MAX_ROOM_COUNT = 10_000;
    public static final int MAX_EXPECTED_PLAYER_COUNT = 10_000_000;
    public static final int MAX_EXTRA_PLAYER_COUNT = 10_000;
    public static final int DEFAULT_RANKING_PAGE_SIZE = 100;

    private ShowLimits() {}
}
