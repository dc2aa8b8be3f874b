package io.fairbuzz.core.model;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import java.util.BitSet;

/**
 * The show's view of one room's accepted answers, by their index in the room's ranking. Neither the array nor the set may be modified.
 *
 * @param positions counted from 1 over the show's accepted answers, and so ascending. A position is a rank if it is within the show's
 *     ranked count. It is 0 for an answer that does not count, because the player has a faster one in another room
 * @param flagged the answers that have the flag {@code unexplained_delay} in the show
 */
@SuppressWarnings("ArrayRecordComponent")
public record RoomRanks(String roomId, int[] positions, BitSet flagged) implements Encodable {
    public static RoomRanks read(BinaryReader reader) {
        String roomId = reader.readString();
        int[] positions = new int[reader.readLength()];
        for (int index = 0; index < positions.length; index++) {
            positions[index] = (index == 0 ? 0 : positions[index - 1]) + reader.readInt();
        }
        return new RoomRanks(roomId, positions, BitSet.valueOf(reader.readBytes()));
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeString(roomId).writeNumber(positions.length);
        for (int index = 0; index < positions.length; index++) {
            writer.writeNumber(positions[index] - (index == 0 ? 0 : positions[index - 1]));
        }
        writer.writeBytes(flagged.toByteArray());
    }
}
