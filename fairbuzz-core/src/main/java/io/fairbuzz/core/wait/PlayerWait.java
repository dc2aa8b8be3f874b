package io.fairbuzz.core.wait;

import io.fairbuzz.core.model.Liveness;
import io.fairbuzz.core.timing.Timeouts;
import io.fairbuzz.core.timing.TimerQueue;
import java.util.ArrayList;
import java.util.List;

/** One player's connections and reconnect timeout. Only this package changes them; {@link WaitPolicy} has the rules. */
public final class PlayerWait<C extends ConnectionState> {
    /** How the last connection ended. */
    enum Cause {
        /** With a close frame that is attributed to the page. */
        CLOSED,
        LOST,
        /** With its gateway or primary. */
        NODE_FAULT
    }

    /** Leads to a call of {@link WaitPolicy#checkTimeout}. */
    public final TimerQueue.Timer timer;
    /** In the order of their joins and promotions. */
    final List<C> connections = new ArrayList<>(2);

    boolean seatReleased;
    boolean sessionHadStandby;
    long disconnectedAt;
    /** When a connection first fell silent or ended since the last join or recovery, or {@link Timeouts#NEVER}. */
    long lostAt = Timeouts.NEVER;

    long standbyEndedAt = Long.MIN_VALUE;

    /** Whether a new connection has joined since the last loss began. A frame on an old one does not show that joins get through. */
    boolean rejoined;

    /** When a gateway replayed a connection although the player had timed out, unless they have joined since. */
    long revivedAt = Long.MIN_VALUE;

    /** When a mass loss last ended a connection of the player. */
    long massLossAt = Long.MIN_VALUE;

    // The reconnect timeout. A join does not end it, because the client may have abandoned that join; a frame does.
    boolean running;
    Cause cause = Cause.LOST;
    long startedAt;
    long timeoutMicros;
    /** When the last timeout ended without a frame. */
    long timedOutAt = Long.MIN_VALUE;
    /** The question whose deadline had passed before {@link #startedAt}, or 0. */
    int settledQuestion;
    /** Whether a connection has ended without a close frame since the timeout began, and not for its silence. */
    boolean reset;
    /** Whether the timeout began with a failover. */
    boolean inherited;
    /** Whether the player was one of many whose connections were reset together. */
    boolean massReset;
    /** Whether a node has closed a connection since {@link #lostAt}, for a silence that was part of an alarm. */
    boolean closedInAlarm;
    /** Whether both connections were reset together without a fault of the service. */
    boolean crashed;
    /** Whether a connection ended before its probe had timed out, so that the client may be dialing. */
    boolean rejoinExpected;
    /** The last time at which a presumed fault may have kept the player from joining. */
    long blockedAt = Long.MIN_VALUE;
    /** Whether a timeout ended although a fault was still presumed. */
    boolean cutShort;

    // The probes of the current silence, including those of connections that have been closed for it.
    boolean probeDue;
    long silentAt;
    boolean endedStandbyTimedOut;
    boolean endedTimeoutConfirmed;

    public PlayerWait(TimerQueue.Timer timer, long now) {
        this.timer = timer;
        this.disconnectedAt = now;
    }

    /** The caller must not modify the result. */
    public List<C> getConnections() {
        return connections;
    }

    /** Returns whether no connection works and no timeout runs. */
    public boolean isAway() {
        return !running && !hasAwaitedConnection(-1);
    }

    /** Returns whether the session has ended with a close frame that is attributed to the page. */
    public boolean hasSessionEnded() {
        return cause == Cause.CLOSED && !hasMainConnection();
    }

    /** Returns whether the last timeout ended although a fault was still presumed, and forgets that. */
    public boolean takeCutShort() {
        boolean result = cutShort;
        cutShort = false;
        return result;
    }

    public long getSeatExpiryTime() {
        return connections.isEmpty() ? disconnectedAt + Timeouts.SEAT_EXPIRY_MICROS : Timeouts.NEVER;
    }

    public boolean hasMainConnection() {
        for (int index = 0; index < connections.size(); index++) {
            if (!getConnection(index).standby) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether the session's standbys stand in for its main connections, of which none is responsive. */
    public boolean isHedging() {
        for (int index = 0; index < connections.size(); index++) {
            if (!getConnection(index).standby && getConnection(index).liveness == Liveness.RESPONSIVE) {
                return false;
            }
        }
        return !hasSessionEnded();
    }

    /** Returns whether a connection in use is neither away nor past the deadline of {@code question}. */
    boolean hasAwaitedConnection(int question) {
        for (int index = 0; index < connections.size(); index++) {
            ConnectionState connection = getConnection(index);
            if (!connection.away && connection.expiredQuestion != question && (!connection.standby || isHedging())) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether a standby remains, or has been closed for the current silence. */
    boolean hasStandby() {
        return endedStandbyTimedOut || connections.stream().anyMatch(ConnectionState::isStandby);
    }

    /** Returns whether every connection's probe has timed out, at least one on a node that received frames from other players. */
    boolean hasTimedOutEverywhere() {
        boolean confirmed = endedTimeoutConfirmed;
        for (int index = 0; index < connections.size(); index++) {
            ConnectionState connection = getConnection(index);
            if (!connection.liveness.isTimedOut()) {
                return false;
            }
            confirmed |= connection.liveness == Liveness.TIMED_OUT;
        }
        return confirmed;
    }

    /** Returns whether the current loss is that of a connection which a resumed node has replayed, and which was dead by then. */
    boolean isStale() {
        return lostAt != Timeouts.NEVER && revivedAt > lostAt - Timeouts.MAX_PING_INTERVAL_MICROS;
    }

    void clearEndedProbes() {
        endedStandbyTimedOut = false;
        endedTimeoutConfirmed = false;
    }

    private ConnectionState getConnection(int index) {
        return connections.get(index);
    }
}
