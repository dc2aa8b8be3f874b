package io.fairbuzz.loadtest.generator;

import io.fairbuzz.client.player.Connection;
import io.fairbuzz.client.player.Scheduler;
import io.fairbuzz.loadtest.link.DelayedConnection;
import io.fairbuzz.loadtest.link.DelayedConnector;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** The connections of one player, over all of the player's sessions. Confined to the player's {@link PlayerLoop}. */
final class PlayerNetwork {
    /** Holds new connections to the matching endpoints. */
    private record DialStall(Predicate<String> matchesEndpoint, long endAt) {}

    private final DelayedConnector connector;
    private final Scheduler scheduler;
    private final List<DelayedConnection> connections = new ArrayList<>(2);
    private final List<DialStall> dialStalls = new ArrayList<>(0);

    PlayerNetwork(DelayedConnector connector) {
        this.connector = connector;
        this.scheduler = connector.scheduler();
    }

    /** Includes the silent connections, whose sockets stay open. */
    List<DelayedConnection> getConnections() {
        return connections;
    }

    long countJoinedConnections() {
        return connections.stream().filter(DelayedConnection::isJoined).count();
    }

    DelayedConnection openConnection(String url, Connection.Listener listener) {
        connections.removeIf(DelayedConnection::isClosed);
        DelayedConnection connection = connector.openConnection(url, listener);
        connections.add(connection);
        dialStalls.removeIf(stall -> stall.endAt() <= scheduler.getTimeMicros());
        for (DialStall stall : dialStalls) {
            if (stall.matchesEndpoint().test(url)) {
                connection.stallUntil(stall.endAt());
            }
        }
        return connection;
    }

    void stallNewConnections(Predicate<String> matchesEndpoint, long endAt) {
        dialStalls.add(new DialStall(matchesEndpoint, endAt));
    }

    /** Stalls the joined connection that {@code selector}, from 0 to 1, selects. */
    void stallOneConnection(double selector, long endAt) {
        List<DelayedConnection> joined =
                connections.stream().filter(DelayedConnection::isJoined).toList();
        if (!joined.isEmpty()) {
            joined.get((int) (selector * joined.size())).stallUntil(endAt);
        }
    }

    /** Loses every frame of the present connections, and holds new ones until {@code endAt}. */
    void disconnectUntil(long endAt) {
        silenceConnections();
        stallNewConnections(_ -> true, endAt);
    }

    void silenceConnections() {
        connections.forEach(DelayedConnection::goSilent);
    }

    void closeForUnload() {
        connections.forEach(DelayedConnection::closeForUnload);
    }

    /** Closes the sockets without a close frame, as the kernel does for a process that has crashed. */
    void abortConnections() {
        connections.forEach(connection -> connection.close(Connection.ABNORMAL_CLOSURE));
    }
}
