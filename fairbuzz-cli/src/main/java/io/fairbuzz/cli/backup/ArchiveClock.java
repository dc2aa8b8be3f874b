package io.fairbuzz.cli.backup;

import java.time.InstantSource;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** The two times of an {@link ArchiveCommit}: one of the wall clock, and one that no step of that clock affects. Thread-safe. */
final class ArchiveClock {
    private final InstantSource wallClock;
    private final LongSupplier nanoClock;
    private long baseNanos;
    private long baseEpochMillis;
    private long baseFollowedMillis;

    ArchiveClock(InstantSource wallClock, LongSupplier nanoClock) {
        this.wallClock = wallClock;
        this.nanoClock = nanoClock;
        baseNanos = nanoClock.getAsLong();
        baseEpochMillis = wallClock.millis();
    }

    InstantSource getWallClock() {
        return wallClock;
    }

    /** Continues from {@code head}, which another process may have written. */
    synchronized void adoptHead(ArchiveCommit head) {
        baseNanos = nanoClock.getAsLong();
        baseEpochMillis = Math.max(wallClock.millis(), head.epochMillis());
        baseFollowedMillis = head.followedMillis();
    }

    /** See {@link ArchiveCommit#followedMillis}. */
    synchronized long readFollowedMillis() {
        return baseFollowedMillis + readElapsedMillis();
    }

    /** Returns less than {@code parentEpochMillis} only if the wall clock has stepped forward in this process, and back again. */
    synchronized long readEpochMillis(long parentEpochMillis) {
        return Math.max(wallClock.millis() + 1, Math.min(parentEpochMillis, baseEpochMillis + readElapsedMillis() + 1));
    }

    private long readElapsedMillis() {
        return TimeUnit.NANOSECONDS.toMillis(nanoClock.getAsLong() - baseNanos);
    }
}
