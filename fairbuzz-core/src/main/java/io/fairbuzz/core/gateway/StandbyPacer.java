package io.fairbuzz.core.gateway;

import io.fairbuzz.core.timing.LeakyBucket;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/**
 * Limits the rate at which one gateway's players dial standbys. A node cannot tell a standby's TLS handshake from that of
 * a player without any connection, so the limit applies at the source. See journal/decisions/standby-permits.md.
 */
final class StandbyPacer {
    /** The clients' own delays spread this many dials at less than the permitted rate. */
    private static final int MAX_UNPACED_CONNECTION_COUNT = 1_000;

    /** The same after an overload, as in a mass join, in which each dial delays a player without any connection. */
    private static final int MAX_UNPACED_COUNT_AFTER_OVERLOAD = 200;

    /** At about 1.2 ms for each handshake and join, 200 dials a second take a quarter of a core. */
    private static final double INITIAL_PERMITS_PER_SECOND = 200;

    /** Only permits that lead to a standby in time raise the rate above its initial value. */
    private static final double MAX_PERMITS_PER_SECOND = 600;

    private static final double MIN_PERMITS_PER_SECOND = 10;

    /** The rate halves in this much time of an overload, and otherwise grows linearly, from its minimum to its initial value in 38 s. */
    private static final double HALF_LIFE_SECONDS = 0.5;

    private static final double RATE_GROWTH_PER_SECOND = 5;

    /** The rate is steady if 40% of the dials fail. Behind a round-robin balancer with three nodes, a third do. */
    private static final double RATE_CHANGE_PER_SUCCESS = 0.5;

    private static final double RATE_CHANGE_PER_FAILURE = -0.75;

    /** A dial has failed unless its standby is announced within this time and {@link #DIAL_ROUND_TRIP_COUNT} round trips. */
    private static final long DIAL_MARGIN_MICROS = 1_000_000;

    /** The permit's way, TCP, TLS, the upgrade and the join. */
    private static final int DIAL_ROUND_TRIP_COUNT = 5;

    /** A failure affects many players, and those without a main connection must get their handshakes first. */
    private static final long DELAY_AFTER_LOSS_MICROS = 2_000_000;

    /** Spans several groups of pings, and the dial of a fast link. */
    private static final long RESTORATION_GAP_MICROS = 1_000_000;

    private static final long MAX_BURST_MICROS = 250_000;

    /** A client replaces an attempt after this long. */
    private static final long INITIAL_BACKOFF_MICROS = 8_000_000;

    /** Keeps clients that never dial a standby from using up the permits. */
    private static final long MAX_BACKOFF_MICROS = 300_000_000;

    /** The permits of one main connection since its player last had a standby. */
    static final class Backoff {
        private long delayMicros;
        private long endsAt = Long.MIN_VALUE;

        /** The deadline of the last permit's dial, until its standby is announced. */
        private long dialDeadline = Long.MIN_VALUE;

        /** Whether the client is known to dial standbys, so that a permit without one is a failed dial. */
        private boolean hadStandby;
    }

    private record Dial(Backoff backoff, long deadline) {}

    /** Whether the node has no free slot, in which case the others probably refuse standbys too. */
    BooleanSupplier nodeFullCondition = () -> false;

    private final Queue<Dial> dials = new PriorityQueue<>(Comparator.comparingLong(Dial::deadline));

    private final LeakyBucket permits = new LeakyBucket();
    private boolean pacing;
    private boolean suspended;
    private double permitsPerSecond = INITIAL_PERMITS_PER_SECOND;
    private long succeededAt = Long.MIN_VALUE;
    private long rationedAt = Long.MIN_VALUE;
    private long tickedAt = Long.MIN_VALUE / 2;

    /** No permit is granted while the gateway is {@code busy} or {@code overloaded}, and fewer after an overload or failed dials. */
    void startTick(int mainConnectionCount, boolean busy, boolean overloaded, long now) {
        double seconds = Math.min(1, (now - tickedAt) / 1e6);
        tickedAt = now;
        if (overloaded) {
            setRate(permitsPerSecond * Math.pow(0.5, seconds / HALF_LIFE_SECONDS));
        } else if (permitsPerSecond < INITIAL_PERMITS_PER_SECOND) {
            setRate(Math.min(INITIAL_PERMITS_PER_SECOND, permitsPerSecond + RATE_GROWTH_PER_SECOND * seconds));
        }
        while (!dials.isEmpty() && dials.element().deadline() < now) {
            Dial dial = dials.remove();
            if (dial.backoff().dialDeadline == dial.deadline()
                    && (dial.backoff().hadStandby || nodeFullCondition.getAsBoolean())) {
                setRate(permitsPerSecond + RATE_CHANGE_PER_FAILURE);
            }
        }
        pacing = mainConnectionCount
                > (permitsPerSecond < INITIAL_PERMITS_PER_SECOND
                        ? MAX_UNPACED_COUNT_AFTER_OVERLOAD
                        : MAX_UNPACED_CONNECTION_COUNT);
        suspended = busy || overloaded;
    }

    /** Returns whether players wait for permits that lead to standbys. While dials fail, only moves can free slots, so it is false. */
    boolean isRestoringStandbys(long now) {
        return Math.min(succeededAt, rationedAt) > now - RESTORATION_GAP_MICROS
                && permitsPerSecond >= INITIAL_PERMITS_PER_SECOND / 2;
    }

    /** Records that the player of {@code backoff} has a responsive standby. */
    void recordStandby(Backoff backoff, long now) {
        if (now <= backoff.dialDeadline) {
            setRate(permitsPerSecond + RATE_CHANGE_PER_SUCCESS);
            succeededAt = now;
        }
        backoff.dialDeadline = Long.MIN_VALUE;
        backoff.delayMicros = 0;
    }

    /** Records that the player's standby has ended or has been promoted. */
    static void recordLoss(Backoff backoff, long now) {
        backoff.hadStandby = true;
        backoff.endsAt = now + DELAY_AFTER_LOSS_MICROS;
    }

    /** Returns the permit for a main connection's ping. A standby is {@code needed} if the player has none and is not busy with a question. */
    StandbyPermit acquirePermit(Backoff backoff, boolean needed, long roundTripMicros, long now) {
        if (!pacing) {
            return StandbyPermit.NOT_REQUIRED;
        }
        if (!needed || now < backoff.endsAt) {
            return StandbyPermit.WITHHELD;
        }
        if (suspended || permits.getLevel(now) >= MAX_BURST_MICROS) {
            rationedAt = now;
            return StandbyPermit.WITHHELD;
        }
        permits.addCost((long) (1e6 / permitsPerSecond), now);
        backoff.delayMicros = Math.clamp(2 * backoff.delayMicros, INITIAL_BACKOFF_MICROS, MAX_BACKOFF_MICROS);
        backoff.endsAt = now + backoff.delayMicros;
        backoff.dialDeadline = now + DIAL_MARGIN_MICROS + DIAL_ROUND_TRIP_COUNT * roundTripMicros;
        dials.add(new Dial(backoff, backoff.dialDeadline));
        return StandbyPermit.GRANTED;
    }

    private void setRate(double rate) {
        double maxRate = nodeFullCondition.getAsBoolean() ? INITIAL_PERMITS_PER_SECOND : MAX_PERMITS_PER_SECOND;
        permitsPerSecond = Math.clamp(rate, MIN_PERMITS_PER_SECOND, maxRate);
    }
}
