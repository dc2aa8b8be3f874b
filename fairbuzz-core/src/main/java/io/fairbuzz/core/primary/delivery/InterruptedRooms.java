package io.fairbuzz.core.primary.delivery;

import io.fairbuzz.core.archive.RoomHeader;
import io.fairbuzz.core.archive.RosterStore;
import io.fairbuzz.core.log.LogRecord;
import io.fairbuzz.core.log.Room;
import io.fairbuzz.core.log.ShardState;
import io.fairbuzz.core.model.DisconnectReason;
import io.fairbuzz.core.model.ShowVerdict;
import io.fairbuzz.core.primary.commit.CommitPipeline;
import io.fairbuzz.core.primary.roster.Attachment;
import io.fairbuzz.core.stream.PrimaryMessage;
import io.fairbuzz.core.stream.SessionIdentity;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Delivers the last ruling of a room whose game a loss of history has ended, if a bulk opening withheld that ruling. Such a connection
 * gets a welcome but no seat, then the ruling once it is released, and then {@link DisconnectReason#UNKNOWN_ROOM}.
 */
public final class InterruptedRooms {
    private record Recipient(SessionIdentity identity, Attachment attachment) {}

    private final ShardState state;
    private final CommitPipeline pipeline;
    private final Map<String, List<Recipient>> recipientsByRoom = new LinkedHashMap<>();

    public InterruptedRooms(ShardState state, CommitPipeline pipeline) {
        this.state = state;
        this.pipeline = pipeline;
    }

    /** Returns false unless the connection is owed such a ruling. Requires that its room is unknown or not playable. */
    public boolean admitConnection(SessionIdentity identity, Attachment attachment) {
        String roomId = identity.roomId();
        RoomHeader header = state.getArchive().getRooms().findHeader(roomId);
        Room room = state.findRoom(roomId);
        RosterStore roster = state.getArchive().getRoster();
        if (header == null
                || room == null
                || header.lastWithheld() == 0
                || header.lastWithheld() != header.lastRuled()
                || attachment.knownRuling >= header.lastRuled()
                || attachment.isStandby()
                || roster.isBanned(roomId, identity.playerId())
                || (!identity.spectator()
                        && state.findLastRuledQuestion(room, identity.playerId()) < header.lastRuled())) {
            return false;
        }
        pipeline.proposeRecord(new LogRecord.ConfirmLeadership(), _ -> {
            attachment.stream.sendMessage(
                    new PrimaryMessage.Welcome(attachment.handle, header.settings(), roster.readEvictionCount(roomId)));
            Recipient recipient = new Recipient(identity, attachment);
            if (state.findWithheldRuling(roomId) == 0) {
                endConnections(roomId, List.of(recipient));
            } else {
                recipientsByRoom.computeIfAbsent(roomId, _ -> new ArrayList<>()).add(recipient);
            }
        });
        return true;
    }

    /** Call periodically. Ends the connections of each room whose ruling is no longer withheld. */
    public void sendReleasedRulings() {
        recipientsByRoom.entrySet().removeIf(entry -> {
            boolean released = state.findWithheldRuling(entry.getKey()) == 0;
            if (released) {
                endConnections(entry.getKey(), entry.getValue());
            }
            return released;
        });
    }

    private void endConnections(String roomId, List<Recipient> recipients) {
        Room room = state.findRoom(roomId);
        RulingReplay replay = new RulingReplay(roomId, state);
        ShowVerdict verdict =
                room == null ? null : state.getArchive().getShows().findVerdict(roomId, room.getLastRuled());
        // The void of a show's lost question may replace a ruling that these players have seen.
        boolean mayReplaceRuling = verdict != null && verdict.isVoidedWithoutRanking();
        for (Recipient recipient : recipients) {
            if (room != null && !mayReplaceRuling) {
                recipient.attachment().stream.flushIfFull();
                replay.appendFinalRulings(room, recipient.identity(), recipient.attachment());
            }
            recipient.attachment().sendDisconnect(DisconnectReason.UNKNOWN_ROOM);
        }
    }
}
