package io.fairbuzz.server.transport;

/** Tells apart processes that have one node ID and different advertised addresses. Thread-safe, and never blocks. */
@FunctionalInterface
public interface AddressCheck {
    /** Returns whether the process that advertises {@code address}, which is empty from release 0.5.0, may vote and acknowledge as {@code nodeId}. */
    boolean isCurrentProcess(String nodeId, String address);

    /** Returns whether {@code nodeId} is known to run at another address, so that a connection to {@code address} should end. */
    default boolean isReplaced(String nodeId, String address) {
        return false;
    }
}
