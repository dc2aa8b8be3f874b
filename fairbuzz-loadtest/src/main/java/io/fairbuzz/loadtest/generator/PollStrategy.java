package io.fairbuzz.loadtest.generator;

import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Runs before each poll of one event loop. It bounds how long a frame waited in its socket, and runs low-priority
 * writes only while reads have no backlog.
 */
final class PollStrategy implements SelectStrategy {
    /** Bounds the time for which reads delay a due timer. */
    static final int MAX_EVENTS_PER_POLL = 64;

    /** The loop has a timer at this interval, so that a stall shows even while nothing else is due. */
    static final long TICK_MICROS = 10_000;

    private static final int MAX_DEFERRED_WRITES_PER_POLL = 16;

    /** At most one for each prompt read. */
    private final Queue<Runnable> deferredWrites = new ArrayDeque<>();

    /** The start of the last poll that left no socket unread; 0 from a blocking poll until the next clock read. */
    private long drainedAt;

    /** The value of {@link #drainedAt} before the current poll. */
    private long earliestArrivalAt;

    private boolean hasReadBacklog;

    private long nextTickAt = RunClock.getTimeMicros();

    /** The longest lag of a tick since {@link #earliestArrivalAt}, and the time at which that tick ran. */
    private long stallMicros;

    private long stallEndedAt;

    /** Returns the due time of the next tick. */
    long recordTick() {
        long nowMicros = RunClock.getTimeMicros();
        endBlockingPoll(nowMicros);
        if (stallEndedAt < earliestArrivalAt || nowMicros - nextTickAt > stallMicros) {
            stallMicros = nowMicros - nextTickAt;
            stallEndedAt = nowMicros;
        }
        nextTickAt = nowMicros + TICK_MICROS;
        return nextTickAt;
    }

    /** Returns the longest time for which the loop did not run while a frame read at {@code readAt} may have waited. */
    long computeStallMicros(long readAt) {
        return Math.max(readAt - nextTickAt, stallEndedAt >= earliestArrivalAt ? stallMicros : 0);
    }

    void deferWrite(Runnable write) {
        deferredWrites.add(write);
    }

    /** Returns an upper bound on the wait of a frame read at {@code readAt}, less a wake-up of at most one tick. */
    long computeReadLagMicros(long readAt) {
        endBlockingPoll(readAt);
        return readAt - earliestArrivalAt;
    }

    private void endBlockingPoll(long nowMicros) {
        if (drainedAt == 0) {
            drainedAt = Math.min(nowMicros, nextTickAt);
            earliestArrivalAt = drainedAt;
        }
    }

    @Override
    public int calculateStrategy(IntSupplier nonBlockingPoll, boolean hasTasks) throws Exception {
        endBlockingPoll(RunClock.getTimeMicros());
        earliestArrivalAt = drainedAt;
        int writeCount = hasReadBacklog ? 0 : Math.min(MAX_DEFERRED_WRITES_PER_POLL, deferredWrites.size());
        for (int index = 0; index < writeCount; index++) {
            deferredWrites.remove().run();
        }
        long pollStartedAt = RunClock.getTimeMicros();
        int eventCount = nonBlockingPoll.get();
        hasReadBacklog = eventCount >= MAX_EVENTS_PER_POLL;
        if (eventCount == 0 && writeCount == 0 && deferredWrites.isEmpty() && !hasTasks) {
            drainedAt = 0;
            return SELECT;
        }
        drainedAt = hasReadBacklog ? earliestArrivalAt : pollStartedAt;
        return eventCount;
    }
}
