package io.fairbuzz.core.link;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;

/** Whom a connection belongs to. A {@code spectator} has no seat, gets prompts and rulings, and is never awaited. */
public record SessionIdentity(String roomId, String playerId, long sessionHash, boolean spectator)
        implements Encodable {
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
