package io.fairbuzz.core.model;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import io.fairbuzz.core.codec.Sha256;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The rooms of a show, which never change.
 *
 * @param expectedPlayerCount 0 for a show of existing rooms; otherwise {@code roomIds} are hidden partitions
 */
public record ShowDefinition(String showId, List<String> roomIds, int expectedPlayerCount) implements Encodable {
    public boolean isPartitioned() {
        return expectedPlayerCount > 0;
    }

    /** Returns the ID of the player's partition. The function is part of the stored format. */
    public String selectPartition(String playerId) {
        long hash = ByteBuffer.wrap(Sha256.hashText(showId + ":" + playerId)).getLong();
        return roomIds.get(Math.floorMod(hash, roomIds.size()));
    }

    /** Returns the parts by ascending shard, each with ascending room IDs. */
    public NavigableMap<Integer, ShowPart> createParts(int question) {
        NavigableMap<Integer, ShowPart> parts = new TreeMap<>();
        roomIds.stream()
                .sorted()
                .collect(Collectors.groupingBy(RoomIds::parseShard))
                .forEach((shard, shardRoomIds) -> parts.put(shard, new ShowPart(showId, question, shardRoomIds)));
        return parts;
    }

    public static ShowDefinition read(BinaryReader reader) {
        return new ShowDefinition(reader.readString(), reader.readList(BinaryReader::readString), reader.readInt());
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeString(showId).writeStrings(roomIds).writeNumber(expectedPlayerCount);
    }
}
