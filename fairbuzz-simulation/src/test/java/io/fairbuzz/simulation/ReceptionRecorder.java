package io.fairbuzz.simulation;

import io.fairbuzz.core.stream.GatewayStatus;
import io.fairbuzz.core.timing.SilenceMonitor.Reception;
import io.fairbuzz.core.timing.Timeouts;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Records what gateways have told one shard's replicas of their clients. {@link DoubtRecorder} checks that against the frames. */
final class ReceptionRecorder {
    /** A primary checks the statuses at intervals, and counts a whole interval as disturbed. */
    private static final long CHECK_INTERVAL_MICROS = 250_000;

    private record Interval(long startAt, long endAt) {}

    private final List<Long> massSilenceTimes = new ArrayList<>();

    /** The intervals in which no gateway reported hearing a client, each with its backoff. */
    private final List<Interval> unheardIntervals = new ArrayList<>();

    private final Map<GatewayLoop, Long> hearingUntilByGateway = new HashMap<>();
    private long heardUntil;
    private long backoffEndAt;

    void recordStatus(GatewayLoop gateway, GatewayStatus status, long now) {
        Reception reception = status.reception();
        if (reception == Reception.PARTIAL || reception == Reception.NONE) {
            massSilenceTimes.add(now);
        }
        if ((reception == Reception.NORMAL || reception == Reception.PARTIAL)
                && !status.delayingJoins()
                && status.joinRefusal() == null) {
            if (now > heardUntil) {
                long backoffMicros = Math.max(0, backoffEndAt - heardUntil) + now - heardUntil + CHECK_INTERVAL_MICROS;
                backoffEndAt = now + Math.min(backoffMicros, Timeouts.MAX_BACKOFF_MICROS);
                unheardIntervals.add(new Interval(heardUntil, backoffEndAt));
            }
            heardUntil = now + Timeouts.getStreamStallMicros(status.active());
            hearingUntilByGateway.put(gateway, heardUntil);
        } else if (hearingUntilByGateway.remove(gateway) != null) {
            heardUntil =
                    Math.min(heardUntil, hearingUntilByGateway.values().stream().reduce(now, Math::max));
        }
    }

    boolean wasMassSilenceReported(long fromAt, long toAt) {
        return massSilenceTimes.stream()
                .anyMatch(time -> time >= fromAt - Timeouts.getStreamStallMicros(false) && time <= toAt);
    }

    boolean wasNoClientHeard(long fromAt, long toAt) {
        return heardUntil <= toAt
                || unheardIntervals.stream()
                        .anyMatch(interval -> interval.startAt() <= toAt && interval.endAt() >= fromAt);
    }
}
