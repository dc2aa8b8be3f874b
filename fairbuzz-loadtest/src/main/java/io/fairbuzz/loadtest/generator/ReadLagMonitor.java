package io.fairbuzz.loadtest.generator;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.socket.DatagramPacket;
import io.netty.channel.socket.nio.NioDatagramChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Bounds how long a frame waited in a socket of one event loop. A frame arrived after the last poll that left no socket
 * unread. During a backlog there is no such poll, so the loop sends itself a datagram: ready sockets are polled in FIFO
 * order, and every frame that is read after the datagram arrived after it. Confined to the loop.
 */
final class ReadLagMonitor extends SimpleChannelInboundHandler<DatagramPacket> {
    /** A timer at this interval reveals a stall even while nothing else is due. */
    private static final long TICK_MICROS = 10_000;

    private static final long PEAK_RETENTION_MICROS = 3_000_000;

    /** Non-null while no datagram is in flight. */
    private @Nullable Channel idleProbeChannel;

    /** Every frame that arrived before this time has been polled. 0 from a blocking poll until the next clock read. */
    private long drainedAt;

    /** The value of {@link #drainedAt} before the current poll. */
    private long earliestArrivalAt;

    private long nextTickAt = Long.MAX_VALUE;

    /** The longest lag of a tick since {@link #earliestArrivalAt}, which ended at {@link #stallEndedAt}. */
    private long stallMicros;

    private long stallEndedAt;
    private long recentPeakMicros;
    private long recentPeakAt;

    /** Blocks, so it must be called outside {@code eventLoop}. */
    void startMonitoring(EventLoop eventLoop) {
        new Bootstrap()
                .group(eventLoop)
                .channel(Epoll.isAvailable() ? EpollDatagramChannel.class : NioDatagramChannel.class)
                .handler(this)
                .bind(InetAddress.getLoopbackAddress(), 0)
                .syncUninterruptibly();
    }

    void recordPoll(long startedAt, boolean hasBacklog) {
        endBlockingPoll(startedAt);
        earliestArrivalAt = drainedAt;
        if (!hasBacklog) {
            drainedAt = startedAt;
        } else if (idleProbeChannel != null) {
            InetSocketAddress address = (InetSocketAddress) idleProbeChannel.localAddress();
            idleProbeChannel.writeAndFlush(new DatagramPacket(Unpooled.copyLong(startedAt), address));
            idleProbeChannel = null;
        }
    }

    void recordBlockingPoll() {
        drainedAt = 0;
    }

    /** Returns an upper bound on the wait of a frame read at {@code readAt}, less a wake-up of at most one tick. */
    long computeReadLagMicros(long readAt) {
        endBlockingPoll(readAt);
        return readAt - earliestArrivalAt;
    }

    /** Returns the longest time for which the loop did not run while a frame read at {@code readAt} may have waited. */
    long computeStallMicros(long readAt) {
        return Math.max(readAt - nextTickAt, stallEndedAt >= earliestArrivalAt ? stallMicros : 0);
    }

    /** Returns the highest read lag of the last few seconds. */
    long getRecentPeakMicros() {
        return recentPeakMicros;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        idleProbeChannel = context.channel();
        runTick(context.channel().eventLoop());
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, DatagramPacket probe) {
        if (probe.sender().equals(context.channel().localAddress())) {
            endBlockingPoll(RunClock.getTimeMicros());
            drainedAt = Math.max(drainedAt, probe.content().readLong());
            idleProbeChannel = context.channel();
        }
    }

    private void runTick(EventLoop eventLoop) {
        long nowMicros = RunClock.getTimeMicros();
        endBlockingPoll(nowMicros);
        if (stallEndedAt < earliestArrivalAt || nowMicros - nextTickAt > stallMicros) {
            stallMicros = nowMicros - nextTickAt;
            stallEndedAt = nowMicros;
        }
        if (nowMicros - earliestArrivalAt >= recentPeakMicros || nowMicros - recentPeakAt > PEAK_RETENTION_MICROS) {
            recentPeakMicros = nowMicros - earliestArrivalAt;
            recentPeakAt = nowMicros;
        }
        nextTickAt = nowMicros + TICK_MICROS;
        eventLoop.schedule(() -> runTick(eventLoop), TICK_MICROS, TimeUnit.MICROSECONDS);
    }

    private void endBlockingPoll(long nowMicros) {
        if (drainedAt == 0) {
            drainedAt = Math.min(nowMicros, nextTickAt);
            earliestArrivalAt = drainedAt;
        }
    }
}
