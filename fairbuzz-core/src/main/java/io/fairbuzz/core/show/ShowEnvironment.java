package io.fairbuzz.core.show;

import java.util.function.Consumer;
import java.util.function.Supplier;

/** The clock, timers and network of one primary's work for shows. Callbacks run on the shard's thread, and only during that term. */
public interface ShowEnvironment {
    /** What a coordinator does for a question, in order. */
    enum Stage {
        /** From the opening to the last seal. */
        SEAL,
        /** Until every part has its ranks. */
        MERGE,
        /** Until every part has committed them. */
        STORE,
        /** Until the root has committed the ruling. */
        COMMIT,
        /** Until every part has committed a verdict. */
        DELIVER
    }

    /** Returns monotonic microseconds. */
    long readClock();

    /** Identifies the origin of {@link #readClock}. */
    long getClockId();

    void scheduleTask(long delayMicros, Runnable task);

    /** Calls {@code onReply} once, after this call has returned. */
    void sendRequest(int shard, PartRequest request, Consumer<PartReply> onReply);

    /** Runs {@code computation}, which reads only immutable data, where it does not delay the shard's rounds. */
    <T> void computeInBackground(Supplier<T> computation, Consumer<T> onResult);

    void observeStage(Stage stage, long durationMicros);
}
