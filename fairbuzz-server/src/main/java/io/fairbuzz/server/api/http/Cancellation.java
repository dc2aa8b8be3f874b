package io.fairbuzz.server.api.http;

import io.netty.channel.Channel;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Signals that the client of one request has disconnected. Thread-safe. */
public final class Cancellation {
    private static final ScopedValue<Cancellation> CURRENT = ScopedValue.newInstance();

    private final CompletableFuture<CancellationException> signal = new CompletableFuture<>();
    private final @Nullable Channel channel;
    private volatile BooleanSupplier hasLostKey = () -> false;

    /** Creates an instance that is never signalled. */
    public Cancellation() {
        this(null);
    }

    Cancellation(@Nullable Channel channel) {
        this.channel = channel;
    }

    /** Returns the instance of the request whose handler runs on this thread, or else one that is never signalled. */
    public static Cancellation getCurrent() {
        return CURRENT.isBound() ? CURRENT.get() : new Cancellation();
    }

    public <T> T callAsCurrent(Supplier<T> handler) {
        return ScopedValue.where(CURRENT, this).call(handler::get);
    }

    /** Returns {@code future}, which the signal cancels. */
    public <T> CompletableFuture<T> registerFuture(CompletableFuture<T> future) {
        signal.thenAccept(future::completeExceptionally);
        return future;
    }

    /** Completes if the connection is open after its event loop has polled it again, and is cancelled otherwise. */
    public CompletableFuture<Void> confirmConnected() {
        Channel connection = channel;
        if (connection == null) {
            return CompletableFuture.completedFuture(null);
        }
        CompletableFuture<Void> result = new CompletableFuture<>();
        connection
                .eventLoop()
                .schedule(
                        () -> connection.isActive() ? result.complete(null) : result.cancel(false),
                        1,
                        TimeUnit.MILLISECONDS);
        return result;
    }

    /** Like {@link #confirmConnected}, for a write that has waited. Also fails if the request's key is no longer valid. */
    public CompletableFuture<Void> confirmAuthorized() {
        return confirmConnected().thenRun(() -> {
            if (hasLostKey.getAsBoolean()) {
                throw Router.createUnauthorizedError();
            }
        });
    }

    void setKeyCheck(BooleanSupplier hasLostKey) {
        this.hasLostKey = hasLostKey;
    }

    void cancelFutures() {
        signal.complete(new CancellationException("the client has disconnected"));
    }
}
