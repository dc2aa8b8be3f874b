package io.fairbuzz.core.wait;

import io.fairbuzz.core.codec.NodeProtocol;
import io.fairbuzz.core.model.DisconnectReason;
import io.fairbuzz.core.model.Liveness;
import io.fairbuzz.core.stream.GatewayStatus;
import io.fairbuzz.core.timing.MassLossDetector;
import io.fairbuzz.core.timing.PathClock;
import io.fairbuzz.core.timing.RemoteReading;
import io.fairbuzz.core.timing.SilenceCensus;
import io.fairbuzz.core.timing.SilenceMonitor;
import io.fairbuzz.core.timing.SilenceMonitor.TrafficState;
import io.fairbuzz.core.timing.Timeouts;
import io.fairbuzz.core.wait.ConnectionState.CloseCause;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Detects the faults that can keep a shard's disconnected players from joining: alarms, blocked joins and outages. */
public final class ShardMonitor {

    /** An outage does not explain the loss of a player if a client has completed a round trip this much later. */
    static final long SEPARATE_LOSS_MICROS = Timeouts.SLOW_LINK_MICROS;

    /** Includes the time in which the last primary could not commit. */
    private static final long MAX_ELECTION_MICROS = 10_000_000;

    /** A load balancer's health checks exclude an unresponsive node within this time. */
    private static final long HEALTH_CHECK_MICROS = 20_000_000;

    /** The status of a gateway, whose node may hold a {@code replica} of the shard. */
    public record StreamStatus(GatewayStatus status, boolean replica) {}

    /**
     * The state of the primary's node.
     *
     * @param monitor null if it is unknown what its gateways hear
     */
    public record LocalStatus(
            @Nullable SilenceMonitor monitor,
            boolean acceptingPlayers,
            boolean hasAvailableReplica,
            boolean peerUnresponsive,
            int protocolVersion) {}

    /** Stops for every disturbance that any player may have met. It delays no ruling; it only excuses the delay of an answer. */
    public final PathClock evidenceClock;

    /** Stops while the primary is paused or its commits stall. */
    final PathClock serviceClock;
    /** Also stops while the primary's node takes no joins, and during an outage. */
    final PathClock clock;
    /** Also stops while the primary's node is slow to take joins. Unlike the stops of its parent, these have a cap. */
    final PathClock joinClock;
    /** Also stops whenever no client traffic arrives. */
    final PathClock clientTrafficClock;

    final MassLoss massLoss = new MassLoss(this::attributeToProxy);
    final PathConfirmation confirmation;
    final AnnouncedTimeouts announcedTimeouts;

    /** The last time at which many connections were reset or silent. */
    long alarmAt = Long.MIN_VALUE;
    /** The last of those times at which a client may have had no working node to join. */
    long joinAlarmAt = Long.MIN_VALUE;
    /** The last of those times at which they were reset. */
    long massResetAt = Long.MIN_VALUE;
    /** The last time at which another node was frozen or cut off. */
    long peerUnresponsiveAt = Long.MIN_VALUE;
    /** The last time at which no client traffic arrived although the last one had not departed. */
    long lastClientSilentAt = Long.MIN_VALUE;

    /** When each player's main connection was reset, within {@link Timeouts#MASS_DISCONNECT_MICROS} of the latest. Oldest first. */
    private final SequencedMap<PlayerWait<?>, Long> resetTimesByPlayer = new LinkedHashMap<>();
    /** Those of them who are not yet members of a mass reset. */
    private final SequencedSet<PlayerWait<?>> unmarkedResets = new LinkedHashSet<>();
    /** The players without a connection whose timeout runs. */
    private final Set<PlayerWait<?>> disconnectedPlayers = new HashSet<>();
    /** Those of them who were lost with a node. */
    private final Set<PlayerWait<?>> missingPlayers = new HashSet<>();

    private final boolean followsDeparture;

    /** The seated players who are not away. */
    private int presentPlayerCount;

    private int connectionCount;
    private int standbyJoinCount;
    private int protocolVersion;
    long checkedAt;
    // The last round trip and the last loss of a client, on this node or any node with a connection of the shard.
    private long lastRoundTripAt;
    private long lostAt = Long.MIN_VALUE;
    /** The last event that no single player can cause. If no client traffic has arrived since, there is an outage. */
    private long outageSignAt = Long.MIN_VALUE;

    private @Nullable PlayerWait<?> lastLostPlayer;
    private long lastLostPlayerAt = Long.MIN_VALUE;
    private boolean departed;
    /** When a member of a mass reset last joined again. */
    private long massResetReturnAt = Long.MIN_VALUE;

    private boolean inOutage;
    /** The last time at which {@link #inOutage} was true, unless the primary's node has delayed joins since. */
    long lastOutageAt = Long.MIN_VALUE;
    /** The player whose {@link PlayerWait#lostAt} was set last. */
    private @Nullable PlayerWait<?> latestLoss;
    /** When {@link #peerUnresponsiveAt} last began to advance. */
    private long peerUnresponsiveSince = Long.MIN_VALUE;
    /** When several players last owed a replica's node a reply. */
    private long replicaSilentAt = Long.MIN_VALUE;
    /** The last such time after the loss of a player, unless a replica's node has received client traffic since. */
    private long replicasStalledAt = Long.MIN_VALUE;

    private long nodeFaultAt = Long.MIN_VALUE / 2;
    /** The missing players who have returned on a new connection, and the new standbys, since {@link #nodeFaultAt}. */
    private int returnedCount;

    private long joinsBlockedAt = Long.MIN_VALUE;

    /** A new primary follows a failover that ends at {@code now}. See {@link #haveClientsDeparted} for {@code followsDeparture}. */
    public ShardMonitor(
            PathClock serviceClock, AnnouncedTimeouts announcedTimeouts, boolean followsDeparture, long now) {
        this.announcedTimeouts = announcedTimeouts;
        this.serviceClock = serviceClock;
        this.clock = new PathClock(serviceClock);
        this.joinClock = new PathClock(clock);
        this.clientTrafficClock = new PathClock(joinClock);
        this.evidenceClock = new PathClock(serviceClock);
        this.confirmation = new PathConfirmation(clock, now);
        this.followsDeparture = followsDeparture;
        this.departed = followsDeparture;
        this.checkedAt = now;
        this.lastRoundTripAt = now;
        serviceClock.recordDisturbance(now - Timeouts.ASSUMED_FAILOVER_MICROS, now);
    }

    public void addPresentPlayers(int count) {
        presentPlayerCount += count;
    }

    /** Records a node's {@link SilenceMonitor#getLastRoundTripAt} and {@link SilenceMonitor#getLostAt}, on this clock. */
    public void recordActivity(long clientRoundTripAt, long clientLostAt) {
        lastRoundTripAt = Math.max(lastRoundTripAt, clientRoundTripAt);
        lostAt = Math.max(lostAt, clientLostAt);
        confirmation.recordConfirmation(clientRoundTripAt);
    }

    /** Records a node's {@link MassLossDetector#getMassLossAt}, on this clock. */
    public void recordMassLoss(String nodeId, long massLossAt) {
        if (massLossAt != RemoteReading.NONE) {
            massLoss.recordReport(nodeId, massLossAt);
        }
    }

    /** Returns whether clients are to be pinged, because a timeout is about to end, or to tell a player's loss from a later outage. */
    public boolean needsPings(long now) {
        if (latestLoss == null || latestLoss.lostAt == Timeouts.NEVER) {
            return confirmation.needsPings(now);
        }
        long separatedAt = latestLoss.lostAt + SEPARATE_LOSS_MICROS;
        return confirmation.needsPings(now)
                || (lastRoundTripAt <= separatedAt
                        && now > separatedAt
                        && now < separatedAt + Timeouts.SLOW_LINK_MICROS);
    }

    /** Returns whether players are present and have no connection, without any sign of an outage. */
    public boolean haveClientsDeparted() {
        return departed;
    }

    /** Returns whether the timeouts are stopped because the last clients were lost together, although the nodes work. */
    public boolean isInOutage() {
        return inOutage;
    }

    /** Call when the seat of {@code wait} is released, so that its player cannot count twice toward an alarm. */
    public void removePlayer(PlayerWait<?> wait) {
        wait.seatReleased = true;
        withdrawReset(wait);
        massLoss.removePlayer(wait);
        setDisconnected(wait, false);
    }

    /** Records the time since the last call on the clocks. {@code streams} omits the stalled ones. */
    public void checkEndpoints(List<StreamStatus> streams, LocalStatus node, long now) {
        SilenceMonitor local = node.monitor();
        protocolVersion = node.protocolVersion();
        // A draining node hands over only between questions, so it must not stop their waits while others take its
        // joins. A connection limit is no fault, and can last for a whole event.
        boolean replaced = local != null && local.isDraining() && node.hasAvailableReplica();
        boolean redirectingJoins = local != null
                && local.isAtConnectionLimit()
                && streams.stream().anyMatch(stream -> isAccepting(stream.status()));
        boolean acceptingJoins = node.acceptingPlayers()
                && (local == null || local.isAcceptingJoins(now) || replaced || redirectingJoins);
        if (!acceptingJoins) {
            if (node.acceptingPlayers() && local != null && local.isAdmittingJoins(now)) {
                joinClock.recordDelay(checkedAt, now);
            } else {
                clock.recordDisturbance(checkedAt, now);
            }
            evidenceClock.recordDisturbance(checkedAt, now);
        }
        boolean hasClientTraffic = false;
        boolean replicaHasTraffic = false;
        boolean replicaWorking = false;
        if (local != null) {
            recordActivity(local.getLastRoundTripAt(), local.getLostAt());
            replicaHasTraffic = recordTrafficState(local.getTrafficState(), true, now);
            hasClientTraffic = replicaHasTraffic && (replaced || !local.isDraining());
            replicaWorking = local.getTrafficState() == TrafficState.NORMAL && local.isAcceptingJoins(now);
        }
        boolean nodeHasTraffic = replicaHasTraffic;
        for (StreamStatus stream : streams) {
            GatewayStatus status = stream.status();
            boolean hasTraffic = recordTrafficState(status.trafficState(), stream.replica(), now);
            hasClientTraffic |= hasTraffic && isAccepting(status);
            nodeHasTraffic |= hasTraffic;
            replicaHasTraffic |= hasTraffic && stream.replica();
            replicaWorking |= stream.replica() && status.trafficState() == TrafficState.NORMAL && isAccepting(status);
            if (status.delayingJoins()
                    || status.delayingPrompts()
                    || status.trafficState().isAlarm()) {
                evidenceClock.recordDisturbance(status.delayingJoins() ? checkedAt : now, now);
            }
        }
        // A client dials the primary's node first and then the other replicas' nodes, so one slow node elsewhere blocks
        // no join.
        boolean localAlarm = local != null && local.getTrafficState().isAlarm();
        joinAlarmAt = localAlarm || (alarmAt == now && !replicaWorking) ? now : joinAlarmAt;
        checkReplicas(replicaHasTraffic, now);
        inOutage = checkOutage(hasClientTraffic, nodeHasTraffic, now) && !nodeHasTraffic && acceptingJoins;
        lastOutageAt = inOutage ? now : acceptingJoins ? lastOutageAt : Long.MIN_VALUE;
        checkJoins(node.peerUnresponsive(), now);
        massLoss.checkReturns(now);
        checkedAt = now;
    }

    void recordJoin(PlayerWait<?> wait, ConnectionState connection, boolean replayed) {
        connectionCount++;
        standbyJoinCount += connection.joinedAsStandby ? 1 : 0;
        returnedCount += !replayed && (connection.standby || missingPlayers.contains(wait)) ? 1 : 0;
        if (!replayed) {
            massResetReturnAt = wait.massReset && !wait.rejoined ? checkedAt : massResetReturnAt;
            wait.rejoined = true;
        }
        // A replayed standby may be stalled. It is probed unless a main connection responds.
        if (!replayed || !connection.standby) {
            recordReturn(wait);
        }
        setDisconnected(wait, false);
    }

    /** Call when a connection of {@code wait} falls silent or ends. */
    void recordPlayerLoss(PlayerWait<?> wait, long now) {
        if (wait.lostAt == Timeouts.NEVER) {
            wait.lostAt = now;
            wait.closedInAlarm = false;
            latestLoss = wait;
            wait.rejoined = false;
        }
    }

    /** Call when the player joins, or a silent connection of theirs responds. */
    void recordReturn(PlayerWait<?> wait) {
        wait.lostAt = Timeouts.NEVER;
        massLoss.recordReturn(wait);
    }

    /** Returns whether the player was lost with enough others for an alarm, and nothing shows that its cause has ended. */
    boolean isLostToAlarm(PlayerWait<?> wait) {
        return wait.lostAt != Timeouts.NEVER
                && (wait.closedInAlarm
                        || (wait.massReset && massResetReturnAt < wait.lostAt - Timeouts.MASS_DISCONNECT_MICROS));
    }

    /**
     * Returns whether a mass loss may have hit the player unnoticed. No primary learns whom one has hit during an election. Protocol
     * version 5 has no report of one; nor has version 4, but there a wait that is cut short would leave no winner.
     */
    boolean mayBeInUnreportedMassLoss(PlayerWait<?> wait) {
        if (wait.lostAt == Timeouts.NEVER) {
            return false;
        }
        // An earlier primary may have logged the first resets as departures.
        if (wait.inherited || wait.cause == PlayerWait.Cause.NODE_FAULT) {
            return massLoss.wasReportedSince(wait.lostAt - MAX_ELECTION_MICROS);
        }
        return wait.cause == PlayerWait.Cause.LOST && wait.reset && protocolVersion == NodeProtocol.VERSION_5;
    }

    void recordDetach(ConnectionState connection) {
        connectionCount--;
        standbyJoinCount -= connection.joinedAsStandby ? 1 : 0;
    }

    /** Records that {@code wait} has no main connection any more. A page that closes a silent connection had lost it before. */
    void recordDisconnect(PlayerWait<?> wait, ConnectionState connection, long now) {
        CloseCause cause = connection.closeCause;
        if (!cause.mayEndSession() || (!connection.standby && connection.liveness != Liveness.RESPONSIVE)) {
            outageSignAt = wait.equals(lastLostPlayer) ? outageSignAt : Math.max(outageSignAt, lastLostPlayerAt);
            lastLostPlayer = wait;
            lastLostPlayerAt = now;
        }
        recordConnectionLoss(wait, connection, true, now);
        if (!cause.mayBeReset()) {
            return;
        }
        resetTimesByPlayer.putLast(wait, now);
        unmarkedResets.add(wait);
        while (resetTimesByPlayer.firstEntry().getValue() < now - Timeouts.MASS_DISCONNECT_MICROS) {
            unmarkedResets.remove(resetTimesByPlayer.pollFirstEntry().getKey());
        }
        if (resetTimesByPlayer.size() >= SilenceCensus.getAlarmThreshold(presentPlayerCount)) {
            recordResetAlarm(now);
            outageSignAt = now;
            massResetAt = now;
            evidenceClock.recordDisturbance(now, now);
            markMassReset();
        } else if (connectionCount == 0 && cause == CloseCause.RESET) {
            recordResetAlarm(now);
        }
    }

    /** {@code last} is true if the end of {@code connection} starts a timeout, and leaves no main connection. */
    void recordConnectionLoss(PlayerWait<?> wait, ConnectionState connection, boolean last, long now) {
        boolean reset = connection.closeCause.mayBeReset();
        if (reset || (connection.closeCause == CloseCause.TIMEOUT && !wait.isStale())) {
            massLoss.recordLoss(wait, connection.nodeId, reset, last, presentPlayerCount, now);
        }
    }

    /** Call if a new session shows that the close was a reload. */
    void withdrawReset(PlayerWait<?> wait) {
        resetTimesByPlayer.remove(wait);
        unmarkedResets.remove(wait);
        wait.massReset = false;
    }

    void recordNodeFault(long now) {
        outageSignAt = now;
        recordMissingConnections(now);
    }

    void recordInheritedSeat(long now) {
        outageSignAt = followsDeparture ? outageSignAt : Math.max(outageSignAt, now);
        recordMissingConnections(now);
    }

    /** Returns the last time of an alarm, a node fault or an unresponsive node. */
    long findLastFault() {
        return Math.max(Math.max(alarmAt, nodeFaultAt), peerUnresponsiveAt);
    }

    /** Returns whether a proxy may have passed a connection to an unresponsive node after {@code time}. */
    boolean mayProxyUseUnresponsivePeer(long time) {
        return peerUnresponsiveAt >= time && peerUnresponsiveSince > time - HEALTH_CHECK_MICROS;
    }

    void setDisconnected(PlayerWait<?> wait, boolean disconnected) {
        if (disconnected) {
            disconnectedPlayers.add(wait);
        } else if (!disconnectedPlayers.isEmpty()) {
            disconnectedPlayers.remove(wait);
        }
        if (disconnected && wait.cause == PlayerWait.Cause.NODE_FAULT) {
            missingPlayers.add(wait);
        } else if (!missingPlayers.isEmpty()) {
            missingPlayers.remove(wait);
        }
    }

    /** Returns the last time at which a join of {@code wait} may have been blocked, or {@code Long.MIN_VALUE}. */
    long findBlockedTime(PlayerWait<?> wait) {
        return missingPlayers.contains(wait) ? joinsBlockedAt : Long.MIN_VALUE;
    }

    private void recordResetAlarm(long now) {
        alarmAt = now;
        joinAlarmAt = now;
    }

    private void recordMissingConnections(long now) {
        if (now - nodeFaultAt > Timeouts.REJOIN_MICROS) {
            nodeFaultAt = now;
            returnedCount = 0;
        }
    }

    /** A proxy has sent the close frames of players who are lost together. */
    private void attributeToProxy(PlayerWait<?> member) {
        if (member.cause == PlayerWait.Cause.CLOSED) {
            member.cause = PlayerWait.Cause.LOST;
            member.probeDue = true;
        }
        member.crashed = false;
        member.timer.scheduleNoLaterThan(checkedAt);
    }

    private void markMassReset() {
        while (!unmarkedResets.isEmpty()) {
            PlayerWait<?> member = unmarkedResets.removeFirst();
            member.massReset = true;
            attributeToProxy(member);
        }
    }

    /** Returns whether the node hears clients. */
    private boolean recordTrafficState(TrafficState trafficState, boolean replica, long now) {
        alarmAt = trafficState.isAlarm() ? now : alarmAt;
        if (trafficState == TrafficState.NONE) {
            outageSignAt = now;
            replicaSilentAt = replica ? now : replicaSilentAt;
        }
        return trafficState == TrafficState.NORMAL || trafficState == TrafficState.PARTIAL;
    }

    /** A welcome may name no other endpoint than the replicas, so their stall is an outage even if another node hears clients. */
    private void checkReplicas(boolean hasTraffic, long now) {
        if (hasTraffic) {
            replicasStalledAt = Long.MIN_VALUE;
        } else if (replicaSilentAt > now - Timeouts.SLOW_LINK_MICROS
                && lastLostPlayerAt > now - 2 * Timeouts.RECONNECT_ALLOWANCE_MICROS) {
            replicasStalledAt = now;
        }
        if (replicasStalledAt > now - Timeouts.WALL_TIME_LIMIT_MICROS && !disconnectedPlayers.isEmpty()) {
            clock.recordDisturbance(checkedAt, now);
        }
    }

    /** Returns whether there is one. */
    private boolean checkOutage(boolean hasClientTraffic, boolean nodeHasTraffic, long now) {
        boolean trafficMissing = !hasClientTraffic && presentPlayerCount > 0;
        if (trafficMissing && !missingPlayers.isEmpty()) {
            // The last client was lost before the players of a node fault could return.
            outageSignAt = Math.max(outageSignAt, lostAt);
        }
        // A node that still hears clients but takes no joins is at fault too.
        boolean outage = trafficMissing && (outageSignAt >= lastRoundTripAt || nodeHasTraffic);
        long trafficMissingSince = Math.min(checkedAt, lastRoundTripAt);
        if (trafficMissing) {
            evidenceClock.recordDisturbance(checkedAt, now);
            clientTrafficClock.recordDisturbance(trafficMissingSince, now);
            lastClientSilentAt = outage || lostAt >= lastRoundTripAt ? now : lastClientSilentAt;
        }
        if (outage) {
            clock.recordDisturbance(trafficMissingSince, now);
        } else if (!hasClientTraffic) {
            confirmation.recordConfirmation(now); // No round trip will be reported.
        }
        // The silence of a remaining connection may yet prove to be an outage.
        departed = trafficMissing && !outage && connectionCount == 0;
        return outage;
    }

    /**
     * No running node sees a blocked join. Its signs are an unresponsive node, to which a proxy may pass it, or that more
     * of a fault's players are still missing than may have gone, as when their surge overloads a proxy.
     */
    private void checkJoins(boolean peerUnresponsive, long now) {
        peerUnresponsiveSince = peerUnresponsive && peerUnresponsiveAt < checkedAt ? now : peerUnresponsiveSince;
        peerUnresponsiveAt = peerUnresponsive ? now : peerUnresponsiveAt;
        int usualCount = Math.max(
                SilenceCensus.getAlarmThreshold(presentPlayerCount) - 1,
                1 + (presentPlayerCount - standbyJoinCount) / MassLoss.PLAYERS_PER_USUAL_DEPARTURE);
        if (peerUnresponsive || MassLoss.areJoinsBlocked(missingPlayers.size(), usualCount, returnedCount)) {
            joinsBlockedAt = now;
        }
    }

    private static boolean isAccepting(GatewayStatus status) {
        return !status.delayingJoins() && status.joinRefusal() != DisconnectReason.DRAINING;
    }
}
