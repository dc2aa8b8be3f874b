package io.fairbuzz.loadtest.generator;

import io.fairbuzz.loadtest.report.CpuCosts;
import io.fairbuzz.loadtest.report.ServerUsage;
import io.fairbuzz.loadtest.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Samples the CPU time of the nodes and the workers around each round's burst. */
record CpuSampler(Workload workload, List<Long> nodePids, List<Long> workerPids) {
    private static final long SAMPLE_MICROS = 2_000_000;

    /** Sampling must not delay the opening, nor miss its start. */
    private static final long BURST_LEAD_MICROS = 20_000;

    private static final long IDLE_LEAD_MICROS = 3_000_000;

    /** With a shorter interval, the work that nodes postpone until after a burst falls into the idle sample. */
    private static final long MIN_IDLE_ROUND_INTERVAL_MICROS = 9_000_000;

    /** Blocks until 2 s after the start of the last round. Measures nothing with faults, which replace processes. */
    CpuCosts measureCosts(long startAt) throws InterruptedException {
        if (!workload.faults().isEmpty() || workload.roundIntervalMicros() < SAMPLE_MICROS) {
            return CpuCosts.UNMEASURED;
        }
        List<Sample> bursts = new ArrayList<>();
        List<Sample> idlePeriods = new ArrayList<>();
        for (int round = 1; round <= workload.roundCount(); round++) {
            long roundAt = startAt + workload.getRoundStartMicros(round);
            if (round > 1 && workload.roundIntervalMicros() >= MIN_IDLE_ROUND_INTERVAL_MICROS) {
                idlePeriods.add(takeSample(roundAt - IDLE_LEAD_MICROS));
            }
            bursts.add(takeSample(roundAt - BURST_LEAD_MICROS));
        }
        return new CpuCosts(
                computeMedianMicros(bursts.stream().map(Sample::serverTime).toList()),
                computeMedianMicros(bursts.stream().map(Sample::generatorTime).toList()),
                computeMedianMicros(idlePeriods.stream()
                        .map(sample -> sample.serverTime().dividedBy(SAMPLE_MICROS / 1_000_000))
                        .toList()));
    }

    private record Sample(Duration serverTime, Duration generatorTime) {}

    private Sample takeSample(long fromAt) throws InterruptedException {
        RunClock.sleepUntil(fromAt);
        Sample first = new Sample(ServerUsage.sumCpuTime(nodePids), ServerUsage.sumCpuTime(workerPids));
        RunClock.sleepUntil(fromAt + SAMPLE_MICROS);
        return new Sample(
                ServerUsage.sumCpuTime(nodePids).minus(first.serverTime()),
                ServerUsage.sumCpuTime(workerPids).minus(first.generatorTime()));
    }

    /** Returns null for nodes on other machines, whose time is 0. */
    private @Nullable Double computeMedianMicros(List<Duration> times) {
        long[] nanos = times.stream().mapToLong(Duration::toNanos).sorted().toArray();
        if (nanos.length == 0 || nanos[nanos.length - 1] <= 0 || workload.playerCount() == 0) {
            return null;
        }
        double medianNanos = (nanos[(nanos.length - 1) / 2] + nanos[nanos.length / 2]) / 2.0;
        return Math.rint(medianNanos / 100 / workload.playerCount()) / 10;
    }
}
