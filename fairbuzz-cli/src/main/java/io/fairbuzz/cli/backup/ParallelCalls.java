package io.fairbuzz.cli.backup;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Overlaps blocking calls. */
final class ParallelCalls {
    private static final int MAX_CALL_COUNT = 32;

    @FunctionalInterface
    interface Call<T, R> {
        R apply(T input) throws IOException;
    }

    private ParallelCalls() {}

    /** Returns the results in the order of {@code inputs}. The stream throws an {@link UncheckedIOException} if a call fails. */
    static <T, R> Stream<R> mapInputs(Stream<T> inputs, Call<T, R> call) {
        return mapInputs(inputs, MAX_CALL_COUNT, call);
    }

    static <T, R> Stream<R> mapInputs(Stream<T> inputs, int maxCallCount, Call<T, R> call) {
        return inputs.gather(Gatherers.mapConcurrent(maxCallCount, input -> {
            try {
                return call.apply(input);
            } catch (IOException exception) {
                throw new UncheckedIOException(exception.getMessage(), exception);
            }
        }));
    }
}
