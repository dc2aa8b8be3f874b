package io.fairbuzz.core.primary.room;

import io.fairbuzz.core.codec.NodeProtocol;
import io.fairbuzz.core.log.LogRecord;
import io.fairbuzz.core.log.Participant;
import io.fairbuzz.core.log.Participant.Timeout;
import io.fairbuzz.core.log.Question;
import io.fairbuzz.core.primary.commit.CommitPipeline;
import io.fairbuzz.core.primary.commit.ReplicaEnvironment;
import java.util.HashSet;
import java.util.Set;

/** The undecided players whom one question has stopped awaiting. The log holds them, so that they outlast their seats and this primary. */
final class MissingPlayers {
    private final String roomId;
    private final Question decided;
    private final CommitPipeline pipeline;
    private final ReplicaEnvironment environment;
    private final Set<String> playerIds = new HashSet<>();
    /** Those of them whose timeout ended although a fault was still presumed. */
    private final Set<String> unconfirmedPlayerIds = new HashSet<>();

    MissingPlayers(String roomId, Question decided, CommitPipeline pipeline, ReplicaEnvironment environment) {
        this.roomId = roomId;
        this.decided = decided;
        this.pipeline = pipeline;
        this.environment = environment;
        for (Participant participant : decided.listTimedOutPlayers()) {
            playerIds.add(participant.playerId());
            if (participant.timeout() == Timeout.CUT_SHORT) {
                unconfirmedPlayerIds.add(participant.playerId());
            }
        }
    }

    /** The caller must not modify the result. */
    Set<String> getPlayerIds() {
        return playerIds;
    }

    boolean hasUnconfirmedPlayer() {
        return !unconfirmedPlayerIds.isEmpty();
    }

    /** Returns whether the player was not missing before. */
    boolean addPlayer(String playerId, boolean cutShort) {
        boolean added = playerIds.add(playerId);
        boolean newlyUnconfirmed = cutShort && unconfirmedPlayerIds.add(playerId);
        if (added || newlyUnconfirmed) {
            proposeTimeout(playerId, cutShort ? Timeout.CUT_SHORT : Timeout.EXPIRED);
        }
        return added;
    }

    /** Call when the player is awaited again, or has responded. */
    void removePlayer(String playerId) {
        if (!playerIds.isEmpty() && playerIds.remove(playerId)) {
            unconfirmedPlayerIds.remove(playerId);
            proposeTimeout(playerId, Timeout.NONE);
        }
    }

    private void proposeTimeout(String playerId, Timeout timeout) {
        if (environment.getProtocolVersion() >= NodeProtocol.VERSION_6 && decided.isUndecided(playerId)) {
            pipeline.proposeRecord(new LogRecord.MarkTimeout(roomId, decided.getNumber(), playerId, timeout));
        }
    }
}
