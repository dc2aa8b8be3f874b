package io.fairbuzz.client.player;

import io.fairbuzz.protocol.player.ClientMessage;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Executor;

/**
 * Runs any number of player sessions on one thread, over a subclass's transport. Listeners are called on that thread;
 * other threads call a session through {@link #execute}. The methods of this class are thread-safe.
 */
public abstract class AbstractPlayerClient implements Scheduler, Executor, AutoCloseable {
    private final long originNanos = System.nanoTime();

    public abstract Connector getConnector();

    /** Starts a new session with the {@code token} and {@code endpoints} that the host API issued. */
    public final PlayerSession joinRoom(String token, List<String> endpoints, PlayerListener listener) {
        return joinRoom(token, endpoints, listener, getConnector());
    }

    /** Starts a new session on {@code sessionConnector}, which decorates {@link #getConnector()}. */
    public final PlayerSession joinRoom(
            String token, List<String> endpoints, PlayerListener listener, Connector sessionConnector) {
        ClientMessage.Join join =
                new ClientMessage.Join(token, UUID.randomUUID().toString());
        PlayerSession session = new PlayerSession(join, endpoints, sessionConnector, this, listener);
        execute(session::start);
        return session;
    }

    @Override
    public final long getTimeMicros() {
        return (System.nanoTime() - originNanos) / 1000;
    }

    @Override
    public final long getWallClockOffsetMicros() {
        return System.currentTimeMillis() * 1000 - getTimeMicros();
    }

    /** Drops every connection. The players keep their seats. */
    @Override
    public abstract void close();
}
