package io.fairbuzz.server.shard;

import io.fairbuzz.core.archive.ChangeJournal;
import java.util.ArrayDeque;
import java.util.Deque;

/** The age of a replica's oldest feed event that no continuous backup holds. It counts from the replica's start at most. */
final class ArchiveLag {
    private static final long NO_EVENT = Long.MAX_VALUE;
    private static final long SAMPLE_MICROS = 100_000;
    private static final int MAX_SAMPLE_COUNT = 1024;

    /** The events up to {@code lastPosition} that no earlier sample covers were applied from {@code startedAt} on. */
    private record Sample(long startedAt, long lastPosition) {}

    private final Deque<Sample> samples = new ArrayDeque<>();
    private volatile long oldestEventAt = NO_EVENT;

    /** For the shard's thread. */
    void observeFeed(long feedPosition, long archivedPosition, long now) {
        long coveredPosition = archivedPosition == ChangeJournal.NOT_ARCHIVED ? feedPosition : archivedPosition;
        while (!samples.isEmpty() && samples.getFirst().lastPosition() <= coveredPosition) {
            samples.removeFirst();
        }
        Sample last = samples.peekLast();
        if (feedPosition > (last == null ? coveredPosition : last.lastPosition())) {
            boolean extendsLast =
                    last != null && (now - last.startedAt() < SAMPLE_MICROS || samples.size() >= MAX_SAMPLE_COUNT);
            samples.add(new Sample(extendsLast ? samples.removeLast().startedAt() : now, feedPosition));
        }
        oldestEventAt = samples.isEmpty() ? NO_EVENT : samples.getFirst().startedAt();
    }

    /** For any thread. */
    long getLagMicros(long now) {
        long eventAt = oldestEventAt;
        return eventAt == NO_EVENT ? 0 : now - eventAt;
    }
}
