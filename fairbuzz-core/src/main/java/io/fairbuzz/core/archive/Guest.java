package io.fairbuzz.core.archive;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import java.util.List;

/**
 * A player who chose their ID with a {@link JoinCode}.
 *
 * @param nameKeys two names look alike if they share a key. The log holds the keys, so that no replica reads Unicode tables
 * @param deviceHash the hexadecimal hash of the device's secret
 */
public record Guest(String playerId, List<String> nameKeys, String deviceHash) implements Encodable {
    public static Guest read(BinaryReader reader) {
        return new Guest(reader.readString(), reader.readList(BinaryReader::readString), reader.readHex());
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeString(playerId).writeStrings(nameKeys).writeHex(deviceHash);
    }
}
