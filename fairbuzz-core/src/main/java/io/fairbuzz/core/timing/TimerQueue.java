package io.fairbuzz.core.timing;

import java.util.ArrayDeque;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;

/** Reusable timers of one thread. A timer may run early: its action checks what is due, and schedules it again. */
public final class TimerQueue {
    /** The due time of work that precedes all timeouts. */
    public static final long IMMEDIATELY = Long.MIN_VALUE / 2;

    private static final long BUCKET_MICROS = 5_000;

    /** Runs its action once after any number of calls that schedule it. */
    public final class Timer {
        private final Runnable action;
        private long dueAt = Timeouts.NEVER;

        private Timer(Runnable action) {
            this.action = action;
        }

        public void scheduleNoLaterThan(long time) {
            long bucketTime = time < dueAt ? Math.ceilDiv(time, BUCKET_MICROS) * BUCKET_MICROS : dueAt;
            if (bucketTime < dueAt) {
                dueAt = bucketTime;
                buckets.computeIfAbsent(bucketTime, _ -> new ArrayDeque<>()).add(this);
            }
        }
    }

    /** An element is obsolete unless its bucket's time is its {@link Timer#dueAt}. */
    private final NavigableMap<Long, Queue<Timer>> buckets = new TreeMap<>();

    private final Queue<Timer> dueTimers = new ArrayDeque<>();

    public Timer createTimer(Runnable action) {
        return new Timer(action);
    }

    /** Runs up to {@code maxTimerCount} due timers, earliest first. A timer that an action schedules waits for the next call. */
    public void runDueTimers(long now, int maxTimerCount) {
        while (getNextDueTime() <= now && dueTimers.size() < maxTimerCount) {
            Map.Entry<Long, Queue<Timer>> bucket = buckets.firstEntry();
            while (!bucket.getValue().isEmpty() && dueTimers.size() < maxTimerCount) {
                Timer timer = bucket.getValue().remove();
                if (timer.dueAt == bucket.getKey()) {
                    timer.dueAt = Timeouts.NEVER;
                    dueTimers.add(timer);
                }
            }
            if (bucket.getValue().isEmpty()) {
                buckets.pollFirstEntry();
            }
        }
        while (!dueTimers.isEmpty()) {
            dueTimers.remove().action.run();
        }
    }

    /** Returns whether a timer is due that was not scheduled {@link #IMMEDIATELY}. */
    public boolean hasDueTimeout(long now) {
        Long dueAt = buckets.floorKey(now);
        return dueAt != null && dueAt > IMMEDIATELY + BUCKET_MICROS;
    }

    public long getNextDueTime() {
        return buckets.isEmpty() ? Timeouts.NEVER : buckets.firstKey();
    }
}
