package io.fairbuzz.server.api;

import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Signals that the client of one request has disconnected. Thread-safe. */
final class Cancellation {
    private static final ScopedValue<Cancellation> CURRENT = ScopedValue.newInstance();

    private final CompletableFuture<CancellationException> signal = new CompletableFuture<>();

    /** Returns the instance of the request whose handler runs on this thread, or else one that is never signalled. */
    static Cancellation getCurrent() {
        return CURRENT.isBound() ? CURRENT.get() : new Cancellation();
    }

    <T> T callAsCurrent(Supplier<T> handler) {
        return ScopedValue.where(CURRENT, this).call(handler::get);
    }

    /** Returns {@code future}, which the signal cancels. */
    <T> CompletableFuture<T> registerFuture(CompletableFuture<T> future) {
        signal.thenAccept(future::completeExceptionally);
        return future;
    }

    void cancelFutures() {
        signal.complete(new CancellationException("the client has disconnected"));
    }
}
