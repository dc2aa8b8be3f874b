package io.fairbuzz.server.replication;

/** An operation on a replicated log failed or timed out. It may be retried, possibly on another replica. */
public final class ReplicationException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public ReplicationException(String message) {
        super(message, null, false, false);
    }
}
