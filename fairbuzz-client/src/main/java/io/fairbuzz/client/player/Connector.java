package io.fairbuzz.client.player;

/** Opens connections for a session. */
@FunctionalInterface
public interface Connector {
    /** Starts to connect. {@code listener} is called on the thread that owns the session, never within this call. */
    Connection openConnection(String endpoint, Connection.Listener listener);

    /** Starts a standby connection. It becomes a main one when the session sends {@code promote} on it. */
    default Connection openStandbyConnection(String endpoint, Connection.Listener listener) {
        return openConnection(endpoint, listener);
    }
}
