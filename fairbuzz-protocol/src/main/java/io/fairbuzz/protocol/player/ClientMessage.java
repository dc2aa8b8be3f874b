package io.fairbuzz.protocol.player;

import org.jspecify.annotations.Nullable;

/** A message from a player to the server. */
public sealed interface ClientMessage {
    /**
     * The first frame of a connection. {@code sessionId} is constant while the client keeps its timing state. With
     * {@code explicitLeave}, only a close with {@link CloseCodes#LEAVE_REASON} gives up the seat.
     *
     * @param acceptsTimeouts whether the client applies {@link ServerMessage.Timeouts}, after which its receipts may wait longer
     * @param mainNode for a standby, the {@link ServerMessage.Welcome#node} of the main connection; otherwise null
     */
    record Join(
            String token,
            String sessionId,
            boolean explicitLeave,
            boolean acceptsTimeouts,
            @Nullable String mainNode) implements ClientMessage {
        public Join(String token, String sessionId, boolean explicitLeave) {
            this(token, sessionId, explicitLeave, false, null);
        }

        public Join(String token, String sessionId) {
            this(token, sessionId, false);
        }

        public boolean isStandby() {
            return mainNode != null;
        }

        public Join withAcceptedTimeouts() {
            return new Join(token, sessionId, explicitLeave, true, mainNode);
        }

        /** Returns this session's join for a standby of the main connection to {@code node}. */
        public Join toStandby(String node) {
            return new Join(token, sessionId, explicitLeave, acceptsTimeouts, node);
        }
    }

    /** Makes a standby the session's main connection. It has no effect on a main connection. */
    record Promote() implements ClientMessage {}

    /** With {@code unloading}, it answers no ping, and announces the browser's own {@link CloseCodes#GOING_AWAY}. */
    record Pong(long id, boolean unloading) implements ClientMessage {
        public Pong(long id) {
            this(id, false);
        }
    }

    record Displayed(int question) implements ClientMessage {}

    record Answer(
            int question,
            String stamp,
            long reactionMicros,
            @Nullable String choice) implements ClientMessage {}

    record Pass(int question) implements ClientMessage {}

    /** The client has every file of the {@link ServerMessage.MediaList} with {@code revision}. */
    record Loaded(int revision) implements ClientMessage {}

    /** Replaces {@link CloseCodes#LEAVE_REASON} in the close that follows, for a path that drops close reasons. */
    record Leave() implements ClientMessage {}
}
