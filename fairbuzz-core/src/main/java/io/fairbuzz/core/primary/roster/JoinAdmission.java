package io.fairbuzz.core.primary.roster;

import io.fairbuzz.core.archive.SessionStore;
import io.fairbuzz.core.log.Room;
import io.fairbuzz.core.log.Seat;
import io.fairbuzz.core.log.ShardState;
import io.fairbuzz.core.model.DisconnectReason;
import io.fairbuzz.core.primary.commit.CommitPipeline;
import io.fairbuzz.core.primary.commit.ReplicaEnvironment;
import io.fairbuzz.core.stream.GatewayMessage;
import io.fairbuzz.core.stream.SessionIdentity;
import io.fairbuzz.core.timing.RemoteReading;
import org.jspecify.annotations.Nullable;

/** Decides whether a connection with a valid token may join its room. */
public final class JoinAdmission {
    private JoinAdmission() {}

    /** Returns null to admit the join. {@code openedAt} is when its connection opened, at the latest. */
    public static @Nullable DisconnectReason findRefusal(
            Attachment attachment,
            GatewayMessage.Join join,
            @Nullable Player seated,
            @Nullable Seat committedSeat,
            long openedAt,
            ReplicaEnvironment environment) {
        long sessionHash = join.identity().sessionHash();
        if (seated != null
                && seated.sessionHash != sessionHash
                && (join.welcomed()
                        || (committedSeat != null
                                && committedSeat.replacedSessions().contains(sessionHash)))) {
            return DisconnectReason.SESSION_REPLACED;
        }
        // Until the seat's last change is committed, the check above may miss the session that it replaced.
        if (seated != null
                && seated.sessionHash != sessionHash
                && (committedSeat == null || committedSeat.sessionHash() != seated.sessionHash)) {
            return DisconnectReason.STALE_JOIN;
        }
        // A closed page's join can arrive after that of its reload, so a join that may be older is refused. A client
        // that still runs joins on a new connection.
        long openedEarliest = join.openedEarliest() == RemoteReading.NONE ? openedAt : join.openedEarliest();
        if (seated != null && seated.sessionHash != sessionHash && openedEarliest < seated.sessionOpenedAt) {
            return DisconnectReason.STALE_JOIN;
        }
        // A standby takes no seat, and does not revive a session that has ended.
        if (attachment.isStandby()
                && (seated == null
                        || seated.sessionHash != sessionHash
                        || (!join.welcomed() && seated.wait.hasSessionEnded()))) {
            return DisconnectReason.STALE_JOIN;
        }
        // The seat of this replay has been released, as by a leave on another connection.
        if (seated == null && !join.identity().spectator() && join.welcomed()) {
            return DisconnectReason.STALE_JOIN;
        }
        if (seated == null && !join.identity().spectator() && environment.getSeatBudgetUsage() >= 1) {
            return DisconnectReason.OVERLOADED;
        }
        DisconnectReason refusal = attachment.stream.status.joinRefusal();
        return join.welcomed() || (seated != null && refusal == DisconnectReason.OVERLOADED) ? null : refusal;
    }

    /** Returns whether {@code join} replays a connection, or continues a session, that missed its player's removal. A welcome proves that the player had joined. */
    public static boolean isReplayAfterRemoval(GatewayMessage.Join join, ShardState state, CommitPipeline pipeline) {
        if (join.identity().spectator()) {
            return false;
        }
        if (!join.welcomed()) {
            return isSessionRevoked(join.identity(), state, pipeline);
        }
        String roomId = join.identity().roomId();
        String playerId = join.identity().playerId();
        return pipeline.hasPendingRemoval(roomId, playerId)
                || (!state.hasSeat(roomId, playerId)
                        && !state.getArchive().getRoster().hasJoined(roomId, playerId));
    }

    /** Returns whether a committed or a proposed removal ends the session of {@code identity}. */
    private static boolean isSessionRevoked(SessionIdentity identity, ShardState state, CommitPipeline pipeline) {
        String roomId = identity.roomId();
        String playerId = identity.playerId();
        long sessionHash = identity.sessionHash();
        SessionStore sessions = state.getArchive().getRoster().getSessions();
        Room room = state.findLiveRoom(roomId);
        Seat seat = room == null ? null : room.findSeat(playerId);
        if (pipeline.hasPendingRemoval(roomId, playerId)
                && ((seat != null && seat.listSessions().contains(sessionHash))
                        || sessions.listReleasedSessions(roomId, playerId).contains(sessionHash))) {
            return true;
        }
        // The reconnects and standbys of a seated session need no read of the store.
        return (seat == null || seat.sessionHash() != sessionHash) && sessions.isRevoked(roomId, playerId, sessionHash);
    }
}
