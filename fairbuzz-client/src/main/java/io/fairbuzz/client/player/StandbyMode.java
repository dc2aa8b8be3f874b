package io.fairbuzz.client.player;

/**
 * Whether a session keeps a second connection, to another node, if the server offers one. With it, the player continues
 * without a handshake after a node fails, and the room waits less long if the player falls silent. See
 * journal/decisions/standby-clients.md.
 */
public enum StandbyMode {
    OFF,
    /** Only while the main connection's WebSocket handshake took at least 600 ms. */
    SLOW_LINKS,
    /** The default. */
    ALWAYS
}
