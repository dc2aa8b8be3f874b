package io.fairbuzz.client.player;

import io.fairbuzz.protocol.player.CloseCodes;
import io.fairbuzz.protocol.player.ServerMessage;
import java.util.concurrent.CompletableFuture;

/** Probes an endpoint with a connection that never joins. Only browsers throttle connections after a failed handshake. */
public final class HandshakeProbe implements Connection.Listener {
    private final CompletableFuture<Boolean> result = new CompletableFuture<>();

    private HandshakeProbe() {}

    /** Implements {@link Connector#probeEndpoint}. */
    public static CompletableFuture<Boolean> probeEndpoint(Connector connector, String endpoint) {
        HandshakeProbe probe = new HandshakeProbe();
        Connection connection = connector.openConnection(endpoint, probe);
        probe.result.whenComplete((isAvailable, failure) -> connection.close(CloseCodes.GOING_AWAY));
        return probe.result;
    }

    @Override
    public void onOpen() {
        result.complete(true);
    }

    @Override
    public void onMessage(ServerMessage message) {}

    @Override
    public void onClose(int closeCode) {
        result.complete(false);
    }
}
