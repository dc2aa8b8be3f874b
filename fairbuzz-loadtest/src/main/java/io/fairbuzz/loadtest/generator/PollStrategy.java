package io.fairbuzz.loadtest.generator;

import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/** Polls the sockets of one event loop, and runs low-priority writes only while reads have no backlog. */
final class PollStrategy implements SelectStrategy {
    private static final int MAX_DEFERRED_WRITES_PER_POLL = 16;

    /**
     * Far below the number of reads in one poll, so that started joins finish before more start. Otherwise, after an outage,
     * all attempts share the thread evenly and all time out.
     */
    static final int MAX_DIALS_PER_POLL = 4;

    /** At most one for each prompt or ping read. */
    private final Queue<Runnable> deferredWrites = new ArrayDeque<>();

    private final Queue<BooleanSupplier> pendingDials = new ArrayDeque<>();
    private BooleanSupplier socketReader = () -> false;
    private boolean hasReadBacklog;

    /** {@code reader} reads some established sockets, and returns whether ready ones remain. */
    void setSocketReader(BooleanSupplier reader) {
        socketReader = reader;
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

        hasReadBacklog = socketReader.getAsBoolean();
        boolean hasWork = hasReadBacklog || dialCount > 0 || !deferredWrites.isEmpty() || hasTasks;
        return hasWork ? nonBlockingPoll.get() : SELECT;
    }
}
