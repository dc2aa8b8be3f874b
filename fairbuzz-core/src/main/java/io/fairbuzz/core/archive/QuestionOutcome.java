package io.fairbuzz.core.archive;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import io.fairbuzz.core.model.RankingEntry;
import io.fairbuzz.core.model.WinMargin;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Who has won a ruled question, after some or none of its judgements. {@code margin} is as in {@link RulingHeader}. */
public record QuestionOutcome(
        boolean voided,
        @Nullable RankingEntry winner,
        boolean winnerVerified,
        @Nullable WinMargin margin) implements Encodable {
    public static final QuestionOutcome VOID = new QuestionOutcome(true, null, false);

    public QuestionOutcome(boolean voided, @Nullable RankingEntry winner, boolean winnerVerified) {
        this(voided, winner, winnerVerified, null);
    }

    public @Nullable String getWinnerId() {
        return winner == null ? null : winner.playerId();
    }

    public List<String> getWinnerFlags() {
        return winner == null ? List.of() : winner.flags();
    }

    public static QuestionOutcome read(BinaryReader reader) {
        boolean voided = reader.readBoolean();
        RankingEntry winner = reader.readOptional(RankingEntry::read);
        int bits = reader.readByte();
        return new QuestionOutcome(voided, winner, (bits & 1) != 0, (bits & 2) != 0 ? WinMargin.read(reader) : null);
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeBoolean(voided)
                .writeOptional(winner)
                .writeByte((winnerVerified ? 1 : 0) | (margin != null ? 2 : 0));
        if (margin != null) {
            writer.writeValue(margin);
        }
    }
}
