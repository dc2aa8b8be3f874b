package io.fairbuzz.core.primary.roster;

import io.fairbuzz.core.codec.NodeProtocol;
import io.fairbuzz.core.log.LogRecord;
import io.fairbuzz.core.log.PlayerMap;
import io.fairbuzz.core.log.Room;
import io.fairbuzz.core.log.Seat;
import io.fairbuzz.core.log.ShardState;
import io.fairbuzz.core.model.DisconnectReason;
import io.fairbuzz.core.model.RoomSettings;
import io.fairbuzz.core.primary.age.WallTimeLimit;
import io.fairbuzz.core.primary.commit.CommitPipeline;
import io.fairbuzz.core.primary.commit.ReplicaEnvironment;
import io.fairbuzz.core.stream.SessionIdentity;
import io.fairbuzz.core.timing.ServiceClock;
import io.fairbuzz.core.timing.SilenceMonitor;
import io.fairbuzz.core.timing.Timeouts;
import io.fairbuzz.core.timing.TimerQueue;
import io.fairbuzz.core.wait.ConnectionState.CloseCause;
import io.fairbuzz.core.wait.ShardMonitor;
import io.fairbuzz.core.wait.WaitPolicy;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The players and spectators of one room on its primary. The seats are as proposed, which may be ahead of the committed ones. */
public final class Roster {
    /** Covers one attempt to each of a client's endpoints. */
    private static final int MAX_CONNECTION_COUNT = 12;

    /** From this usage of the seat budget, a disconnected player's seat is not kept, so that others can still join. */
    private static final double EARLY_RELEASE_BUDGET_USAGE = 0.5;

    public final String roomId;
    public final RoomSettings settings;
    public final WaitPolicy policy;
    /** The opening of the open question plus its cutoff. Until then, a player whom it awaits is not away. */
    public long windowEndsAt = Long.MIN_VALUE;

    /** The limit of the open question, or null. */
    public @Nullable WallTimeLimit wallTimeLimit;

    private final ShardState state;
    private final CommitPipeline pipeline;
    private final ServiceClock clock;
    private final TimerQueue timers;
    private final ReplicaEnvironment environment;
    public final ShardMonitor monitor;
    private final PlayerMap<Player> players = new PlayerMap<>();
    private final Set<Player> spectators = new LinkedHashSet<>();
    private final Map<GatewayStream, Integer> connectionCountsByStream = new LinkedHashMap<>();
    private Consumer<Player> presenceListener = _ -> {};
    private BiConsumer<Player, Attachment> detachListener = (_, _) -> {};

    public Roster(
            Room committed,
            ShardState state,
            ReplicaEnvironment environment,
            CommitPipeline pipeline,
            ServiceClock clock,
            TimerQueue timers,
            ShardMonitor monitor) {
        this.roomId = committed.getId();
        this.settings = committed.getSettings();
        this.state = state;
        this.pipeline = pipeline;
        this.clock = clock;
        this.timers = timers;
        this.environment = environment;
        this.monitor = monitor;
        SilenceMonitor local = environment.findSilenceMonitor();
        // A gateway of protocol version 4 cannot read a probe.
        this.policy = new WaitPolicy(
                settings,
                monitor,
                () -> local == null
                        || local.isStandbyEnabled()
                        || environment.getProtocolVersion() < NodeProtocol.VERSION_5);
    }

    /** {@code listener} runs after any change of a player's presence, and after their removal. */
    public void setPresenceListener(Consumer<Player> listener) {
        presenceListener = listener;
    }

    public void setDetachListener(BiConsumer<Player, Attachment> listener) {
        detachListener = listener;
    }

    public @Nullable Player findPlayer(String playerId) {
        return players.get(playerId);
    }

    /** Returns the player and the spectators with {@code playerId}. */
    public List<Player> findMembers(String playerId) {
        return Stream.concat(
                        Stream.ofNullable(players.get(playerId)),
                        spectators.stream().filter(spectator -> spectator.id.equals(playerId)))
                .toList();
    }

    /** Returns a snapshot of the players and then the spectators. */
    public List<Player> listMembers() {
        List<Player> members = new ArrayList<>(players);
        members.addAll(spectators);
        return members;
    }

    public Set<GatewayStream> getStreams() {
        return connectionCountsByStream.keySet();
    }

    public @Nullable Seat findCommittedSeat(String playerId) {
        Room room = state.findLiveRoom(roomId);
        return room == null ? null : room.findSeat(playerId);
    }

    public boolean isEmpty() {
        return players.isEmpty() && spectators.isEmpty();
    }

    /** Adds a seat from an earlier primary, whose connections this one does not know yet. */
    public Player recoverSeat(Seat seat, long seatedLatest, long now) {
        Player player = createPlayer(seat.playerId(), false, now);
        player.sessionHash = seat.sessionHash();
        player.sessionOpenedAt = seatedLatest;
        player.away = seat.away();
        player.sessionEnded = seat.sessionEnded();
        player.lostToFault = seat.lostToFault();
        players.put(player.id, player);
        if (!seat.away()) {
            monitor.addPresentPlayers(1);
            policy.inheritSeat(player.wait, seat.sessionEnded(), seat.lostToFault(), now);
        }
        refreshPresence(player, now);
        return player;
    }

    /** Returns the player of {@code identity}, after giving them a seat, or their seat to its session, if necessary. */
    public Player seatPlayer(SessionIdentity identity, long now) {
        if (identity.spectator()) {
            Player spectator = createPlayer(identity.playerId(), true, now);
            spectators.add(spectator);
            return spectator;
        }
        Player player = players.get(identity.playerId());
        if (player == null) {
            player = createPlayer(identity.playerId(), false, now);
            players.put(player.id, player);
            monitor.addPresentPlayers(1);
        } else if (player.sessionHash == identity.sessionHash()) {
            return player;
        }
        player.sessionHash = identity.sessionHash();
        player.confirmedRuling = 0;
        pipeline.proposeRecord(new LogRecord.SeatPlayer(roomId, player.id, player.sessionHash));
        evictConnections(player, 0, DisconnectReason.SESSION_REPLACED, now);
        return player;
    }

    public void attachConnection(Player player, Attachment attachment, long now) {
        evictConnections(player, MAX_CONNECTION_COUNT - 1, DisconnectReason.TOO_MANY_CONNECTIONS, now);
        if (player.spectator) {
            WaitPolicy.addSpectatorConnection(player.wait, attachment);
        } else {
            policy.addConnection(player.wait, attachment, attachment.startsSession, attachment.replayed);
        }
        player.leavePending = false;
        player.leaveStated &= attachment.replayed;
        connectionCountsByStream.merge(attachment.stream, 1, Integer::sum);
        refreshPresence(player, now);
    }

    /** {@code leaveRequested} gives up the seat if this is the player's last main connection. Otherwise a stated leave does so after the others have ended, because they may still carry an answer. */
    public void detachConnection(Player player, Attachment attachment, boolean leaveRequested, long now) {
        boolean leaving = leaveRequested && attachment.closeCause != CloseCause.AMBIGUOUS;
        player.leaveStated |= leaveRequested && attachment.closeCause == CloseCause.SESSION_END;
        player.leavePending = (leaveRequested || player.leaveStated)
                && player.getAttachments().size() == 1;
        removeAttachment(player, attachment, !leaving, now);
        if (player.spectator || (leaving && !player.wait.hasMainConnection())) {
            removePlayer(player, DisconnectReason.REMOVED);
        } else {
            refreshPresence(player, now);
        }
        if (leaveRequested && !player.spectator) {
            pipeline.runAfterCommit(() -> attachment.sendDisconnect(DisconnectReason.REMOVED));
        }
    }

    /** Closes the player's connections with {@code reason} and releases the seat. */
    public void removePlayer(Player player, DisconnectReason reason) {
        evictConnections(player, 0, reason, clock.readClock());
        releaseSeat(player);
    }

    /** Call after each change of {@link Player#wait}. */
    public void refreshPresence(Player player, long now) {
        if (player.spectator || player.removed) {
            return;
        }
        if (player.leavePending) {
            long remainingMicros = policy.computeLeaveMicros(player.wait, now);
            if (remainingMicros <= 0) {
                releaseSeat(player);
                return;
            }
            player.wait.timer.scheduleNoLaterThan(
                    now + Math.max(remainingMicros, WaitPolicy.MIN_CHECK_INTERVAL_MICROS));
        }
        long nextCheckAt = Math.min(
                policy.checkTimeout(player.wait, getMaxPresumedMicros(), now), player.wait.getSeatExpiryTime());
        if (now >= player.wait.getSeatExpiryTime()) {
            if (player.awaitedQuestion == 0) {
                releaseSeat(player);
                return;
            }
            // Only the wall-time limit, which the ruling reports, may end the wait of a question.
            nextCheckAt = now + Timeouts.SLOW_LINK_MICROS;
        }
        player.wait.timer.scheduleNoLaterThan(nextCheckAt);
        if (player.away != (player.wait.isAway() && (player.awaitedQuestion == 0 || now >= windowEndsAt))) {
            player.away = !player.away;
            monitor.addPresentPlayers(player.away ? -1 : 1);
            pipeline.proposeRecord(new LogRecord.MarkPresence(roomId, player.id, player.away, false));
        }
        proposeSessionEnd(player);
        proposeFaultLoss(player);
        presenceListener.accept(player);
        if (player.away
                && !player.removed
                && player.awaitedQuestion == 0
                && player.getAttachments().isEmpty()
                && environment.getSeatBudgetUsage() >= EARLY_RELEASE_BUDGET_USAGE) {
            releaseSeat(player);
        }
    }

    /** Returns for how long a presumed fault may still hold the open question. Its players may have gone, so it must not reach the wall-time limit. */
    public long getMaxPresumedMicros() {
        return wallTimeLimit == null ? Timeouts.NEVER : wallTimeLimit.getMicrosUntilMargin();
    }

    /** Lets the next primary tell a departure from a player whom the failover disconnected. It awaits no player who is away. */
    private void proposeSessionEnd(Player player) {
        if (!player.away && player.sessionEnded != policy.hasDeparted(player.wait)) {
            player.sessionEnded = !player.sessionEnded;
            pipeline.proposeRecord(new LogRecord.MarkSessionEnd(roomId, player.id, player.sessionEnded));
        }
    }

    /** Lets the next primary go on presuming the fault. */
    private void proposeFaultLoss(Player player) {
        if (player.lostToFault != policy.isLostToFault(player.wait)
                && environment.getProtocolVersion() >= NodeProtocol.VERSION_6) {
            player.lostToFault = !player.lostToFault;
            pipeline.proposeRecord(new LogRecord.MarkFaultLoss(roomId, player.id, player.lostToFault));
        }
    }

    private Player createPlayer(String playerId, boolean spectator, long now) {
        return new Player(playerId, spectator, timers, player -> refreshPresence(player, clock.readClock()), now);
    }

    private void releaseSeat(Player player) {
        player.removed = true;
        monitor.removePlayer(player.wait);
        if (player.spectator) {
            spectators.remove(player);
        } else {
            players.removePlayer(player.id);
            monitor.addPresentPlayers(player.away ? 0 : -1);
            pipeline.proposeRecord(
                    environment.getProtocolVersion() >= NodeProtocol.VERSION_6
                            ? new LogRecord.ReleaseSeat(roomId, player.id)
                            : new LogRecord.UnseatPlayer(roomId, player.id));
        }
        presenceListener.accept(player);
    }

    private void evictConnections(Player player, int retainedCount, DisconnectReason reason, long now) {
        while (player.getAttachments().size() > retainedCount) {
            Attachment oldest = player.getAttachments().getFirst();
            removeAttachment(player, oldest, false, now);
            pipeline.runAfterCommit(() -> oldest.sendDisconnect(reason));
        }
    }

    private void removeAttachment(Player player, Attachment attachment, boolean reconnecting, long now) {
        attachment.detached = true;
        detachListener.accept(player, attachment);
        player.gatewayFaultAt = player.findLastGatewayFault();
        if (player.spectator) {
            WaitPolicy.removeSpectatorConnection(player.wait);
        } else if (reconnecting) {
            attachment.endedInAlarm = attachment.stream.alarmAt > now - Timeouts.ALARM_SILENCE_MICROS;
            policy.endConnection(player.wait, attachment, attachment.stream.lost, now);
        } else {
            policy.dropConnection(player.wait, attachment, now);
        }
        connectionCountsByStream.computeIfPresent(attachment.stream, (_, count) -> count == 1 ? null : count - 1);
    }
}
