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
        PlayerSession session = createSession(token, endpoints, listener, sessionConnector);
        execute(session::startRejoin);
        return session;
    }

    /**
     * Like {@code joinRoom}, for a player who certainly has no seat yet. It dials the first endpoint alone for 4 s, which saves
     * the nodes handshakes when many players join at once. A seated player could miss a question in that time.
     */
    public final PlayerSession joinRoomFirstTime(String token, List<String> endpoints, PlayerListener listener) {
        return joinRoomFirstTime(token, endpoints, listener, getConnector());
    }

    /** Like the other overload, on {@code sessionConnector}. */
    public final PlayerSession joinRoomFirstTime(
            String token, List<String> endpoints, PlayerListener listener, Connector sessionConnector) {
        PlayerSession session = createSession(token, endpoints, listener, sessionConnector);
        execute(session::start);
        return session;
    }

    private PlayerSession createSession(
            String token, List<String> endpoints, PlayerListener listener, Connector sessionConnector) {
        ClientMessage.Join join =
                new ClientMessage.Join(token, UUID.randomUUID().toString(), true).withAcceptedTimeouts();
        return new PlayerSession(join, endpoints, sessionConnector, this, listener);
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
