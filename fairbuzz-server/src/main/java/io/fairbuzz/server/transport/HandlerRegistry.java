package io.fairbuzz.server.transport;

import io.fairbuzz.server.transport.NodeTransport.MessageHandler;
import io.fairbuzz.server.transport.NodeTransport.RequestHandler;
import io.fairbuzz.server.transport.TransportException.Reason;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Calls the registered handlers and listeners, and keeps their exceptions away from the connection. Thread-safe. */
final class HandlerRegistry {
    private static final Logger LOG = LoggerFactory.getLogger(HandlerRegistry.class);

    private final Map<Integer, MessageHandler> messageHandlers = new ConcurrentHashMap<>();
    private final Map<Integer, RequestHandler> requestHandlers = new ConcurrentHashMap<>();
    private final List<Consumer<String>> disconnectListeners = new CopyOnWriteArrayList<>();

    void registerMessageHandler(MessageType type, MessageHandler handler) {
        messageHandlers.put(type.getCode(), handler);
    }

    void registerRequestHandler(MessageType type, RequestHandler handler) {
        requestHandlers.put(type.getCode(), handler);
    }

    void addDisconnectListener(Consumer<String> listener) {
        disconnectListeners.add(listener);
    }

    void dispatchMessage(String fromNodeId, Frame message) {
        MessageHandler handler = messageHandlers.get(message.code());
        if (handler == null) {
            return;
        }
        try {
            handler.handleMessage(fromNodeId, message.payload());
        } catch (RuntimeException e) {
            LOG.error("Handler of typeCode={} failed on a message from nodeId={}", message.code(), fromNodeId, e);
        }
    }

    /** Completes {@code response} with the handler's result or with a {@link TransportException}. */
    void dispatchRequest(String fromNodeId, Frame request, CompletableFuture<byte[]> response) {
        RequestHandler handler = requestHandlers.get(request.code());
        if (handler == null) {
            response.completeExceptionally(
                    new TransportException(Reason.NOT_DELIVERED, "no handler for typeCode=" + request.code()));
            return;
        }
        try {
            handler.handleRequest(fromNodeId, request.payload()).whenComplete((payload, error) -> {
                if (error != null) {
                    response.completeExceptionally(convertHandlerError(error));
                } else if (payload.length > NodeTransport.MAX_PAYLOAD_BYTES) {
                    response.completeExceptionally(new TransportException(
                            Reason.HANDLER_FAILED, Frame.describeOversizedPayload(payload.length)));
                } else {
                    response.complete(payload);
                }
            });
        } catch (RuntimeException e) {
            response.completeExceptionally(convertHandlerError(e));
        }
    }

    void notifyDisconnect(String nodeId) {
        for (Consumer<String> listener : disconnectListeners) {
            try {
                listener.accept(nodeId);
            } catch (RuntimeException e) {
                LOG.error("Disconnect listener failed for nodeId={}", nodeId, e);
            }
        }
    }

    private static TransportException convertHandlerError(Throwable error) {
        Throwable cause =
                error instanceof CompletionException ? Objects.requireNonNullElse(error.getCause(), error) : error;
        return new TransportException(
                Reason.HANDLER_FAILED, Objects.requireNonNullElse(cause.getMessage(), cause.toString()));
    }
}
