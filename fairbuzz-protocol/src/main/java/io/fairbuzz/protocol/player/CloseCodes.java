package io.fairbuzz.protocol.player;

/** WebSocket close codes of the player protocol. */
public final class CloseCodes {
    /** From a client, on its last connection: gives up the seat. */
    public static final int NORMAL = 1000;

    /** The close reason that tells a client's {@link #NORMAL} from a proxy's. */
    public static final String LEAVE_REASON = "leave";

    /** From a closing page or a proxy: ends the connection and keeps the seat. */
    public static final int GOING_AWAY = 1001;

    public static final int FRAME_TOO_LARGE = 1009;

    /** From a client: ends one connection of a session that continues. */
    public static final int SURPLUS = 4000;

    /**
     * The token gives no access. The client must not reconnect with it. The close reason is {@code banned}, {@code removed}, {@code room_closed} or
     * {@code token_expired}, or other text for an invalid token.
     */
    public static final int INVALID_TOKEN = 4001;

    public static final int TRY_NEXT_ENDPOINT = 4002;

    /** The reason with {@link #TRY_NEXT_ENDPOINT} for a standby that has reached the node of its main connection. */
    public static final String SAME_NODE_REASON = "same_node";

    /** The reason with {@link #TRY_NEXT_ENDPOINT} from a node that takes no standby now, or has dropped this one. */
    public static final String NO_STANDBY_REASON = "no_standby";

    /** The reason with {@link #TRY_NEXT_ENDPOINT} for a client without a seat, which no question awaits. */
    public static final String OVERLOADED_REASON = "overloaded";

    /** Another session of the player joined. The client must not reconnect. */
    public static final int REPLACED = 4003;

    /** Protocol violation, rate limit or slow consumer. */
    public static final int POLICY_VIOLATION = 4004;

    /** From a client: the session has ended, and the seat is kept. */
    public static final int SESSION_ENDED = 4005;

    /** The reason with {@link #SESSION_ENDED} from a page that may be reloading. */
    public static final String UNLOAD_REASON = "unload";

    private CloseCodes() {}

    /** Returns the close reason that a client sends with {@code closeCode}. */
    public static String getClientReason(int closeCode) {
        return closeCode == NORMAL ? LEAVE_REASON : "";
    }
}
