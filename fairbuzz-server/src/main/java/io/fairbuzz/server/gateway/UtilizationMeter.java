package io.fairbuzz.server.gateway;

/**
 * Estimates the share of recent time in which an event loop has not waited for events. It uses wall time, so it includes
 * the time that the kernel, other threads and the hypervisor take from a loop with work.
 */
final class UtilizationMeter {
    /** Work that can wait gets only the time below this share. Queueing delays grow steeply above it. */
    static final double MAX_SPARE_UTILIZATION = 0.7;

    /** The time constant of the moving average. */
    private static final double TIME_CONSTANT_MICROS = 200_000;

    private double utilization;
    private long updatedAtMicros;

    UtilizationMeter(long nowMicros) {
        updatedAtMicros = nowMicros;
    }

    /** Records that the loop has worked until {@code startMicros}, and then waited until {@code endMicros}. */
    void recordWait(long startMicros, long endMicros) {
        utilization = computeUtilization(startMicros) * computeDecay(endMicros - startMicros);
        updatedAtMicros = endMicros;
    }

    boolean isBusy(long nowMicros) {
        return computeUtilization(nowMicros) > MAX_SPARE_UTILIZATION;
    }

    private double computeUtilization(long nowMicros) {
        return 1 - (1 - utilization) * computeDecay(nowMicros - updatedAtMicros);
    }

    private static double computeDecay(long durationMicros) {
        return Math.exp(-durationMicros / TIME_CONSTANT_MICROS);
    }
}
