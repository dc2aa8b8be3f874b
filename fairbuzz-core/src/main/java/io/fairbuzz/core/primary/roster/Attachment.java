package io.fairbuzz.core.primary.roster;

import io.fairbuzz.core.model.DisconnectReason;
import io.fairbuzz.core.model.RefusalReason;
import io.fairbuzz.core.stream.GatewayMessage;
import io.fairbuzz.core.stream.PrimaryMessage;
import io.fairbuzz.core.wait.ConnectionState;
import org.jspecify.annotations.Nullable;

/** The primary's view of one connection. */
public final class Attachment extends ConnectionState {
    public final GatewayStream stream;
    public final int handle;
    /** The last question whose ruling this connection was sent before its join on this stream, or 0. */
    public final int knownRuling;

    /** For a standby, {@link Player#confirmedRuling} when it was last subscribed. */
    public int confirmedRuling;

    /** Whether the connection was welcomed on an earlier stream. */
    public final boolean replayed;
    /** Whether the welcome has been sent. */
    public boolean admitted;
    /** Whether the connection gets every prompt and ruling: from its welcome or, for a standby, during a hedge. */
    public boolean welcomed;
    /** Whether the connection no longer belongs to its player. Its gateway may not know that yet. */
    public boolean detached;

    /** Whether this is the first connection of its session, as after a reload. */
    public boolean startsSession;

    /** Whether the join found no seat. A released seat's session is unknown, so this connection may continue it. */
    public boolean joinedWithoutSeat;

    /** Whether this standby became a main connection after its welcome on this stream. */
    public boolean promotedAfterWelcome;

    /** The last question whose prompt was sent to this connection, or 0. */
    public int promptedQuestion;

    public boolean tokenExpired;

    /** The revision of the last media announcement whose files the client has, or 0. */
    public int loadedMediaRevision;
    /** The shortest recent round trip that the gateway has reported, or {@link Long#MAX_VALUE}. */
    public long roundTripMicros = Long.MAX_VALUE;

    public Attachment(GatewayStream stream, GatewayMessage.Join join, boolean standby) {
        super(stream.nodeId, standby, join.away());
        this.stream = stream;
        this.handle = join.handle();
        this.knownRuling = join.lastRuling();
        this.replayed = join.welcomed();
        this.tokenExpired = join.tokenLifetimeMicros() <= 0;
    }

    public void sendReply(int submissionId, @Nullable RefusalReason refusal) {
        stream.sendMessage(new PrimaryMessage.Reply(handle, submissionId, refusal));
    }

    public void sendDisconnect(DisconnectReason reason) {
        // These reasons end the session, whose main connection may still be owed a ruling.
        boolean premature = isStandby()
                && !welcomed
                && (admitted || !replayed)
                && (reason == DisconnectReason.ROOM_CLOSED || reason == DisconnectReason.TOKEN_EXPIRED);
        stream.sendMessage(new PrimaryMessage.Disconnect(handle, premature ? DisconnectReason.STALE_JOIN : reason));
    }
}
