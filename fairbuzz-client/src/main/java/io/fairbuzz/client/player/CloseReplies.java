package io.fairbuzz.client.player;

import io.fairbuzz.protocol.player.CloseCodes;

/** Selects the code of the close frame that answers the server's (RFC 6455, section 5.5.1). */
final class CloseReplies {
    private CloseReplies() {}

    /**
     * Echoes {@code receivedCode}, unless a node would read that as the end of the session. A proxy may have sent the
     * first frame, and may forward the reply.
     */
    static int selectCode(int receivedCode) {
        return switch (receivedCode) {
            case CloseCodes.NORMAL, CloseCodes.GOING_AWAY, CloseCodes.SESSION_ENDED, Connection.NO_STATUS_RECEIVED ->
                CloseCodes.SURPLUS;
            default -> receivedCode;
        };
    }
}
