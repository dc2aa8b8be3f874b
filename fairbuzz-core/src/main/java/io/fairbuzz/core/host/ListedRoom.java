package io.fairbuzz.core.host;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import org.jspecify.annotations.Nullable;

/** One room in a {@link HostReply.RoomList}. */
public record ListedRoom(
        String roomId, @Nullable String name, boolean closed, int playerCount, int lastQuestion, boolean questionOpen)
        implements Encodable {
    public static ListedRoom read(BinaryReader reader) {
        return new ListedRoom(
                reader.readString(),
                reader.readOptionalString(),
                reader.readBoolean(),
                reader.readInt(),
                reader.readInt(),
                reader.readBoolean());
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeString(roomId)
                .writeString(name)
                .writeBoolean(closed)
                .writeNumber(playerCount)
                .writeNumber(lastQuestion)
                .writeBoolean(questionOpen);
    }
}
