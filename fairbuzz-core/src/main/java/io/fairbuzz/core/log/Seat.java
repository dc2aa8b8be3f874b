package io.fairbuzz.core.log;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import java.util.List;
import java.util.stream.Stream;

/**
 * A player's durable membership of a room.
 *
 * @param firstQuestion the first question that opens after the seat was taken
 * @param replacedSessions the most recent earlier sessions, which may not take the seat back
 * @param sessionEnded whether the client has closed the last connection itself, as far as the primary could tell
 * @param lostToFault whether the player was lost together with others, and a fault may still keep them from joining
 */
public record Seat(
        String playerId,
        int firstQuestion,
        long sessionHash,
        List<Long> replacedSessions,
        boolean away,
        boolean hedged,
        boolean sessionEnded,
        boolean lostToFault)
        implements Encodable {
    private static final int MAX_REPLACED_SESSIONS = 8;
    private static final int HEDGED_BIT = 1;
    private static final int SESSION_ENDED_BIT = 2;
    private static final int LOST_TO_FAULT_BIT = 4;

    /** Returns the hashes of the current and the replaced sessions, newest first. */
    public List<Long> listSessions() {
        return Stream.concat(Stream.of(sessionHash), replacedSessions.stream()).toList();
    }

    Seat withSession(long newSessionHash) {
        if (newSessionHash == sessionHash) {
            return this;
        }
        List<Long> replaced =
                listSessions().stream().limit(MAX_REPLACED_SESSIONS).toList();
        return new Seat(playerId, firstQuestion, newSessionHash, replaced, away, hedged, sessionEnded, lostToFault);
    }

    Seat withPresence(boolean newAway, boolean newHedged) {
        return new Seat(
                playerId, firstQuestion, sessionHash, replacedSessions, newAway, newHedged, sessionEnded, lostToFault);
    }

    Seat withSessionEnded(boolean ended) {
        return new Seat(playerId, firstQuestion, sessionHash, replacedSessions, away, hedged, ended, lostToFault);
    }

    Seat withLostToFault(boolean lost) {
        return new Seat(playerId, firstQuestion, sessionHash, replacedSessions, away, hedged, sessionEnded, lost);
    }

    static Seat read(BinaryReader reader) {
        String playerId = reader.readString();
        int firstQuestion = reader.readInt();
        long sessionHash = reader.readLong();
        List<Long> replacedSessions = reader.readList(BinaryReader::readLong);
        boolean away = reader.readBoolean();
        int flags = reader.readByte();
        return new Seat(
                playerId,
                firstQuestion,
                sessionHash,
                replacedSessions,
                away,
                (flags & HEDGED_BIT) != 0,
                (flags & SESSION_ENDED_BIT) != 0,
                (flags & LOST_TO_FAULT_BIT) != 0);
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeString(playerId)
                .writeNumber(firstQuestion)
                .writeNumber(sessionHash)
                .writeNumber(replacedSessions.size());
        replacedSessions.forEach(writer::writeNumber);
        writer.writeBoolean(away)
                .writeByte((hedged ? HEDGED_BIT : 0)
                        | (sessionEnded ? SESSION_ENDED_BIT : 0)
                        | (lostToFault ? LOST_TO_FAULT_BIT : 0));
    }
}
