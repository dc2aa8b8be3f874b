package io.fairbuzz.server.transport;

import java.time.Duration;

/** A request between nodes produced no response. */
public final class TransportException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    /** Why the request failed. */
    public enum Reason {
        /** No process listens on the node's address. The request was not processed. */
        CONNECTION_REFUSED,
        /** No address, no connection, no handler or a full queue. The request was not processed. */
        NOT_DELIVERED,
        /** The node belongs to another cluster. The request was not processed. */
        OTHER_CLUSTER,
        /** The connection broke. The request may have been processed. */
        DISCONNECTED,
        /** The timeout expired. The request may have been, or may still be, processed. */
        TIMEOUT,
        /** The handler failed. */
        HANDLER_FAILED
    }

    private final Reason reason;

    public TransportException(Reason reason, String message) {
        super(message, null, false, false);
        this.reason = reason;
    }

    static TransportException createTimeout(Destination destination, Duration timeout) {
        return new TransportException(
                Reason.TIMEOUT, "no response from " + destination + " within " + timeout.toMillis() + " ms");
    }

    public Reason getReason() {
        return reason;
    }
}
