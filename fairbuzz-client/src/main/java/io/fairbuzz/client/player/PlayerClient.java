package io.fairbuzz.client.player;

import io.netty.channel.EventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollEventLoopGroup;
import io.netty.channel.nio.NioEventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;

/** Runs player sessions over WebSockets on one Netty event loop. */
public final class PlayerClient extends AbstractPlayerClient {
    private final EventLoop eventLoop = createEventLoop();
    private final WebSocketConnector connector = new WebSocketConnector(eventLoop);
    private final Scheduler timers = new EventLoopScheduler(eventLoop, this::getTimeMicros);

    @Override
    public WebSocketConnector getConnector() {
        return connector;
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

    @Override
    public void close() {
        try {
            // A loop that shuts down closes its channels before it runs the remaining tasks, such as a leave.
            execute(() -> eventLoop.parent().shutdownGracefully(0, 1, TimeUnit.SECONDS));
        } catch (RejectedExecutionException alreadyClosed) {
            return;
        }
        if (!eventLoop.inEventLoop()) {
            eventLoop.terminationFuture().awaitUninterruptibly();
        }
    }

    private static EventLoop createEventLoop() {
        ThreadFactory threads = new DefaultThreadFactory("player-client", true);
        return (Epoll.isAvailable() ? new EpollEventLoopGroup(1, threads) : new NioEventLoopGroup(1, threads)).next();
    }
}
