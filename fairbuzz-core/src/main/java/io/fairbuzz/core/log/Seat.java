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
 */
public record Seat(
        String playerId, int firstQuestion, long sessionHash, List<Long> replacedSessions, boolean away, boolean hedged)
        implements Encodable {
    private static final int MAX_REPLACED_SESSIONS = 8;

    Seat withSession(long newSessionHash) {
        if (newSessionHash == sessionHash) {
            return this;
        }
        List<Long> replaced = Stream.concat(Stream.of(sessionHash), replacedSessions.stream())
                .limit(MAX_REPLACED_SESSIONS)
                .toList();
        return new Seat(playerId, firstQuestion, newSessionHash, replaced, away, hedged);
    }

    Seat withPresence(boolean newAway, boolean newHedged) {
        return new Seat(playerId, firstQuestion, sessionHash, replacedSessions, newAway, newHedged);
    }

    static Seat read(BinaryReader reader) {
        return new Seat(
                reader.readString(),
                reader.readInt(),
                reader.readLong(),
                reader.readList(BinaryReader::readLong),
                reader.readBoolean(),
                reader.readBoolean());
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeString(playerId)
                .writeNumber(firstQuestion)
                .writeNumber(sessionHash)
                .writeNumber(replacedSessions.size());
        replacedSessions.forEach(writer::writeNumber);
        writer.writeBoolean(away).writeBoolean(hedged);
    }
}
