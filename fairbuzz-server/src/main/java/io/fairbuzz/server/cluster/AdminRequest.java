package io.fairbuzz.server.cluster;

import io.fairbuzz.core.host.FencingToken;
import org.jspecify.annotations.Nullable;

/** A request about {@code nodeId} between nodes. All actions but {@code PROBE} go to the control leader. */
record AdminRequest(
        Action action,
        String nodeId,
        @Nullable FencingToken fencingToken,
        @Nullable String idempotencyKey) {
    AdminRequest(Action action, String nodeId) {
        this(action, nodeId, null, null);
    }

    enum Action {
        /** Asks any node for its current {@link Heartbeat}. */
        PROBE,

        /** Asks for the map version that includes every change committed before the request. */
        CONFIRM_VERSION,
        /** Answered with a {@link FencingToken}. Needs protocol version 3. */
        ISSUE_FENCING_TOKEN,
        DRAIN,
        CANCEL_DRAIN
    }

    /** At most one component is set, and none after a successful drain request. */
    record Reply(
            @Nullable Heartbeat heartbeat,
            @Nullable Long mapVersion,
            @Nullable String refusal,
            boolean stale) {
        static final Reply STALE = new Reply(null, null, null, true);
        static final Reply DONE = new Reply(null, null, null);

        Reply(@Nullable Heartbeat heartbeat, @Nullable Long mapVersion, @Nullable String refusal) {
            this(heartbeat, mapVersion, refusal, false);
        }
    }
}
