package io.fairbuzz.simulation;

import io.fairbuzz.client.player.Scheduler;

/** A monotonic clock with a random origin, which may be negative. Any two run within 0.1% of each other. */
final class DriftingClock implements Scheduler {
    private static final double MAX_DRIFT = 0.00049;
    private static final long MAX_ORIGIN_MICROS = 1L << 50;

    private final Simulator simulator;
    private final long originMicros;
    private final double rate;

    DriftingClock(Simulator simulator) {
        this.simulator = simulator;
        this.originMicros = simulator.random.nextLong(-MAX_ORIGIN_MICROS, MAX_ORIGIN_MICROS);
        this.rate = 1 + simulator.random.nextDouble(-MAX_DRIFT, MAX_DRIFT);
    }

    long convertToReading(long trueTime) {
        return originMicros + (long) (trueTime * rate);
    }

    @Override
    public long getTimeMicros() {
        return convertToReading(simulator.getTime());
    }

    @Override
    public void scheduleAt(long dueMicros, Runnable task) {
        simulator.scheduleAt(dueMicros <= getTimeMicros() ? 0 : (long) ((dueMicros - originMicros) / rate) + 2, task);
    }
}
