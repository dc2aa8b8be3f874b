package io.fairbuzz.loadtest.generator;

import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/** Polls the sockets of one event loop, and runs low-priority writes only while reads have no backlog. */
final class PollStrategy implements SelectStrategy {
    /** Bounds the time for which reads delay a due timer. */
    static final int MAX_EVENTS_PER_POLL = 64;

    private static final int MAX_DEFERRED_WRITES_PER_POLL = 16;

    /**
     * Far below {@link #MAX_EVENTS_PER_POLL}, so that started joins finish before more start. Otherwise, after an outage,
     * all attempts share the thread evenly and all time out.
     */
    static final int MAX_DIALS_PER_POLL = 4;

    /** At most one for each prompt or ping read. */
    private final Queue<Runnable> deferredWrites = new ArrayDeque<>();

    private final Queue<BooleanSupplier> pendingDials = new ArrayDeque<>();
    private final ReadLagMonitor monitor;
    private boolean hasReadBacklog;

    PollStrategy(ReadLagMonitor monitor) {
        this.monitor = monitor;
    }

    void deferWrite(Runnable write) {
        deferredWrites.add(write);
    }

    /** {@code dial} returns false if its attempt has been abandoned. */
    void queueDial(BooleanSupplier dial) {
        pendingDials.add(dial);
    }

    @Override
    public int calculateStrategy(IntSupplier nonBlockingPoll, boolean hasTasks) throws Exception {
        int writeCount = hasReadBacklog ? 0 : Math.min(MAX_DEFERRED_WRITES_PER_POLL, deferredWrites.size());
        for (int index = 0; index < writeCount; index++) {
            deferredWrites.remove().run();
        }
        int dialCount = 0;
        while (dialCount < MAX_DIALS_PER_POLL && !pendingDials.isEmpty()) {
            dialCount += pendingDials.remove().getAsBoolean() ? 1 : 0;
        }

        long pollStartedAt = RunClock.getTimeMicros();
        int eventCount = nonBlockingPoll.get();
        hasReadBacklog = eventCount >= MAX_EVENTS_PER_POLL;
        monitor.recordPoll(pollStartedAt, hasReadBacklog);
        if (eventCount == 0 && writeCount == 0 && dialCount == 0 && deferredWrites.isEmpty() && !hasTasks) {
            monitor.recordBlockingPoll();
            return SELECT;
        }
        return eventCount;
    }
}
