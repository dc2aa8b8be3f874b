package io.fairbuzz.core.archive;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import io.fairbuzz.core.model.CloseEvidence;
import io.fairbuzz.core.model.RulingSummary;

/**
 * The stored part of a closed question, apart from its {@code resultCount} player results.
 *
 * @param incomplete whether nobody is ranked because a faster answer may be missing; false before protocol version 4
 */
public record RulingHeader(
        RulingSummary summary, CloseEvidence evidence, String bodyHash, int resultCount, boolean incomplete)
        implements Encodable {
    public static RulingHeader read(BinaryReader reader) {
        RulingSummary summary = RulingSummary.read(reader);
        CloseEvidence evidence = CloseEvidence.read(reader);
        String bodyHash = reader.readHex();
        boolean incomplete = reader.skipExtensionMarker();
        return new RulingHeader(summary, evidence, bodyHash, reader.readInt(), incomplete);
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeValue(summary).writeValue(evidence).writeHex(bodyHash);
        if (incomplete) {
            writer.writeExtensionMarker();
        }
        writer.writeNumber(resultCount);
    }
}
