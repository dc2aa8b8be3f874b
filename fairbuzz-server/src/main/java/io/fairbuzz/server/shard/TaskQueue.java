package io.fairbuzz.server.shard;

import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Tasks that run in order. The first is due at its own time, or once a task that permits no delay follows it. */
final class TaskQueue {
    static final long IMMEDIATELY = 0;

    private record QueuedTask(Runnable task, long dueAt) {}

    private final Queue<QueuedTask> tasks = new ArrayDeque<>();
    private int immediateCount;

    void addTask(Runnable task, long dueAt) {
        tasks.add(new QueuedTask(task, dueAt));
        immediateCount += dueAt == IMMEDIATELY ? 1 : 0;
    }

    int getSize() {
        return tasks.size();
    }

    /** Returns {@link Long#MAX_VALUE} if the queue is empty. */
    long getDueAt() {
        if (tasks.isEmpty()) {
            return Long.MAX_VALUE;
        }
        return immediateCount > 0 ? IMMEDIATELY : tasks.element().dueAt();
    }

    @Nullable
    Runnable pollDueTask(long now) {
        if (getDueAt() > now) {
            return null;
        }
        QueuedTask first = tasks.remove();
        immediateCount -= first.dueAt() == IMMEDIATELY ? 1 : 0;
        return first.task();
    }
}
