package io.fairbuzz.core.primary;

import io.fairbuzz.core.log.Ranking;
import io.fairbuzz.core.log.ShardState;
import io.fairbuzz.core.timing.ServiceClock;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;

/** What the parts of one {@link Primary} share. */
final class PrimaryContext {
    /** The longest time between two flushes of a primary that has work. */
    static final long TICK_MICROS = 20_000;

    /** After a failover or a long pause, joins queued on other links get this long to overtake an expiry. */
    private static final long SETTLE_MICROS = 300_000;

    private static final long MIN_UNSETTLING_PAUSE_MICROS = 150_000;

    final ReplicaEnvironment environment;
    final ShardState state;
    final long term;
    final boolean readOnly;
    final CommitPipeline pipeline;
    final ServiceClock serviceClock;
    final OutageClock outages;
    final AbsenceTimers absences;
    final Map<String, PrimaryRoom> rooms = new LinkedHashMap<>();

    /** By room, for each uncommitted ruling. */
    final Map<String, Ranking> proposedRankings = new HashMap<>();

    /** Rounds that may be able to close, or that have a cutoff to announce. */
    final Set<Round> changedRounds = new LinkedHashSet<>();

    /** Rooms with an unfinished fan-out or ranking. */
    final Set<PrimaryRoom> busyRooms = new LinkedHashSet<>();

    final Queue<GatewayLink> unflushedLinks = new ArrayDeque<>();

    private long settledAt;

    PrimaryContext(ReplicaEnvironment environment, ShardState state, long term, boolean readOnly) {
        this.environment = environment;
        this.state = state;
        this.term = term;
        this.readOnly = readOnly;
        this.pipeline = new CommitPipeline(environment, term);
        long now = environment.readClock();
        this.settledAt = now + SETTLE_MICROS;
        this.serviceClock = new ServiceClock(now, TICK_MICROS);
        this.outages = new OutageClock(now);
        this.absences = new AbsenceTimers(serviceClock);
    }

    long readClock() {
        long now = environment.readClock();
        long pauseMicros = serviceClock.advance(now);
        if (pauseMicros >= MIN_UNSETTLING_PAUSE_MICROS) {
            outages.recordOutage(pauseMicros, now);
            settledAt = now + SETTLE_MICROS;
        }
        return now;
    }

    /** Records that the service, not a player's link, may have delayed players for the last {@code durationMicros}. */
    void recordOutage(long durationMicros) {
        outages.recordOutage(durationMicros, readClock());
    }

    boolean isSettled(long now) {
        return now >= settledAt;
    }
}
