package io.fairbuzz.server.gateway;

import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;

/**
 * Tracks the instant before which all input of one event loop has been read.
 *
 * <p>Each iteration starts with a non-blocking, level-triggered poll, and the clock is read before it. If that poll
 * returns a partial batch, it lists every socket that held input at that reading. A pause at any point can therefore
 * make {@link #getDrainedUntilMicros()} older than necessary, but never too recent.
 */
final class DrainTracker implements SelectStrategy {
    private final int maxEventCount;
    private long drainedUntilMicros = GatewayEventLoop.getNowMicros();
    private long completePollStartMicros = drainedUntilMicros;
    private boolean blockingAllowed;

    /** {@code maxEventCount} is the smallest result of a poll that may have omitted a ready socket. */
    DrainTracker(int maxEventCount) {
        this.maxEventCount = maxEventCount;
    }

    @Override
    public int calculateStrategy(IntSupplier nonBlockingPoll, boolean hasTasks) throws Exception {
        long pollStartMicros = GatewayEventLoop.getNowMicros();
        int eventCount = nonBlockingPoll.get();
        if (eventCount < maxEventCount) {
            completePollStartMicros = pollStartMicros;
        }
        return eventCount == 0 && blockingAllowed && !hasTasks ? SELECT : eventCount;
    }

    void setBlockingAllowed(boolean blockingAllowed) {
        this.blockingAllowed = blockingAllowed;
    }

    /** Records that every socket of the last poll has been read. */
    void completeIteration() {
        drainedUntilMicros = completePollStartMicros;
    }

    /** While a socket is being read, this is the earliest possible arrival of its input. */
    long getDrainedUntilMicros() {
        return drainedUntilMicros;
    }
}
