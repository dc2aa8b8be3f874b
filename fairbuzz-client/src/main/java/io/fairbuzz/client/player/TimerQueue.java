package io.fairbuzz.client.player;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Timers in the order of their due times, and in FIFO order for equal times. Each session has timers that are seconds
 * away; they wait unsorted in buckets, so that the heap of the nearest timers fits the CPU's cache.
 */
final class TimerQueue {
    private static final long BUCKET_MICROS = 16_384;

    record Timer(long dueMicros, long sequence, Runnable task) implements Comparable<Timer> {
        @Override
        public int compareTo(Timer other) {
            return dueMicros != other.dueMicros
                    ? Long.compare(dueMicros, other.dueMicros)
                    : Long.compare(sequence, other.sequence);
        }
    }

    /** The timers of the buckets up to {@link #lastSortedBucket}. */
    private final PriorityQueue<Timer> nearestTimers = new PriorityQueue<>();

    private final NavigableMap<Long, List<Timer>> laterBuckets = new TreeMap<>();
    private long lastSortedBucket = Long.MIN_VALUE;
    private long nextSequence;

    void addTimer(long dueMicros, Runnable task) {
        Timer timer = new Timer(dueMicros, nextSequence++, task);
        long bucket = Math.floorDiv(dueMicros, BUCKET_MICROS);
        if (bucket <= lastSortedBucket) {
            nearestTimers.add(timer);
        } else {
            laterBuckets.computeIfAbsent(bucket, unused -> new ArrayList<>()).add(timer);
        }
    }

    @Nullable
    Timer peekFirst() {
        if (nearestTimers.isEmpty() && !laterBuckets.isEmpty()) {
            Map.Entry<Long, List<Timer>> bucket = laterBuckets.pollFirstEntry();
            lastSortedBucket = bucket.getKey();
            nearestTimers.addAll(bucket.getValue());
        }
        return nearestTimers.peek();
    }

    /** Removes and returns the first timer if it is due at {@code nowMicros}. */
    @Nullable
    Timer pollDueTimer(long nowMicros) {
        Timer first = peekFirst();
        return first != null && first.dueMicros() <= nowMicros ? nearestTimers.remove() : null;
    }
}
