package io.fairbuzz.core.archive;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;

/** The room that an idempotency key names, and the hash of the request body that first used the key. */
public record RoomClaim(String roomId, String bodyHash) implements Encodable {

    public static RoomClaim read(BinaryReader reader) {
        return new RoomClaim(reader.readString(), reader.readHex());
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeString(roomId).writeHex(bodyHash);
    }
}
