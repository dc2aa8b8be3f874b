package io.fairbuzz.core.host;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;

/** One show in a {@link HostReply.ShowList}. The last question of {@code root} may be scheduled, and its player count is 0. */
public record ListedShow(ListedRoom root, int roomCount, int expectedPlayerCount) implements Encodable {
    static ListedShow read(BinaryReader reader) {
        return new ListedShow(ListedRoom.read(reader), reader.readInt(), reader.readInt());
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeValue(root).writeNumber(roomCount).writeNumber(expectedPlayerCount);
    }
}
