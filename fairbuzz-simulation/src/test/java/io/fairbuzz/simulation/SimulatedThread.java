package io.fairbuzz.simulation;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.LongSupplier;

/**
 * A thread that runs its queued tasks in groups, and can be paused in the middle of a task. The rest of that task is
 * computed at once, but it reads the time at which the pause ends, and its outputs take effect at that time.
 */
final class SimulatedThread {
    private final String name;
    private final Simulator simulator;
    private final DriftingClock clock;
    private final LongSupplier finishGroup;
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private long pausedUntil = -1;
    private long wakeUpAt = Simulator.NEVER;
    private long saturatedUntil;
    private long taskMicros;
    private boolean stopped;
    private Runnable breakpointAction;
    private int stepsUntilBreakpoint;

    /** {@code finishGroup} runs after each group, and returns the microseconds until it is due again, or NEVER. */
    SimulatedThread(String name, Simulator simulator, DriftingClock clock, LongSupplier finishGroup) {
        this.name = name;
        this.simulator = simulator;
        this.clock = clock;
        this.finishGroup = finishGroup;
        scheduleWakeUp(0);
    }

    void execute(Runnable task) {
        tasks.add(task);
        scheduleWakeUp(0);
    }

    long readClock() {
        countStep();
        long reading = clock.convertToReading(getResumeTime());
        countStep();
        return reading;
    }

    /** Performs an effect outside this thread, unless the process ends during a pause that precedes it. */
    void emitOutput(Runnable output) {
        if (isPaused()) {
            simulator.scheduleAt(pausedUntil, () -> runUnlessStopped(output));
        } else {
            runUnlessStopped(output);
        }
    }

    /** Runs {@code action} inside a task, after {@code stepCount} steps. A step precedes and follows each clock read. */
    void setBreakpoint(int stepCount, Runnable action) {
        stepsUntilBreakpoint = stepCount;
        breakpointAction = action;
    }

    /** Has no effect on a paused thread, whose current task may already have read the end of its pause. */
    void pauseUntil(long time) {
        if (!isPaused()) {
            pausedUntil = time;
        }
    }

    /** Until {@code time}, each task of a group delays the next group by {@code newTaskMicros}. */
    void saturateUntil(long time, long newTaskMicros) {
        saturatedUntil = time;
        taskMicros = newTaskMicros;
    }

    void stop() {
        stopped = true;
    }

    @Override
    public String toString() {
        return name;
    }

    private boolean isPaused() {
        return pausedUntil >= simulator.getTime();
    }

    private long getResumeTime() {
        return Math.max(simulator.getTime(), pausedUntil + 1);
    }

    private void countStep() {
        if (stepsUntilBreakpoint > 0 && --stepsUntilBreakpoint == 0) {
            breakpointAction.run();
        }
    }

    private void runUnlessStopped(Runnable action) {
        if (!stopped) {
            action.run();
        }
    }

    private void scheduleWakeUp(long delayMicros) {
        long dueAt = getResumeTime() + delayMicros;
        if (dueAt < wakeUpAt) {
            wakeUpAt = dueAt;
            simulator.scheduleAt(dueAt, () -> {
                if (wakeUpAt == dueAt && !stopped) {
                    runGroup();
                }
            });
        }
    }

    private void runGroup() {
        wakeUpAt = Simulator.NEVER;
        if (isPaused()) {
            scheduleWakeUp(0);
            return;
        }
        long busyUntil = Math.min(saturatedUntil, simulator.getTime() + (1 + tasks.size()) * taskMicros);
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
        long intervalMicros = finishGroup.getAsLong();
        if (busyUntil > simulator.getTime()) {
            pauseUntil(busyUntil);
        }
        if (intervalMicros != Simulator.NEVER) {
            scheduleWakeUp(intervalMicros);
        }
    }
}
