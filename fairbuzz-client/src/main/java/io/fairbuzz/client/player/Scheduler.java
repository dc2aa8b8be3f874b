package io.fairbuzz.client.player;

/** A monotonic clock with timers. Tasks run on the thread that owns the session. */
public interface Scheduler {
    long getTimeMicros();

    /** Runs {@code task} once {@link #getTimeMicros()} has reached {@code dueMicros}, and never within this call. */
    void scheduleAt(long dueMicros, Runnable task);

    /** Returns by how much the client's own I/O is behind. A frame is overdue only this much later. */
    default long getLocalLagMicros() {
        return 0;
    }

    default void scheduleAfter(long delayMicros, Runnable task) {
        scheduleAt(getTimeMicros() + delayMicros, task);
    }
}
