package io.fairbuzz.loadtest.link;

import io.fairbuzz.client.player.Connection;
import io.fairbuzz.client.player.Connector;
import io.fairbuzz.client.player.Scheduler;

/** Puts a link with injected delay between a session and the connections of {@code transport}. */
public record DelayedConnector(Connector transport, Scheduler scheduler, LinkDelay delay, LinkObserver observer)
        implements Connector {

    public DelayedConnector(Connector transport, Scheduler scheduler, LinkDelay delay) {
        this(transport, scheduler, delay, new LinkObserver() {});
    }

    @Override
    public DelayedConnection openConnection(String endpoint, Connection.Listener listener) {
        DelayedConnection connection = new DelayedConnection(this, endpoint, listener);
        connection.startSetup();
        return connection;
    }
}
