package io.fairbuzz.core.archive;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import io.fairbuzz.core.model.CloseEvidence;
import io.fairbuzz.core.model.RulingSummary;

/** The stored part of a closed question, apart from its {@code resultCount} player results. */
public record RulingHeader(RulingSummary summary, CloseEvidence evidence, String bodyHash, int resultCount)
        implements Encodable {
    public static RulingHeader read(BinaryReader reader) {
        return new RulingHeader(
                RulingSummary.read(reader), CloseEvidence.read(reader), reader.readHex(), reader.readInt());
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeValue(summary).writeValue(evidence).writeHex(bodyHash).writeNumber(resultCount);
    }
}
