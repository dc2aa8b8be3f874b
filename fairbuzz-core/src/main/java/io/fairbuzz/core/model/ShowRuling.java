package io.fairbuzz.core.model;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the root commits of a show's question. The rooms hold the rest of the ranking.
 *
 * @param summary has the show's ID as its room ID
 * @param evidence that of all rooms; see {@link CloseEvidence#merge}
 * @param correctCount the ranked answers that are not incorrect
 * @param otherChoiceCount the ranked answers that {@code choiceCounts} omits
 */
public record ShowRuling(
        RulingSummary summary,
        CloseEvidence evidence,
        List<RankingEntry> top,
        @Nullable RankingEntry winner,
        int correctCount,
        List<ChoiceCount> choiceCounts,
        int otherChoiceCount,
        @Nullable WinMargin margin)
        implements Encodable {
    public static final int MAX_CHOICE_COUNT = 32;

    /** Returns false if the question was voided while open, or a room reached its time limit. No room then has ranks. */
    public boolean hasRanking() {
        return evidence.reason().hasRanking();
    }

    /** Returns whether every ruling frame names the player. */
    public boolean showsPlayer(String playerId) {
        return playerId.equals(summary.winner())
                || top.stream().anyMatch(entry -> entry.playerId().equals(playerId));
    }

    public static ShowRuling read(BinaryReader reader) {
        return new ShowRuling(
                RulingSummary.read(reader),
                CloseEvidence.read(reader),
                reader.readList(RankingEntry::read),
                reader.readOptional(RankingEntry::read),
                reader.readInt(),
                reader.readList(ChoiceCount::read),
                reader.readInt(),
                reader.readOptional(WinMargin::read));
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeValue(summary)
                .writeValue(evidence)
                .writeList(top)
                .writeOptional(winner)
                .writeNumber(correctCount)
                .writeList(choiceCounts)
                .writeNumber(otherChoiceCount)
                .writeOptional(margin);
    }
}
