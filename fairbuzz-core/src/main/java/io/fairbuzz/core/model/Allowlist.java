package io.fairbuzz.core.model;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import io.fairbuzz.core.codec.Sha256;
import java.util.HexFormat;
import java.util.List;

/** The players who may answer a question. {@code bodyHash} covers them and the rest of the question's body. */
public record Allowlist(List<String> playerIds, String bodyHash) implements Encodable {
    private static final int HASH_BYTES = 16;

    /** {@code baseHash} is the hash of the body without its allowlist. The derivation is part of the stored format. */
    public static Allowlist create(List<String> playerIds, String baseHash) {
        // A player ID is not empty and has no control character.
        byte[] hash = Sha256.hashText(baseHash + "\n" + String.join("\n", playerIds));
        return new Allowlist(playerIds, HexFormat.of().formatHex(hash, 0, HASH_BYTES));
    }

    public static Allowlist read(BinaryReader reader) {
        return new Allowlist(reader.readList(BinaryReader::readString), reader.readHex());
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeStrings(playerIds).writeHex(bodyHash);
    }
}
