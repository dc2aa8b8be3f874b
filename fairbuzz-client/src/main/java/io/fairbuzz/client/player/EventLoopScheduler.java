package io.fairbuzz.client.player;

import io.fairbuzz.client.player.TimerQueue.Timer;
import io.netty.channel.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Timers on an event loop that run in the order of their due times, and in FIFO order for equal times. Netty's own
 * timers take a relative delay, so they cannot guarantee either order. Use it only on that event loop.
 */
public final class EventLoopScheduler implements Scheduler {
    /** Timers that are due within one interval share a wake-up, which costs two system calls. */
    private static final long WAKE_UP_INTERVAL_MICROS = 1000;

    private static final long NEVER = Long.MAX_VALUE;

    private final EventLoop eventLoop;
    private final LongSupplier clockMicros;
    private final TimerQueue timers = new TimerQueue();
    private long wakeUpMicros = NEVER;
    private long runningDueMicros = NEVER;

    /** {@code clockMicros} must advance at the rate of {@link System#nanoTime()}. */
    public EventLoopScheduler(EventLoop eventLoop, LongSupplier clockMicros) {
        this.eventLoop = eventLoop;
        this.clockMicros = clockMicros;
    }

    @Override
    public long getTimeMicros() {
        return clockMicros.getAsLong();
    }

    /** Returns the due time of the running timer, or {@code defaultMicros} if no timer is running. */
    public long getRunningDueMicros(long defaultMicros) {
        return runningDueMicros == NEVER ? defaultMicros : runningDueMicros;
    }

    @Override
    public void scheduleAt(long dueMicros, Runnable task) {
        timers.addTimer(dueMicros, task);
        if (runningDueMicros == NEVER) {
            scheduleWakeUp();
        }
    }

    private void scheduleWakeUp() {
        Timer first = timers.peekFirst();
        if (first == null || first.dueMicros() > wakeUpMicros - WAKE_UP_INTERVAL_MICROS) {
            return;
        }
        long dueMicros = first.dueMicros() + Math.floorMod(-first.dueMicros(), WAKE_UP_INTERVAL_MICROS);
        wakeUpMicros = dueMicros;
        eventLoop.schedule(() -> runDueTimers(dueMicros), dueMicros - getTimeMicros(), TimeUnit.MICROSECONDS);
    }

    private void runDueTimers(long scheduledMicros) {
        if (scheduledMicros != wakeUpMicros) {
            return;
        }
        long nowMicros = getTimeMicros();
        try {
            for (Timer timer = timers.pollDueTimer(nowMicros); timer != null; timer = timers.pollDueTimer(nowMicros)) {
                runningDueMicros = timer.dueMicros();
                timer.task().run();
            }
        } finally {
            runningDueMicros = NEVER;
            wakeUpMicros = NEVER;
            scheduleWakeUp();
        }
    }
}
