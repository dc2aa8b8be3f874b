package io.fairbuzz.core.model;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The part of a ruling frame that is equal for all players. */
public record SharedRuling(
        RulingSummary summary,
        List<RankingEntry> top,
        @Nullable RankingEntry winner) implements Encodable {
    public static SharedRuling read(BinaryReader reader) {
        return new SharedRuling(
                RulingSummary.read(reader),
                reader.readList(RankingEntry::read),
                reader.readOptional(RankingEntry::read));
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeValue(summary).writeList(top).writeOptional(winner);
    }
}
