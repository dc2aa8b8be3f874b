package io.fairbuzz.loadtest.link;

import io.fairbuzz.protocol.player.ClientMessage;
import io.fairbuzz.protocol.player.ServerMessage;
import java.util.function.BooleanSupplier;

/** Sees frames at the socket end of a link. Each {@code delayMicros} includes the wait behind earlier frames. */
public interface LinkObserver {
    /** Runs {@code dial} now or soon. It opens a socket, or returns false if it has none to open. */
    default void scheduleDial(BooleanSupplier dial) {
        var _ = dial.getAsBoolean();
    }

    /** {@code message} was read, and reaches the session {@code delayMicros} after its arrival. */
    default void onRead(DelayedConnection connection, ServerMessage message, long delayMicros) {}

    /** {@code message} is about to be written, {@code delayMicros} after the session sent it. */
    default void onWrite(ClientMessage message, long delayMicros) {}

    /**
     * Returns whether {@code message}, which is due, may wait. If so, the observer runs {@code write} after this call. The
     * connection's next message ends the wait.
     */
    default boolean tryDeferWrite(ClientMessage message, Runnable write) {
        return false;
    }

    /** Returns for how much longer {@code message}, which is due, stays on the uplink. */
    default long getWriteDelayMicros(ClientMessage message) {
        return 0;
    }

    /** The end of the connection is about to reach the session. */
    default void onServerClose(int closeCode, String reason) {}

    /** An open socket is about to be closed by the session. */
    default void onWriteClose(int closeCode) {}

    /** Returns for how long the client withholds {@code message} before it enters the link. */
    default long getHoldMicros(ClientMessage message) {
        return 0;
    }

    /** Returns for how long the client withholds an RFC 6455 pong, which a page script cannot do. */
    default long getControlHoldMicros() {
        return 0;
    }
}
