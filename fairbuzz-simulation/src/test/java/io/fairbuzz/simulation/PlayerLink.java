package io.fairbuzz.simulation;

import io.fairbuzz.loadtest.history.Interruption;
import java.util.ArrayList;
import java.util.List;

/** A player's network. Unless it is stalled, its round trip is within every allowance. */
final class PlayerLink {
    static final long MAX_ROUND_TRIP_MICROS = 900_000;

    enum Kind {
        FIBER(12_000, 18_000),
        BROADBAND(30_000, 90_000),
        /** Mostly at its minimum; handoffs come without warning. */
        MOBILE(80_000, MAX_ROUND_TRIP_MICROS),
        CONGESTED(800_000, MAX_ROUND_TRIP_MICROS),
        STEADY_SLOW(895_000, MAX_ROUND_TRIP_MICROS);

        final long minRoundTripMicros;
        final long maxRoundTripMicros;

        Kind(long minRoundTripMicros, long maxRoundTripMicros) {
            this.minRoundTripMicros = minRoundTripMicros;
            this.maxRoundTripMicros = maxRoundTripMicros;
        }
    }

    final Kind kind;
    long stalledUntil;
    /** Replaces the round trips of {@link #kind}, unless it is 0. */
    long fixedRoundTripMicros;

    private long maxTransitMicros;
    /** When each frame in the network was sent, oldest first. */
    private final List<Long> sendTimes = new ArrayList<>();

    private final Simulator simulator;
    private final List<Interruption> stalls = new ArrayList<>();

    PlayerLink(Simulator simulator, Kind kind) {
        this.simulator = simulator;
        this.kind = kind;
    }

    /** Delivers nothing until {@code endAt}. Returns the whole stall, which may continue an earlier one. */
    Interruption stallUntil(long endAt) {
        long startAt = simulator.getTime();
        if (!stalls.isEmpty() && stalls.getLast().endAt() + kind.maxRoundTripMicros >= startAt) {
            startAt = stalls.removeLast().startAt();
        }
        stalledUntil = Math.max(stalledUntil, endAt);
        long resumedAt = stalledUntil + ClientSocket.MAX_RETRANSMIT_MICROS;
        stalls.add(Interruption.ofStall(startAt, resumedAt, resumedAt - startAt + kind.maxRoundTripMicros));
        return stalls.getLast();
    }

    void recordSend() {
        sendTimes.add(simulator.getTime());
    }

    void recordDelivery(long sentAt) {
        sendTimes.remove(Long.valueOf(sentAt));
        maxTransitMicros = Math.max(maxTransitMicros, simulator.getTime() - sentAt);
    }

    /** Returns the longest time that a frame has spent in the network so far, in either direction. */
    long getMaxTransitMicros() {
        return Math.max(maxTransitMicros, sendTimes.isEmpty() ? 0 : simulator.getTime() - sendTimes.getFirst());
    }

    long sumStallMicros(long fromAt, long toAt) {
        return stalls.stream()
                .mapToLong(stall -> stall.computeOverlapMicros(fromAt, toAt))
                .sum();
    }

    long drawOneWayMicros() {
        if (fixedRoundTripMicros > 0) {
            return fixedRoundTripMicros / 2;
        }
        boolean steady = kind == Kind.MOBILE && simulator.drawBoolean(0.85);
        return (steady
                        ? kind.minRoundTripMicros
                        : simulator.random.nextLong(kind.minRoundTripMicros, kind.maxRoundTripMicros))
                / 2;
    }
}
