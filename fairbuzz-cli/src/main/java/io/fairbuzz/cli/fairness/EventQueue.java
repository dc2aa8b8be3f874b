package io.fairbuzz.cli.fairness;

import io.fairbuzz.client.player.Scheduler;
import java.util.Comparator;
import java.util.PriorityQueue;

/** Virtual time. Events that are due together run in the order of their scheduling. */
final class EventQueue implements Scheduler {
    private record Event(long dueMicros, long sequence, Runnable task) {}

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::dueMicros).thenComparingLong(Event::sequence));
    private long nowMicros;
    private long eventCount;

    EventQueue(long startMicros) {
        nowMicros = startMicros;
    }

    @Override
    public long getTimeMicros() {
        return nowMicros;
    }

    @Override
    public void scheduleAt(long dueMicros, Runnable task) {
        events.add(new Event(dueMicros, eventCount++, task));
    }

    /** Runs the events that are due by {@code limitMicros}, and advances to that time. */
    void runUntil(long limitMicros) {
        while (!events.isEmpty() && events.element().dueMicros() <= limitMicros) {
            Event event = events.remove();
            nowMicros = event.dueMicros();
            event.task().run();
        }
        nowMicros = Math.max(nowMicros, limitMicros);
    }
}
