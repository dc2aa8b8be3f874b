package io.fairbuzz.protocol.host;

/**
 * The body of {@code POST /v1/rooms}.
 *
 * @param minAllowanceMs the shortest time that a silent player is awaited beyond the cutoff
 * @param maxLinkDelayMs the longest link delay that the room tolerates
 */
public record RoomSettings(int minAllowanceMs, int maxLinkDelayMs) {
    public static final RoomSettings DEFAULT =
            new RoomSettings(HostLimits.DEFAULT_MIN_ALLOWANCE_MS, HostLimits.DEFAULT_MAX_LINK_DELAY_MS);
}
