package io.fairbuzz.core.stream;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import io.fairbuzz.core.codec.Sha256;
import java.nio.ByteBuffer;

/** Whom a connection belongs to. A {@code spectator} has no seat, gets prompts and rulings, and is never awaited. */
public record SessionIdentity(String roomId, String playerId, long sessionHash, boolean spectator)
        implements Encodable {
    public static SessionIdentity ofPlayer(String roomId, String playerId, String sessionId) {
        return new SessionIdentity(
                roomId, playerId, ByteBuffer.wrap(Sha256.hashText(sessionId)).getLong(), false);
    }

    /** Any number of connections may share {@code spectatorId}. */
    public static SessionIdentity ofSpectator(String roomId, String spectatorId) {
        return new SessionIdentity(roomId, spectatorId, 0, true);
    }

    static SessionIdentity read(BinaryReader reader) {
        return new SessionIdentity(reader.readString(), reader.readString(), reader.readLong(), reader.readBoolean());
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeString(roomId)
                .writeString(playerId)
                .writeNumber(sessionHash)
                .writeBoolean(spectator);
    }
}
