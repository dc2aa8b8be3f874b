package io.fairbuzz.client.player;

import io.fairbuzz.protocol.player.ClientMessage;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Runs any number of player sessions over WebSockets on one thread. Listeners are called on that thread; other threads
 * call a session through {@link #execute}.
 */
public final class PlayerClient implements Scheduler, Executor, AutoCloseable {
    private final long originNanos = System.nanoTime();
    private final EventLoop eventLoop = new MultiThreadIoEventLoopGroup(
                    1,
                    new DefaultThreadFactory("player-client", true),
                    Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory())
            .next();
    private final WebSocketConnector connector = new WebSocketConnector(eventLoop);
    private final Scheduler timers = new EventLoopScheduler(eventLoop, this::getTimeMicros);

    public WebSocketConnector getConnector() {
        return connector;
    }

    /** Starts a new session with the {@code token} and {@code endpoints} that the host API issued. */
    public PlayerSession joinRoom(String token, List<String> endpoints, PlayerListener listener) {
        return joinRoom(token, endpoints, listener, connector);
    }

    /** Starts a new session on {@code sessionConnector}, which decorates {@link #getConnector()}. */
    public PlayerSession joinRoom(
            String token, List<String> endpoints, PlayerListener listener, Connector sessionConnector) {
        ClientMessage.Join join =
                new ClientMessage.Join(token, UUID.randomUUID().toString());
        PlayerSession session =
                new PlayerSession(join, endpoints, sessionConnector, this, new SplittableRandom(), listener);
        execute(session::start);
        return session;
    }

    @Override
    public long getTimeMicros() {
        return (System.nanoTime() - originNanos) / 1000;
    }

    @Override
    public void scheduleAt(long dueMicros, Runnable task) {
        if (eventLoop.inEventLoop()) {
            timers.scheduleAt(dueMicros, task);
        } else {
            execute(() -> timers.scheduleAt(dueMicros, task));
        }
    }

    @Override
    public void execute(Runnable task) {
        eventLoop.execute(task);
    }

    /** Drops every connection. The players keep their seats. */
    @Override
    public void close() {
        eventLoop.parent().shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }
}
