package io.fairbuzz.core.archive;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import org.jspecify.annotations.Nullable;

/** A player who was invited to a room, has joined it or is banned from it. */
public record RosterEntry(
        String playerId, boolean hasJoined, @Nullable String banReason) implements Encodable {

    public static RosterEntry read(BinaryReader reader) {
        return new RosterEntry(reader.readString(), reader.readBoolean(), reader.readOptionalString());
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeString(playerId).writeBoolean(hasJoined).writeString(banReason);
    }
}
