package io.fairbuzz.server.cluster;

import org.jspecify.annotations.Nullable;

/** A request about {@code nodeId} between nodes. All actions but {@code PROBE} go to the control leader. */
record AdminRequest(Action action, String nodeId) {
    enum Action {
        /** Asks any node for its current {@link Heartbeat}. */
        PROBE,

        /** Asks for the map version that includes every change committed before the request. */
        CONFIRM_VERSION,
        DRAIN,
        CANCEL_DRAIN
    }

    /** At most one component is set, and none after a successful drain request. */
    record Reply(
            @Nullable Heartbeat heartbeat,
            @Nullable Long mapVersion,
            @Nullable String refusal) {
        static final Reply DONE = new Reply(null, null, null);
    }
}
