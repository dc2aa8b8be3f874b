package io.fairbuzz.client.player;

import io.fairbuzz.protocol.player.ClientMessage;
import io.fairbuzz.protocol.player.ServerMessage;

/** A FIFO message channel to one endpoint. No method calls the {@link Listener} before it returns. */
public interface Connection {
    /** The close code of a connection that failed to open, or that ended without a close frame. */
    int ABNORMAL_CLOSURE = 1006;

    /** The close code of a close frame that states none. */
    int NO_STATUS_RECEIVED = 1005;

    /** Sends {@code message}, or discards it if the connection is not open. */
    void sendMessage(ClientMessage message);

    /** Ends the connection after the messages already sent. {@link #ABNORMAL_CLOSURE} sends no close frame. */
    void close(int closeCode);

    /** The events of one connection. A session ignores those that follow its own {@link #close}. */
    interface Listener {
        void onOpen();

        void onMessage(ServerMessage message);

        /** An RFC 6455 ping arrived. {@code sendPong} writes its reply. */
        default void onControlPing(Runnable sendPong) {
            sendPong.run();
        }

        void onClose(int closeCode);

        /** {@code reason} is the text of the close frame, or empty. */
        default void onClose(int closeCode, String reason) {
            onClose(closeCode);
        }
    }
}
