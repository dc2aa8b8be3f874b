package io.fairbuzz.core.primary;

import io.fairbuzz.core.model.DisconnectReason;
import io.fairbuzz.core.model.RefusalReason;
import io.fairbuzz.core.presence.ConnectionState;
import io.fairbuzz.core.stream.GatewayMessage;
import io.fairbuzz.core.stream.PrimaryMessage;
import org.jspecify.annotations.Nullable;

/** The primary's view of one connection. */
final class Attachment extends ConnectionState {
    final GatewayStream stream;
    final int handle;
    /** The last question whose ruling the connection had at its join, or 0. */
    final int knownRuling;

    /** Whether the connection was welcomed on an earlier stream. */
    final boolean replayed;
    /** Whether the welcome has been sent, after which the connection gets every prompt and ruling. */
    boolean welcomed;
    /** Whether the connection no longer belongs to its player. Its gateway may not know that yet. */
    boolean detached;

    /** Whether this is the first connection of its session, as after a reload. */
    boolean startsSession;

    boolean tokenExpired;

    /** The revision of the last media announcement whose files the client has, or 0. */
    int loadedMediaRevision;

    /** The shortest recent round trip that the gateway has reported, or {@link Long#MAX_VALUE}. */
    long roundTripMicros = Long.MAX_VALUE;

    Attachment(GatewayStream stream, GatewayMessage.Join join) {
        super(join.away());
        this.stream = stream;
        this.handle = join.handle();
        this.knownRuling = join.lastRuling();
        this.replayed = join.welcomed();
        this.tokenExpired = join.tokenLifetimeMicros() <= 0;
    }

    void sendReply(int submissionId, @Nullable RefusalReason refusal) {
        stream.sendMessage(new PrimaryMessage.Reply(handle, submissionId, refusal));
    }

    void sendDisconnect(DisconnectReason reason) {
        stream.sendMessage(new PrimaryMessage.Disconnect(handle, reason));
    }
}
