package io.fairbuzz.core.wait;

import io.fairbuzz.core.model.Liveness;
import io.fairbuzz.core.model.RoomSettings;
import io.fairbuzz.core.timing.Timeouts;
import io.fairbuzz.core.wait.ConnectionState.CloseCause;
import io.fairbuzz.core.wait.PlayerWait.Cause;
import java.util.function.BooleanSupplier;

/**
 * Decides for how long one room awaits each player. With the default settings:
 *
 * <pre>
 * State       The player's connections              Awaited
 * connected   a main connection is responsive       until the gateway reports its deadline
 * silent      none is; all are probed               until every probe has timed out (3 s and a round trip), or without a standby until the close
 * CLOSED      ended by the page                     7.3 s; from 4.6 s, by its round trips, if the session ended without an unload
 * LOST        reset, or closed without that verdict 8.2 s; 16.4 s in a mass reset; longer while a {@link MassLoss} lasts
 * NODE_FAULT  ended with their gateway or primary   8.2 s, or longer while joins look blocked; 4.6 s if the standby's probe times out
 * away        none of the above                     not at all; for the first 1.1 s of a question within 8.2 s of a timeout
 * </pre>
 *
 * <p>A large gateway extends its clients' timeouts. While one does, NODE_FAULT lasts at least 10.2 s.
 *
 * <p>Gateways time the probes, because only they know how far they have read their sockets. The other timeouts run on the
 * {@link ShardMonitor}'s clock, end only after some client has completed a later round trip, and are extended by a presumed
 * fault for at most {@link Timeouts#MAX_PRESUMED_FAULT_MICROS}. See journal/decisions/waiting-policy.md.
 */
public final class WaitPolicy {
    /** A timeout whose clock has stopped just short of its end is checked at this interval. */
    public static final long MIN_CHECK_INTERVAL_MICROS = 25_000;

    /** A page load and a join take 7 round trips. The others cover a handoff of 2 s on a link of 80 ms. */
    private static final int RELOAD_ROUND_TRIP_COUNT = 15;

    /** For a join's way from its gateway to the primary. */
    private static final long RETURN_MARGIN_MICROS = 100_000;

    private final RoomSettings settings;
    private final ShardMonitor monitor;
    /** False if the operator has disabled standbys, so that one connection's probe is conclusive. */
    private final BooleanSupplier standbyEnabled;

    private final long extensionMicros;
    private final long reconnectMicros;

    public WaitPolicy(RoomSettings settings, ShardMonitor monitor, BooleanSupplier standbyEnabled) {
        this.settings = settings;
        this.monitor = monitor;
        this.standbyEnabled = standbyEnabled;
        this.extensionMicros = Timeouts.getReconnectExtensionMicros(settings.minAllowanceMicros());
        this.reconnectMicros =
                Math.max(Timeouts.RECONNECT_ALLOWANCE_MICROS + extensionMicros, settings.maxLinkDelayMicros());
    }

    /** Returns whether a timely answer to {@code question} may still arrive. */
    public boolean isAwaited(PlayerWait<?> wait, int question) {
        return (wait.running && wait.settledQuestion != question)
                || (wait.hasAwaitedConnection(question) && !isUnreachable(wait));
    }

    /**
     * Returns whether the player has timed out so shortly before {@code openedAt} that the client may be about to notice a
     * silence and dial, or to join from a page that was reloaded while it dialed. If it joins within {@link #getReturnMicros} of
     * the opening, its link has delayed the question little.
     */
    public boolean mayReturn(PlayerWait<?> wait, long openedAt) {
        return (wait.silentAt > openedAt - reconnectMicros && isUnreachable(wait))
                || (wait.timedOutAt > openedAt - reconnectMicros && wait.reset && wait.isAway());
    }

    public long getReturnMicros() {
        return settings.minAllowanceMicros() + RETURN_MARGIN_MICROS;
    }

    /** Returns the rule by which a player is no longer awaited. */
    public TimeoutCause findTimeoutCause(PlayerWait<?> wait) {
        if (wait.hasAwaitedConnection(-1) && !wait.isHedging()) {
            return TimeoutCause.DEADLINE;
        }
        if (!wait.rejoinExpected && isUnreachable(wait)) {
            return TimeoutCause.SILENT;
        }
        if (wait.cutShort || wait.blockedAt > wait.startedAt) {
            return TimeoutCause.PRESUMED_FAULT;
        }
        return switch (wait.cause) {
            case CLOSED -> TimeoutCause.CLOSED;
            case LOST -> TimeoutCause.LOST;
            case NODE_FAULT -> TimeoutCause.NODE_FAULT;
        };
    }

    /** Returns whether the player has gone by their own act, so that a new primary must not count them as lost with a node. */
    public boolean hasDeparted(PlayerWait<?> wait) {
        return wait.hasSessionEnded() || wait.isAway() || (wait.crashed && wait.connections.isEmpty());
    }

    /** Returns whether the player was lost together with others, and the fault that may have caused that is still presumed. */
    public boolean isLostToFault(PlayerWait<?> wait) {
        return wait.running && (monitor.massLoss.isMissing(wait) || monitor.isLostToAlarm(wait));
    }

    /** Returns whether an outage began too late to explain the player's loss, and is no mass loss, so that they may have gone. */
    public boolean mayHaveDeparted(PlayerWait<?> wait) {
        return wait.cause != Cause.NODE_FAULT
                && monitor.lastOutageAt > wait.lostAt
                && !monitor.massLoss.wasReportedSince(wait.lostAt)
                && monitor.clock.getElapsedMicros(wait.lostAt, monitor.lastOutageAt)
                        > ShardMonitor.SEPARATE_LOSS_MICROS;
    }

    /** Adds a spectator's connection, for which no rule applies. */
    public static <C extends ConnectionState> void addSpectatorConnection(PlayerWait<C> wait, C connection) {
        wait.connections.add(connection);
    }

    public static void removeSpectatorConnection(PlayerWait<?> wait) {
        wait.connections.clear();
    }

    /** A {@code replayed} connection has stayed open since an earlier stream. */
    public <C extends ConnectionState> void addConnection(
            PlayerWait<C> wait, C connection, boolean startsSession, boolean replayed) {
        recordPresumedFault(wait);
        if (startsSession) {
            wait.sessionHadStandby = false;
            if (wait.cause == Cause.CLOSED || wait.massReset) {
                monitor.withdrawReset(wait);
            }
        }
        if (!replayed || wait.isAway()) {
            wait.revivedAt = replayed && wait.timedOutAt != Long.MIN_VALUE ? monitor.checkedAt : Long.MIN_VALUE;
        }
        monitor.recordJoin(wait, connection, replayed);
        wait.connections.add(connection);
        wait.sessionHadStandby |= connection.standby;
        wait.cutShort = false;
        wait.probeDue = true;
        wait.clearEndedProbes();
        if (!connection.standby) {
            wait.cause = Cause.LOST;
        }
    }

    /** Makes the standby {@code connection} the newest main connection. */
    public <C extends ConnectionState> void promoteConnection(PlayerWait<C> wait, C connection) {
        wait.connections.remove(connection);
        wait.connections.add(connection);
        connection.standby = false;
        wait.cause = Cause.LOST;
    }

    /** Removes a connection whose client has left or has a newer one. */
    public <C extends ConnectionState> void dropConnection(PlayerWait<C> wait, C connection, long now) {
        wait.connections.remove(connection);
        wait.disconnectedAt = now;
        monitor.recordDetach(connection);
    }

    /** Removes a connection that the client may replace. With {@code nodeFault}, it ended with its gateway's stream. */
    public <C extends ConnectionState> void endConnection(
            PlayerWait<C> wait, C connection, boolean nodeFault, long now) {
        CloseCause closeCause = connection.closeCause;
        boolean replaced = closeCause == CloseCause.MOVE
                && wait.connections.stream()
                        .skip(wait.connections.indexOf(connection) + 1)
                        .anyMatch(newer -> !newer.standby);
        dropConnection(wait, connection, now);
        boolean timedOut = closeCause == CloseCause.TIMEOUT && connection.liveness.isTimedOut();
        if (timedOut && wait.connections.stream().noneMatch(other -> other.liveness == Liveness.RESPONSIVE)) {
            wait.endedStandbyTimedOut |= connection.standby;
            wait.endedTimeoutConfirmed |= connection.liveness == Liveness.TIMED_OUT;
        }
        wait.probeDue |= !connection.standby && !timedOut;
        wait.standbyEndedAt = connection.standby ? now : wait.standbyEndedAt;

        boolean spare = connection.standby && (wait.hasMainConnection() || wait.cause == Cause.CLOSED);
        // A client that has lost its main connection dials without awaiting the close of a silent standby.
        spare |= connection.standby && closeCause == CloseCause.TIMEOUT && wait.running;
        if (spare && !nodeFault && wait.cause != Cause.CLOSED) {
            monitor.recordConnectionLoss(wait, connection, false, now);
        }
        if (replaced || spare || connection.away || (timedOut && isUnreachable(wait))) {
            return;
        }
        int settledQuestion = wait.running ? 0 : connection.expiredQuestion;
        boolean followsNodeFault = nodeFault || (wait.running && wait.cause == Cause.NODE_FAULT);
        Cause lossCause = followsNodeFault ? Cause.NODE_FAULT : Cause.LOST;
        startTimeout(
                wait,
                closeCause.mayEndSession() ? Cause.CLOSED : lossCause,
                nodeFault ? reconnectMicros : selectTimeoutMicros(connection),
                now);
        wait.settledQuestion = settledQuestion;
        wait.rejoinExpected |= !timedOut;
        wait.reset |= closeCause == CloseCause.RESET;
        wait.closedInAlarm |=
                closeCause == CloseCause.TIMEOUT && !timedOut && connection.endedInAlarm && !wait.isStale();
        wait.crashed = wait.cause == Cause.LOST
                && closeCause == CloseCause.RESET
                && !wait.massReset
                && hadSecondConnection(wait, now)
                && monitor.findLastFault() < now - reconnectMicros;
        if (nodeFault) {
            monitor.recordNodeFault(now);
        } else if (!wait.hasMainConnection()) {
            monitor.recordDisconnect(wait, connection, now);
        }
    }

    /** Starts the timeout of a seat whose connections an earlier primary had. */
    public void inheritSeat(PlayerWait<?> wait, boolean sessionEnded, boolean lostToFault, long now) {
        startTimeout(wait, sessionEnded ? Cause.CLOSED : Cause.NODE_FAULT, reconnectMicros, now);
        wait.rejoinExpected = true;
        wait.inherited = true;
        if (!sessionEnded) {
            monitor.recordInheritedSeat(now);
        }
        if (lostToFault) {
            monitor.massLoss.inheritMember(wait);
        }
    }

    /** Starts the timeout again after a refused join, which the client repeats. */
    public void awaitRetry(PlayerWait<?> wait, long now) {
        startTimeout(wait, Cause.LOST, reconnectMicros, now);
        wait.rejoinExpected = true;
        wait.probeDue = true;
        wait.clearEndedProbes();
    }

    public void recordLiveness(PlayerWait<?> wait, ConnectionState connection, Liveness liveness, long now) {
        if (liveness == Liveness.RESPONSIVE) {
            wait.clearEndedProbes();
            monitor.recordReturn(wait);
            recordFrame(wait, Timeouts.NEVER);
        } else if (connection.liveness == Liveness.RESPONSIVE) {
            wait.probeDue = true;
            wait.silentAt = now;
            monitor.recordPlayerLoss(wait, now);
        }
        connection.liveness = liveness;
    }

    /** Sets the question whose deadline has passed on {@code connection}; 0 withdraws that. */
    public void recordExpiry(ConnectionState connection, int question) {
        connection.expiredQuestion = question;
    }

    public void recordAway(ConnectionState connection, boolean away) {
        connection.away = away;
    }

    /** Records a frame of {@code frameAt}. Its client has no answer that waits for a connection which had ended by then. */
    public void recordFrame(PlayerWait<?> wait, long frameAt) {
        wait.running &= wait.hasSessionEnded() || frameAt <= wait.startedAt;
    }

    /**
     * Returns whether all connections are to be probed now, and records that they are.
     *
     * @param renewed whether earlier probes do not suffice, as after an opening
     */
    public boolean startProbes(PlayerWait<?> wait, boolean renewed, long now) {
        boolean due = (wait.probeDue || renewed) && wait.isHedging() && isProbeConclusive(wait);
        wait.probeDue = false;
        if (due) {
            if (!wait.running && isStandbyAlone(wait)) {
                // The silence of one connection proves no departure, and the client is replacing its main connection.
                startTimeout(wait, wait.cause, reconnectMicros, now);
                wait.rejoinExpected = true;
            }
            wait.silentAt = now;
            monitor.recordPlayerLoss(wait, now);
            for (ConnectionState connection : wait.connections) {
                connection.liveness = connection.liveness.isTimedOut() ? connection.liveness : Liveness.SILENT;
            }
        }
        return due;
    }

    /**
     * Ends the reconnect timeout if it is over, and returns the time of the next check.
     *
     * @param maxPresumedMicros the time from {@code now} after which no fault is presumed
     */
    public long checkTimeout(PlayerWait<?> wait, long maxPresumedMicros, long now) {
        long delayMicros = 0;
        if (wait.running) {
            recordPresumedFault(wait);
            delayMicros = computeCheckDelay(wait, computeReconnectMicros(wait, maxPresumedMicros, now), now);
            wait.running = delayMicros > 0;
            wait.timedOutAt = wait.running ? wait.timedOutAt : now;
        }
        if (!wait.running && wait.lostAt != Timeouts.NEVER) {
            monitor.massLoss.removePlayer(wait);
        }
        monitor.setDisconnected(wait, wait.running && wait.connections.isEmpty() && !isUnreachable(wait));
        return wait.running ? now + delayMicros : Timeouts.NEVER;
    }

    /** Returns for how long a question awaits one player at most, over all reconnects, unless the service has a fault. */
    public long getBudgetMicros(long cutoffMicros) {
        // The cap keeps the budget of a room with a long max_link_delay_ms within the wall-time limit.
        return cutoffMicros
                + settings.maxLinkDelayMicros()
                + Math.min(2 * reconnectMicros, Timeouts.MAX_PRESUMED_FAULT_MICROS);
    }

    /** Returns the time until the next check of the budget that counts from {@code since}, or 0 if it has ended. */
    public long checkBudget(PlayerWait<?> wait, long budgetMicros, long since, long maxPresumedMicros, long now) {
        long presumedMicros =
                budgetMicros - monitor.clientTrafficClock.getElapsedMicros(Math.max(since, wait.blockedAt), now);
        long remainingMicros = budgetMicros - monitor.clock.getElapsedMicros(since, now);
        return confirmEnd(wait, limitPresumption(wait, remainingMicros, presumedMicros, maxPresumedMicros), now);
    }

    /** Like {@link #checkBudget}, for a player without any fault. */
    public long checkShortestBudget(long budgetMicros, long since, long now) {
        return monitor.confirmation.checkWait(budgetMicros - monitor.clock.getElapsedMicros(since, now), now);
    }

    /** Returns the rest of the time for which the seat is kept after a close that a proxy may have sent for a leave. */
    public long computeLeaveMicros(PlayerWait<?> wait, long now) {
        return reconnectMicros - monitor.serviceClock.getElapsedMicros(wait.disconnectedAt, now);
    }

    /** Estimates for how long an awaited player is still awaited if nothing changes. The cutoff is at {@code cutoffAt}. */
    public long estimateRemainingMicros(PlayerWait<?> wait, long cutoffAt, long maxPresumedMicros, long now) {
        recordPresumedFault(wait);
        long endAt = wait.running ? now + computeReconnectMicros(wait, maxPresumedMicros, now) : cutoffAt;
        if (wait.running
                && (wait.blockedAt > now - Timeouts.SLOW_LINK_MICROS
                        || (monitor.haveClientsDeparted() && isOutagePresumable(wait)))) {
            long limitAt = wait.startedAt + wait.timeoutMicros + Timeouts.MAX_PRESUMED_FAULT_MICROS;
            endAt = Math.max(endAt, now + Math.min(limitAt - now, maxPresumedMicros));
        }
        if (wait.hasAwaitedConnection(-1) && !wait.isHedging()) {
            endAt = Math.max(endAt, cutoffAt + settings.maxLinkDelayMicros());
        } else if (wait.hasAwaitedConnection(-1) && !isUnreachable(wait)) {
            long timeoutMicros = isProbeConclusive(wait)
                    ? settings.maxLinkDelayMicros() - Timeouts.HEDGE_DELAY_MICROS
                    : settings.maxLinkDelayMicros() + reconnectMicros;
            endAt = Math.max(endAt, wait.silentAt + timeoutMicros);
        }
        return Math.max(0, Math.max(endAt, cutoffAt) - now);
    }

    /** Returns whether the main connection has ended, and the standby's probe has not timed out. */
    private static boolean isStandbyAlone(PlayerWait<?> wait) {
        return !wait.hasMainConnection()
                && wait.connections.stream().anyMatch(connection -> !connection.liveness.isTimedOut());
    }

    private boolean isProbeConclusive(PlayerWait<?> wait) {
        return !standbyEnabled.getAsBoolean() || wait.hasStandby();
    }

    private boolean isUnreachable(PlayerWait<?> wait) {
        return wait.hasTimedOutEverywhere() && isProbeConclusive(wait);
    }

    /** Returns the timeout that follows the end of {@code connection}. A handoff to the slowest link can begin with that end. */
    private long selectTimeoutMicros(ConnectionState connection) {
        long reloadMicros = Timeouts.RELOAD_MICROS + extensionMicros;
        return switch (connection.closeCause) {
            // Older clients also end their session this way before a reload.
            case SESSION_END ->
                Math.clamp(
                        2 * settings.minAllowanceMicros() + RELOAD_ROUND_TRIP_COUNT * connection.scriptRoundTripMicros,
                        Timeouts.REJOIN_MICROS + extensionMicros,
                        reloadMicros);
            case UNLOAD, AMBIGUOUS -> reloadMicros;
            case RESET, MOVE, TIMEOUT, TOKEN_EXPIRY -> reconnectMicros;
        };
    }

    /** Returns whether a connection that has just ended was one of two, which no small fault of the service ends together. */
    private static boolean hadSecondConnection(PlayerWait<?> wait, long now) {
        return wait.sessionHadStandby
                && (!wait.connections.isEmpty() || wait.standbyEndedAt > now - Timeouts.MASS_DISCONNECT_MICROS);
    }

    /** A running timeout is never shortened. */
    private void startTimeout(PlayerWait<?> wait, Cause cause, long timeoutMicros, long now) {
        long runningMicros =
                wait.running ? wait.timeoutMicros - monitor.clock.getElapsedMicros(wait.startedAt, now) : 0;
        wait.rejoinExpected &= wait.running;
        wait.reset &= wait.running && cause != Cause.CLOSED;
        wait.massReset &= wait.running && cause != Cause.CLOSED;
        wait.crashed = false;
        wait.inherited = false;
        monitor.recordPlayerLoss(wait, now);
        wait.running = true;
        wait.cause = cause;
        wait.startedAt = now;
        wait.timeoutMicros = Math.max(timeoutMicros, runningMicros);
        wait.settledQuestion = 0;
    }

    private void recordPresumedFault(PlayerWait<?> wait) {
        if (monitor.massLoss.isMissing(wait)) {
            wait.blockedAt = monitor.checkedAt;
            return;
        }
        long faultAt = Math.max(monitor.joinAlarmAt, monitor.findBlockedTime(wait));
        if (wait.running && wait.connections.isEmpty() && faultAt > wait.startedAt) {
            wait.blockedAt = Math.max(wait.blockedAt, faultAt);
            wait.massReset |= wait.cause == Cause.CLOSED && monitor.massResetAt > wait.startedAt;
        }
    }

    private long computeCheckDelay(PlayerWait<?> wait, long remainingMicros, long now) {
        return !wait.rejoinExpected && isUnreachable(wait) ? 0 : confirmEnd(wait, remainingMicros, now);
    }

    /** Returns the result of {@link PathConfirmation#checkWait}. A wait that ends without a confirmation, or in an alarm's fault, is cut short. */
    private long confirmEnd(PlayerWait<?> wait, long remainingMicros, long now) {
        long delayMicros = monitor.confirmation.checkWait(remainingMicros, now);
        wait.cutShort |= delayMicros == 0
                && (monitor.isLostToAlarm(wait)
                        || monitor.mayBeInUnreportedMassLoss(wait)
                        || !monitor.confirmation.isConfirmed(remainingMicros, now));
        return delayMicros;
    }

    /** Returns the rest of the running timeout, which is negative by the time since its end. */
    private long computeReconnectMicros(PlayerWait<?> wait, long maxPresumedMicros, long now) {
        long rejoinMicros = Timeouts.REJOIN_MICROS + extensionMicros;
        long elapsedMicros = monitor.clock.getElapsedMicros(wait.startedAt, now);
        long undelayedMicros = monitor.joinClock.getElapsedMicros(wait.startedAt, now);
        boolean closed = wait.cause == Cause.CLOSED;
        boolean nodeFault = wait.cause == Cause.NODE_FAULT;
        long minMicros = nodeFault && monitor.announcedTimeouts.areExtended(now) ? computeExtendedMicros(now) : 0;
        if (nodeFault && isUnreachable(wait)) {
            // The client of a frozen node sees no reset, and must first notice the silence.
            boolean frozen = monitor.peerUnresponsiveAt >= wait.startedAt;
            long frozenMicros = reconnectMicros + monitor.announcedTimeouts.pingExtensionMicros.getValue(now);
            long probedMicros = Math.max(frozen ? frozenMicros : rejoinMicros, minMicros);
            return limitPresumption(
                    wait, probedMicros - elapsedMicros, probedMicros - undelayedMicros, maxPresumedMicros);
        }
        long timeoutMicros = Math.max(wait.massReset ? 2 * reconnectMicros : wait.timeoutMicros, minMicros);
        if (closed && monitor.mayProxyUseUnresponsivePeer(wait.startedAt)) {
            timeoutMicros += reconnectMicros; // A proxy may pass the new page's first attempt to that node.
        }
        long presumedMicros = timeoutMicros - undelayedMicros;
        if (isOutagePresumable(wait)) {
            presumedMicros = timeoutMicros - monitor.clientTrafficClock.getElapsedMicros(wait.startedAt, now);
        }
        if (wait.blockedAt > wait.startedAt) {
            // An attempt that the fault has held is still in its backoff.
            presumedMicros =
                    Math.max(presumedMicros, reconnectMicros - monitor.joinClock.getElapsedMicros(wait.blockedAt, now));
        }
        return limitPresumption(wait, timeoutMicros - elapsedMicros, presumedMicros, maxPresumedMicros);
    }

    /** Returns the shortest timeout after a node fault. A large gateway that is cut off closes nothing, so its client must miss a ping. */
    private long computeExtendedMicros(long now) {
        return reconnectMicros
                + Timeouts.MAX_PING_INTERVAL_MICROS
                - Timeouts.MIN_PING_INTERVAL_MICROS
                + monitor.announcedTimeouts.soleConnectionExtensionMicros.getValue(now);
    }

    /** That no client traffic arrives after every page has closed is no sign of an outage. */
    private boolean isOutagePresumable(PlayerWait<?> wait) {
        return wait.cause != Cause.CLOSED || monitor.lastClientSilentAt >= wait.startedAt;
    }

    /** The acts of players would explain a presumed fault too, so it must not lead to the wall-time limit. */
    private static long limitPresumption(
            PlayerWait<?> wait, long remainingMicros, long presumedMicros, long maxPresumedMicros) {
        long limitMicros = Math.min(remainingMicros + Timeouts.MAX_PRESUMED_FAULT_MICROS, maxPresumedMicros);
        long resultMicros = Math.max(remainingMicros, Math.min(presumedMicros, limitMicros));
        wait.cutShort = resultMicros <= 0 && presumedMicros > 0;
        return resultMicros;
    }
}
