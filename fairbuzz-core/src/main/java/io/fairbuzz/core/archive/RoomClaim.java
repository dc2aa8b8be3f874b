package io.fairbuzz.core.archive;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import io.fairbuzz.core.codec.Sha256;
import java.util.HexFormat;

/** The room that an idempotency key names, and the hash of the request body that first used the key. */
public record RoomClaim(String roomId, String bodyHash) implements Encodable {
    private static final int KEY_HASH_LENGTH = 64;

    /**
     * Returns the key of the claim that replaces {@code roomId}, which a recovery may have lost. The room's own shard stores it,
     * and then refuses to create that room. The hash is longer than that of any idempotency key.
     */
    public static String computeSuccessorKeyHash(String roomId) {
        return HexFormat.of().formatHex(Sha256.hashText(roomId)) + "00";
    }

    /** Returns false for the key of a successor, or of another internal claim. */
    public static boolean isIdempotencyKeyHash(String keyHash) {
        return keyHash.length() == KEY_HASH_LENGTH;
    }

    public static RoomClaim read(BinaryReader reader) {
        return new RoomClaim(reader.readString(), reader.readHex());
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeString(roomId).writeHex(bodyHash);
    }
}
