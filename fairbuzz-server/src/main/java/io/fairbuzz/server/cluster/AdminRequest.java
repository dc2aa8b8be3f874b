package io.fairbuzz.server.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.fairbuzz.core.host.FencingToken;
import io.fairbuzz.server.cluster.heartbeat.Heartbeat;
import org.jspecify.annotations.Nullable;

/** A request about {@code nodeId} between nodes. All actions but {@code PROBE} and {@code REFRESH_MAP} go to the control leader. */
record AdminRequest(
        Action action,
        String nodeId,
        @Nullable FencingToken fencingToken,
        @Nullable String idempotencyKey,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Revocation revocation) {
    record Revocation(String keyId, String secretHash) {}

    AdminRequest(Action action, String nodeId, @Nullable FencingToken fencingToken, @Nullable String idempotencyKey) {
        this(action, nodeId, fencingToken, idempotencyKey, null);
    }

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
        CANCEL_DRAIN,
        /** Answered with a map version once that has the revocation, and before that without one. Needs protocol version 6. */
        REVOKE_KEY,
        /** Answered once the node's map has every change that was committed before. Needs protocol version 6. */
        REFRESH_MAP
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
