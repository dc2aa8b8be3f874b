package io.fairbuzz.client.player;

import io.fairbuzz.protocol.player.ServerMessage;

/** The events of a {@link PlayerSession}. A callback may call the session. An exception from it is logged and ignored. */
public interface PlayerListener {
    /** Called for each main connection that joins, and when a standby becomes one. */
    default void onWelcome(PlayerSession session, ServerMessage.Welcome welcome) {}

    /** Called once for each question. The reaction time counts from this call. */
    default void onPrompt(PlayerSession session, ServerMessage.Prompt prompt) {}

    default void onCutoff(ServerMessage.Cutoff cutoff) {}

    /** The room still awaits other players after the cutoff of the open question. */
    default void onProgress(ServerMessage.Progress progress) {}

    /** The session passed on {@code question}, on request or because the cutoff passed. */
    default void onPass(int question) {}

    /** Called for each copy: the server replies to every resent answer. */
    default void onReceipt(ServerMessage.Receipt receipt) {}

    /** Called for each copy. */
    default void onRefusal(ServerMessage.Refusal refusal) {}

    /** Called once for each question. */
    default void onRuling(ServerMessage.Ruling ruling) {}

    /** The host voided or regraded a ruled question, or disqualified a player from it. Stale and repeated frames are dropped. */
    default void onOutcome(ServerMessage.JudgedOutcome outcome) {}

    /** Follows each ruling or judgement of a question with points, and the join. Stale and repeated frames are dropped. */
    default void onStandings(ServerMessage.Standings standings) {}

    /** The prompt and choice of a question that this session has not seen, before its replayed prompt or ruling. */
    default void onRecap(ServerMessage.Recap recap) {}

    /** The sealed files to download now, for {@link io.fairbuzz.protocol.media.SealedMedia#unsealMedia}. Then call {@link PlayerSession#reportMediaLoaded}. */
    default void onMedia(PlayerSession session, ServerMessage.MediaList media) {}

    /** The host's latest message, once for each revision that arrives. */
    default void onHostMessage(ServerMessage.Message message) {}

    default void onFrameError(ServerMessage.FrameError error) {}

    /** The server ended the session with close code 4001 or 4003. It does not reconnect. */
    default void onSessionEnd(int closeCode) {}

    /**
     * Adds the close frame's reason. With 4001 it is {@code banned}, {@code removed}, {@code room_closed},
     * {@code token_expired}, or other text for an invalid token.
     */
    default void onSessionEnd(int closeCode, String reason) {
        onSessionEnd(closeCode);
    }
}
