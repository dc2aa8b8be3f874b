package io.fairbuzz.client.player;

/**
 * Whether a session keeps a second connection, to another node, on which it plays on without a reconnect if a node
 * fails. That saves four round trips, and doubles the player's connections and frames, so it is off by default. Turn it
 * on where the cluster has that capacity. See journal/java-clients.md.
 */
public enum StandbyMode {
    OFF,
    /** Only while the latest WebSocket handshake took at least 600 ms. */
    SLOW_LINKS,
    ALWAYS
}
