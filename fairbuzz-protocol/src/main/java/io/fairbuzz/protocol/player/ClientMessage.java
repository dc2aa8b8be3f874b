package io.fairbuzz.protocol.player;

import org.jspecify.annotations.Nullable;

/** A message from a player to the server. */
public sealed interface ClientMessage {
    /**
     * The first frame of a connection. {@code sessionId} is constant while the client keeps its timing state. With
     * {@code explicitLeave}, only a close with {@link CloseCodes#LEAVE_REASON} gives up the seat.
     */
    record Join(String token, String sessionId, boolean explicitLeave) implements ClientMessage {
        public Join(String token, String sessionId) {
            this(token, sessionId, false);
        }
    }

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
