package io.fairbuzz.core.host;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import org.jspecify.annotations.Nullable;

/** One room in a {@link HostReply.RoomList}. {@code createdAtEpochMillis} is 0 if it is unknown, as always before protocol version 3. */
public record ListedRoom(
        String roomId,
        @Nullable String name,
        boolean closed,
        long createdAtEpochMillis,
        int playerCount,
        int lastQuestion,
        boolean questionOpen)
        implements Encodable {
    public static ListedRoom read(BinaryReader reader) {
        return new ListedRoom(
                reader.readString(),
                reader.readOptionalString(),
                reader.readBoolean(),
                reader.skipExtensionMarker() ? reader.readLong() : 0,
                reader.readInt(),
                reader.readInt(),
                reader.readBoolean());
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeString(roomId).writeString(name).writeBoolean(closed);
        if (createdAtEpochMillis != 0) {
            writer.writeExtensionMarker().writeNumber(createdAtEpochMillis);
        }
        writer.writeNumber(playerCount).writeNumber(lastQuestion).writeBoolean(questionOpen);
    }
}
