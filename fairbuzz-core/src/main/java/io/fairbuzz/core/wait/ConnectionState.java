package io.fairbuzz.core.wait;

import io.fairbuzz.core.model.Liveness;
import io.fairbuzz.core.timing.Timeouts;

/** What a gateway has reported about one connection. */
public class ConnectionState {
    /** Why a connection ends. */
    public enum CloseCause {
        /** No other cause was reported. */
        RESET,
        /** The gateway closed it for its silence. */
        TIMEOUT,
        /** The primary closed it, so that the client gets a new token. */
        TOKEN_EXPIRY,
        /** The client has followed a move. */
        MOVE,
        SESSION_END,
        /** The page was unloaded, perhaps for a reload. */
        UNLOAD,
        /** A close frame that a page or a proxy may have sent. */
        AMBIGUOUS;

        boolean mayBeReset() {
            return this == RESET || this == AMBIGUOUS;
        }

        boolean mayEndSession() {
            return this == SESSION_END || this == UNLOAD || this == AMBIGUOUS;
        }
    }

    /** The node of the connection, any of whose gateways may report a mass loss. */
    final String nodeId;

    public final boolean joinedAsStandby;
    public CloseCause closeCause = CloseCause.RESET;
    /** Whether its own node had an alarm until it ended. */
    public boolean endedInAlarm;
    /** The shortest round trip to the client's script, which is reported at the close. */
    public long scriptRoundTripMicros = Timeouts.SLOW_LINK_MICROS;

    /** Whether the gateway of this main connection was last told that the player has a responsive standby. */
    public boolean standbyAnnounced;

    boolean standby;
    /** Whether the page's script has stopped although its path works. */
    boolean away;
    /** The question whose deadline has passed on this connection, or 0. */
    int expiredQuestion;

    Liveness liveness = Liveness.RESPONSIVE;

    protected ConnectionState(String nodeId, boolean standby, boolean away) {
        this.nodeId = nodeId;
        this.joinedAsStandby = standby;
        this.standby = standby;
        this.away = away;
    }

    public final boolean isResponsiveStandby() {
        return standby && liveness == Liveness.RESPONSIVE;
    }

    public final boolean isStandby() {
        return standby;
    }
}
