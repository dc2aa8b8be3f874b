package io.fairbuzz.core.show;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import io.fairbuzz.core.log.ShowDigest;
import io.fairbuzz.core.model.ChoiceCount;
import io.fairbuzz.core.model.RankingEntry;
import io.fairbuzz.core.model.ShowLeader;
import java.util.List;

/**
 * What one part adds to a show's ruling.
 *
 * @param top the part's entries among the show's top ones
 * @param leaders the part's first ones, also past the cutoff
 * @param choicesTruncated whether {@code choiceCounts} omits the rarest choices
 */
public record PartReport(
        int rankedCount,
        int correctCount,
        List<RankingEntry> top,
        List<ShowLeader> leaders,
        List<ChoiceCount> choiceCounts,
        boolean choicesTruncated,
        List<ShowDigest.Leaf> leaves)
        implements Encodable {
    public static PartReport read(BinaryReader reader) {
        return new PartReport(
                reader.readInt(),
                reader.readInt(),
                reader.readList(RankingEntry::read),
                reader.readList(ShowLeader::read),
                reader.readList(ChoiceCount::read),
                reader.readBoolean(),
                reader.readList(ShowDigest.Leaf::read));
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeNumber(rankedCount)
                .writeNumber(correctCount)
                .writeList(top)
                .writeList(leaders)
                .writeList(choiceCounts)
                .writeBoolean(choicesTruncated)
                .writeList(leaves);
    }
}
