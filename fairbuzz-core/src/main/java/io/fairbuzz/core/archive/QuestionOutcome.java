package io.fairbuzz.core.archive;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import io.fairbuzz.core.model.RankingEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Who has won a ruled question, after some or none of its judgements. */
public record QuestionOutcome(boolean voided, @Nullable RankingEntry winner, boolean winnerVerified)
        implements Encodable {
    public static final QuestionOutcome VOID = new QuestionOutcome(true, null, false);

    public @Nullable String getWinnerId() {
        return winner == null ? null : winner.playerId();
    }

    public List<String> getWinnerFlags() {
        return winner == null ? List.of() : winner.flags();
    }

    public static QuestionOutcome read(BinaryReader reader) {
        return new QuestionOutcome(reader.readBoolean(), reader.readOptional(RankingEntry::read), reader.readBoolean());
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeBoolean(voided).writeOptional(winner).writeBoolean(winnerVerified);
    }
}
