package io.fairbuzz.loadtest.generator;

import io.fairbuzz.client.player.Scheduler;
import java.util.function.LongPredicate;

/** A player's own clock. It reads 0 at {@code originMicros} of {@code base}, and runs {@code rate} times as fast. */
record DriftingClock(Scheduler base, long originMicros, double rate, LongPredicate hedgePolicy) implements Scheduler {
    @Override
    public long getTimeMicros() {
        return (long) ((base.getTimeMicros() - originMicros) * rate);
    }

    @Override
    public boolean postponeHedge(long overdueMicros) {
        return hedgePolicy.test(overdueMicros);
    }

    @Override
    public void scheduleAt(long dueMicros, Runnable task) {
        // The 2 microseconds cover the truncation in both conversions.
        base.scheduleAt(originMicros + (long) (dueMicros / rate) + 2, task);
    }
}
