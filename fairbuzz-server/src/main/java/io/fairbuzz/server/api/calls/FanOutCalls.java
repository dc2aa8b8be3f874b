package io.fairbuzz.server.api.calls;

import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Sends one request for each room or part of a show. */
public final class FanOutCalls {
    private FanOutCalls() {}

    /** Returns the results in the order of {@code targets}, or a failure once every call has ended. {@code call} may throw. */
    public static <T, R> CompletableFuture<List<R>> callEach(
            Collection<T> targets, Function<T, CompletableFuture<R>> call) {
        List<CompletableFuture<R>> calls = targets.stream()
                .map(target -> CompletableFuture.completedFuture(target).thenCompose(call))
                .toList();
        return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> calls.stream().map(CompletableFuture::join).toList());
    }
}
