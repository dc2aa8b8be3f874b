package io.fairbuzz.client.player;

/** A monotonic clock with timers. Tasks run on the thread that owns the session. */
public interface Scheduler {
    long getTimeMicros();

    /** Returns wall-clock time minus {@link #getTimeMicros()}. It grows while a device's sleep stops the latter. */
    default long getWallClockOffsetMicros() {
        return 0;
    }

    /** Runs {@code task} once {@link #getTimeMicros()} has reached {@code dueMicros}, and never within this call. */
    void scheduleAt(long dueMicros, Runnable task);

    /** Returns whether a hedge that has been due for {@code overdueMicros} must wait for the client's own I/O backlog. */
    default boolean postponeHedge(long overdueMicros) {
        return false;
    }

    default void scheduleAfter(long delayMicros, Runnable task) {
        scheduleAt(getTimeMicros() + delayMicros, task);
    }
}
