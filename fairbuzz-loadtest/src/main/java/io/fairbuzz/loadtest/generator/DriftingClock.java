package io.fairbuzz.loadtest.generator;

import io.fairbuzz.client.player.Scheduler;

/** A player's own clock. It reads 0 at {@code originMicros} of {@code base}, and runs {@code rate} times as fast. */
record DriftingClock(Scheduler base, long originMicros, double rate) implements Scheduler {
    @Override
    public long getTimeMicros() {
        return (long) ((base.getTimeMicros() - originMicros) * rate);
    }

    @Override
    public long getLocalLagMicros() {
        return base.getLocalLagMicros();
    }

    @Override
    public void scheduleAt(long dueMicros, Runnable task) {
        // The 2 microseconds cover the truncation in both conversions.
        base.scheduleAt(originMicros + (long) (dueMicros / rate) + 2, task);
    }
}
