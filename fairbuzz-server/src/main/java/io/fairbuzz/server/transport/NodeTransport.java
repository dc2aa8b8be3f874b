package io.fairbuzz.server.transport;

import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Authenticated messages between nodes. All methods are thread-safe and none blocks.
 *
 * <p>Handlers, listeners and the completions of returned futures run on a transport thread or, for the local node, on
 * the sending thread. They must be thread-safe and must not block. A payload is not copied: nobody may modify it after
 * sending it.
 */
public interface NodeTransport extends AutoCloseable {
    int MAX_PAYLOAD_BYTES = 64 * 1024 * 1024;

    /** Receives one-way messages. */
    @FunctionalInterface
    interface MessageHandler {
        void handleMessage(String fromNodeId, byte[] payload);
    }

    /** Serves requests. The message of a thrown or returned exception reaches the caller. */
    @FunctionalInterface
    interface RequestHandler {
        CompletableFuture<byte[]> handleRequest(String fromNodeId, byte[] payload);
    }

    String getLocalNodeId();

    /** Returns the protocol version last negotiated with {@code nodeId}, or else the lowest supported one. */
    default int getProtocolVersion(String nodeId) {
        return ProtocolVersions.SUPPORTED.min();
    }

    /** Returns whether the last connection to some node recently timed out, as opposed to being refused or reset. */
    default boolean hasUnresponsivePeer() {
        return false;
    }

    /** Returns whether a member of another cluster with the same peer authority has just dialed this node, as it does its seeds and founders. */
    default boolean isClaimedByOtherCluster() {
        return false;
    }

    /**
     * Sends a one-way message to any node, including the local one. Messages of one type from one thread arrive in
     * order and at most once. Any of them may be lost: on a broken connection, a full queue or an unknown address.
     */
    void send(String nodeId, MessageType type, byte[] payload);

    /** Sends a request once. The future fails with a {@link TransportException}, at the latest after {@code timeout}. */
    CompletableFuture<byte[]> request(String nodeId, MessageType type, byte[] payload, Duration timeout);

    /** Like {@link #request}, to whichever node of this cluster listens on {@code address}, which may be unresolved. */
    CompletableFuture<byte[]> requestAddress(
            InetSocketAddress address, MessageType type, byte[] payload, Duration timeout);

    void registerMessageHandler(MessageType type, MessageHandler handler);

    void registerRequestHandler(MessageType type, RequestHandler handler);

    /**
     * Calls {@code listener} with a node's ID when messages to or from it may have been lost because a connection broke
     * or could not be opened. It is a hint that may repeat, not proof of a crash. Closing an idle connection does not
     * count.
     */
    void addDisconnectListener(Consumer<String> listener);

    @Override
    void close();
}
