package io.fairbuzz.core.link;

import io.fairbuzz.core.model.RoomSettings;

/** Timeouts that gateways and primaries must agree on. */
public final class LinkTimeouts {
    /** The longest gap between two batches in either direction of a healthy link. */
    public static final long HEARTBEAT_MICROS = 200_000;

    /** After this much silence a gateway looks for a new primary, and a primary counts time as lost to the service. */
    public static final long STALL_MICROS = 500_000;

    /** After this much silence a primary ends the link and starts its players' reconnect grace. */
    public static final long GATEWAY_LOST_MICROS = 1_500_000;

    /** The {@code next_ms} of every ping: the longest gap between two frames to a player. */
    public static final long MAX_FRAME_GAP_MICROS = 2_500_000;

    /** How long a client waits for an overdue frame before it joins its next endpoint. */
    private static final long CLIENT_OVERDUE_MICROS = 1_000_000;

    /** The longest pause between two connection attempts of a client. */
    private static final long CLIENT_BACKOFF_MICROS = 1_000_000;

    /** The longest time from the end of an outage until a client's next attempt. */
    public static final long MAX_RETRY_DELAY_MICROS = CLIENT_OVERDUE_MICROS + CLIENT_BACKOFF_MICROS;

    private LinkTimeouts() {}

    /** Returns the time that an outage can cost a client, whose timeouts and backoff grow with its length. */
    public static long addRetryDelay(long outageMicros) {
        return outageMicros + Math.min(outageMicros, MAX_RETRY_DELAY_MICROS);
    }

    /** Returns how long a client needs at most to notice a silent gateway and reach another one. */
    public static long getReconnectGraceMicros(RoomSettings settings) {
        return MAX_FRAME_GAP_MICROS + CLIENT_OVERDUE_MICROS + settings.maxLinkDelayMicros();
    }
}
