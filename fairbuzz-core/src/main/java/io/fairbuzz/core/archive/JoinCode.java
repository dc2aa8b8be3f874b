package io.fairbuzz.core.archive;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;

/**
 * The code with which guests join a room, and its settings.
 *
 * @param maxGuestCount inclusive
 * @param nameSuffix follows the chosen name in each new guest's player ID
 */
public record JoinCode(String code, boolean locked, int maxGuestCount, String nameSuffix) implements Encodable {
    public JoinCode withCode(String newCode) {
        return new JoinCode(newCode, locked, maxGuestCount, nameSuffix);
    }

    public static JoinCode read(BinaryReader reader) {
        return new JoinCode(reader.readString(), reader.readBoolean(), reader.readInt(), reader.readString());
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeString(code).writeBoolean(locked).writeNumber(maxGuestCount).writeString(nameSuffix);
    }
}
