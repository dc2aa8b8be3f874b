package io.fairbuzz.core.timing;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;

/**
 * Separates a thread's running time from its pauses. Timeouts that convict a peer use service time, which advances
 * by only one tick during a pause, so the thread reads its backlog before any of them expires.
 */
public final class ServiceClock {
    /** A delay beyond the tick interval counts as a pause from this length. */
    private static final long MIN_PAUSE_MICROS = 40_000;

    private static final int MAX_REMEMBERED_PAUSES = 64;

    private record Pause(long startedAt, long endedAt) {}

    private final Deque<Pause> recentPauses = new ArrayDeque<>();
    private long tickIntervalMicros;
    private long observedAt;
    private long pausedMicros;
    private long pauseCount;

    public ServiceClock(long now, long tickIntervalMicros) {
        this.observedAt = now;
        this.tickIntervalMicros = tickIntervalMicros;
    }

    /** Sets the longest gap between calls of {@link #advance} in a thread that is not paused. */
    public void setTickInterval(long micros) {
        tickIntervalMicros = micros;
    }

    /** Records that the thread runs at {@code now}; returns the length of the pause that ends here, or 0. */
    public long advance(long now) {
        long delayMicros = now - observedAt - tickIntervalMicros;
        observedAt = Math.max(observedAt, now);
        if (delayMicros < MIN_PAUSE_MICROS) {
            return 0;
        }
        if (recentPauses.size() == MAX_REMEMBERED_PAUSES) {
            recentPauses.removeFirst();
        }
        recentPauses.addLast(new Pause(now - delayMicros, now));
        pausedMicros += delayMicros;
        pauseCount++;
        return delayMicros;
    }

    public long getServiceTime() {
        return observedAt - pausedMicros;
    }

    /** Returns the paused time after the clock reading {@code since}. */
    public long getPausedMicrosSince(long since) {
        long totalMicros = 0;
        for (Iterator<Pause> pauses = recentPauses.descendingIterator(); pauses.hasNext(); ) {
            Pause pause = pauses.next();
            if (pause.endedAt() <= since) {
                break;
            }
            totalMicros += pause.endedAt() - Math.max(since, pause.startedAt());
        }
        return totalMicros;
    }

    public long getPausedMicros() {
        return pausedMicros;
    }

    public long getPauseCount() {
        return pauseCount;
    }
}
