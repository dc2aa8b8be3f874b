package io.fairbuzz.client.player;

import java.util.concurrent.CompletableFuture;

/** Opens connections for a session. */
@FunctionalInterface
public interface Connector {
    /** Starts to connect. {@code listener} is called on the thread that owns the session, never within this call. */
    Connection openConnection(String endpoint, Connection.Listener listener);

    /**
     * Tests whether {@code endpoint} is available, before a dial that may fail or displace another connection. The
     * result must complete on the thread that owns the session, which cancels it when it is no longer needed.
     *
     * @see HandshakeProbe
     */
    default CompletableFuture<Boolean> probeEndpoint(String endpoint) {
        return CompletableFuture.completedFuture(true);
    }
}
