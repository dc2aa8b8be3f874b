package io.fairbuzz.simulation;

import io.fairbuzz.core.stream.GatewayStatus;
import io.fairbuzz.core.timing.SilenceMonitor.TrafficState;
import io.fairbuzz.core.timing.Timeouts;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Records what gateways have told one shard's replicas of their clients. {@link PathFaultRecorder} checks that against the frames. */
final class TrafficStateRecorder {
    /** A primary checks the statuses at intervals, and counts a whole interval as disturbed. */
    private static final long CHECK_INTERVAL_MICROS = 250_000;

    private record Interval(long startAt, long endAt) {}

    private final List<Long> massSilenceTimes = new ArrayList<>();

    /** The intervals in which no gateway reported client traffic, each with its backoff. */
    private final List<Interval> missingTrafficIntervals = new ArrayList<>();

    private final Map<GatewayLoop, Long> trafficUntilByGateway = new HashMap<>();
    private long trafficUntil;
    private long backoffEndAt;

    void recordStatus(GatewayLoop gateway, GatewayStatus status, long now) {
        TrafficState trafficState = status.trafficState();
        if (trafficState == TrafficState.PARTIAL || trafficState == TrafficState.NONE) {
            massSilenceTimes.add(now);
        }
        if ((trafficState == TrafficState.NORMAL || trafficState == TrafficState.PARTIAL)
                && !status.delayingJoins()
                && status.joinRefusal() == null) {
            if (now > trafficUntil) {
                long backoffMicros =
                        Math.max(0, backoffEndAt - trafficUntil) + now - trafficUntil + CHECK_INTERVAL_MICROS;
                backoffEndAt = now + Math.min(backoffMicros, Timeouts.MAX_BACKOFF_MICROS);
                missingTrafficIntervals.add(new Interval(trafficUntil, backoffEndAt));
            }
            trafficUntil = now + Timeouts.getStreamStallMicros(status.active());
            trafficUntilByGateway.put(gateway, trafficUntil);
        } else if (trafficUntilByGateway.remove(gateway) != null) {
            trafficUntil = Math.min(
                    trafficUntil, trafficUntilByGateway.values().stream().reduce(now, Math::max));
        }
    }

    boolean wasMassSilenceReported(long fromAt, long toAt) {
        return massSilenceTimes.stream()
                .anyMatch(time -> time >= fromAt - Timeouts.getStreamStallMicros(false) && time <= toAt);
    }

    boolean wasClientTrafficMissing(long fromAt, long toAt) {
        return trafficUntil <= toAt
                || missingTrafficIntervals.stream()
                        .anyMatch(interval -> interval.startAt() <= toAt && interval.endAt() >= fromAt);
    }
}
