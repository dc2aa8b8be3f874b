package io.fairbuzz.core.primary.roster;

import io.fairbuzz.core.log.Seat;
import io.fairbuzz.core.log.ShardState;
import io.fairbuzz.core.model.DisconnectReason;
import io.fairbuzz.core.primary.commit.CommitPipeline;
import io.fairbuzz.core.primary.commit.ReplicaEnvironment;
import io.fairbuzz.core.stream.GatewayMessage;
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

    /** Returns whether {@code join} replays a connection that missed its player's removal. Its welcome proves that the player had joined. */
    public static boolean isReplayAfterRemoval(GatewayMessage.Join join, ShardState state, CommitPipeline pipeline) {
        if (!join.welcomed() || join.identity().spectator()) {
            return false;
        }
        String roomId = join.identity().roomId();
        String playerId = join.identity().playerId();
        return pipeline.hasPendingRemoval(roomId, playerId)
                || (!state.hasSeat(roomId, playerId)
                        && !state.getArchive().getRoster().hasJoined(roomId, playerId));
    }
}
