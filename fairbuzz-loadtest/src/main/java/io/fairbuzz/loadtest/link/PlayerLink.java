package io.fairbuzz.loadtest.link;

import io.fairbuzz.loadtest.workload.Draws;
import io.fairbuzz.loadtest.workload.Draws.Purpose;
import io.fairbuzz.loadtest.workload.RttTrace;
import io.fairbuzz.loadtest.workload.Workload.Handoff;
import io.fairbuzz.loadtest.workload.Workload.LinkClass;
import io.fairbuzz.loadtest.workload.Workload.LinkEvent;
import java.util.List;
import java.util.SplittableRandom;

/**
 * The link of one player. Time 0 is the start of round 1. The RTT at a given time depends only on the seed and the
 * player; the jitter also depends on the number of earlier frames. Callers must not go back in time by more than the
 * gap between two handoffs. Not thread-safe.
 */
public final class PlayerLink implements LinkDelay {
    /** Handoffs begin this long before round 1, so that round 1 is as likely to meet one as any other round. */
    private static final long HANDOFF_ORIGIN_MICROS = -60_000_000;

    private final LinkClass linkClass;
    private final List<LinkEvent> events;
    private final SplittableRandom handoffRandom;
    private final SplittableRandom jitterRandom;
    private final long traceOffsetMicros;
    private long previousStartMicros = HANDOFF_ORIGIN_MICROS;
    private long previousEndMicros = HANDOFF_ORIGIN_MICROS;
    private long handoffStartMicros = HANDOFF_ORIGIN_MICROS;
    private long handoffEndMicros = HANDOFF_ORIGIN_MICROS;

    public PlayerLink(Draws draws, long playerKey) {
        int linkIndex = draws.drawTraits(playerKey).linkIndex();
        SplittableRandom eventRandom = draws.createRandom(Purpose.LINK_EVENT, playerKey, 0);
        this.linkClass = draws.workload().links().get(linkIndex);
        this.events = draws.workload().linkEvents().stream()
                .filter(event -> eventRandom.nextDouble() < event.share() && event.linkIndex() == linkIndex)
                .toList();
        this.handoffRandom = draws.createRandom(Purpose.HANDOFF, playerKey, 0);
        this.jitterRandom = draws.createRandom(Purpose.JITTER, playerKey, 0);
        RttTrace trace = linkClass.trace();
        this.traceOffsetMicros = trace == null ? 0 : handoffRandom.nextLong(trace.getPeriodMicros());
    }

    public LinkClass getLinkClass() {
        return linkClass;
    }

    /** Returns the link events that affect this player. */
    public List<LinkEvent> getEvents() {
        return events;
    }

    @Override
    public long drawOneWayMicros(long timeMicros) {
        return (getRttMicros(timeMicros) + jitterRandom.nextLong(linkClass.jitterMicros() + 1)) / 2;
    }

    /** Returns the RTT without jitter. Where handoffs and link events overlap, the slowest applies. */
    public long getRttMicros(long timeMicros) {
        Handoff handoff = linkClass.handoff();
        long rttMicros = handoff != null && isInHandoff(handoff, timeMicros) ? handoff.rttMicros() : -1;
        for (int index = 0; index < events.size(); index++) {
            LinkEvent event = events.get(index);
            if (timeMicros >= event.startMicros() && timeMicros < event.startMicros() + event.durationMicros()) {
                rttMicros = Math.max(rttMicros, event.rttMicros());
            }
        }
        if (rttMicros >= 0) {
            return rttMicros;
        }
        RttTrace trace = linkClass.trace();
        return trace == null ? linkClass.rttMicros() : trace.getRttMicros(timeMicros + traceOffsetMicros);
    }

    private boolean isInHandoff(Handoff handoff, long timeMicros) {
        while (timeMicros >= handoffEndMicros) {
            previousStartMicros = handoffStartMicros;
            previousEndMicros = handoffEndMicros;
            handoffStartMicros =
                    handoffEndMicros + (long) (handoffRandom.nextExponential() * handoff.meanIntervalMicros());
            handoffEndMicros = handoffStartMicros + handoff.durationMicros();
        }
        return timeMicros >= handoffStartMicros
                || (timeMicros >= previousStartMicros && timeMicros < previousEndMicros);
    }
}
