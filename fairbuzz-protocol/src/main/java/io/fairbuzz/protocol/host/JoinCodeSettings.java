package io.fairbuzz.protocol.host;

/**
 * The body of {@code PUT /v1/rooms/{room_id}/join-code}.
 *
 * @param locked whether only the devices that have joined get a token
 * @param nameSuffix follows the chosen name in each new player ID
 */
public record JoinCodeSettings(boolean locked, int maxPlayers, String nameSuffix) {
    public static final JoinCodeSettings DEFAULT = new JoinCodeSettings(false, 200, "");
    public static final int MAX_PLAYER_COUNT = 10_000;
    public static final int MAX_SUFFIX_BYTES = 32;
}
