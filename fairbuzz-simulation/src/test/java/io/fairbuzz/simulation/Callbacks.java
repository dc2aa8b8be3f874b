package io.fairbuzz.simulation;

import java.util.Collection;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Composes asynchronous steps. A CompletableFuture would catch the violations that a step throws. */
final class Callbacks {
    private Callbacks() {}

    /** Returns a callback that passes only its first value to {@code callback}. */
    static <T> Consumer<T> limitToOneCall(Consumer<T> callback) {
        boolean[] called = new boolean[1];
        return value -> {
            if (!called[0]) {
                called[0] = true;
                callback.accept(value);
            }
        };
    }

    /** Starts {@code step} for each of {@code inputs}, which is not empty, and runs {@code onAllDone} after each has run its callback. */
    static <T> void runConcurrently(Collection<T> inputs, BiConsumer<T, Runnable> step, Runnable onAllDone) {
        int[] pendingCount = {inputs.size()};
        for (T input : inputs) {
            step.accept(input, () -> {
                if (--pendingCount[0] == 0) {
                    onAllDone.run();
                }
            });
        }
    }
}
