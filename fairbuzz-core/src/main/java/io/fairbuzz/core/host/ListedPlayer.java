package io.fairbuzz.core.host;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import org.jspecify.annotations.Nullable;

/** One player in a {@link HostReply.PlayerList}. */
public record ListedPlayer(
        String playerId, Presence presence, @Nullable String banReason) implements Encodable {
    /** The lowercase name is public. */
    public enum Presence {
        INVITED,
        PRESENT,
        AWAY,
        LEFT,
        BANNED,
        /** Publicly {@code present}: the client has closed its connections, but is still awaited. Only if {@code reportsDisconnects}. */
        DISCONNECTED
    }

    public static ListedPlayer read(BinaryReader reader) {
        return new ListedPlayer(reader.readString(), reader.readEnum(Presence.values()), reader.readOptionalString());
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeString(playerId).writeEnum(presence).writeString(banReason);
    }
}
