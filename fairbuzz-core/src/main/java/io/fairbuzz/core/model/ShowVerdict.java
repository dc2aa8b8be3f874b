package io.fairbuzz.core.model;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a show's root tells its rooms of a ruled question: the ruling, its judgements so far, and whether it is released.
 *
 * @param winner like {@code winnerVerified}, after the judgements
 * @param regradedKey that of the last regrade, or null
 */
public record ShowVerdict(
        ShowRuling ruling,
        int judgementCount,
        boolean voided,
        @Nullable RankingEntry winner,
        boolean winnerVerified,
        List<String> disqualified,
        boolean released,
        @Nullable AnswerKey regradedKey)
        implements Encodable {
    /** Creates a verdict without a regrade. */
    public ShowVerdict(
            ShowRuling ruling,
            int judgementCount,
            boolean voided,
            @Nullable RankingEntry winner,
            boolean winnerVerified,
            List<String> disqualified,
            boolean released) {
        this(ruling, judgementCount, voided, winner, winnerVerified, disqualified, released, null);
    }

    public String getShowId() {
        return ruling.summary().roomId();
    }

    public int getQuestion() {
        return ruling.summary().question();
    }

    /** Returns a number that rises with each change of one question's verdict. */
    public int getRevision() {
        return judgementCount + (released ? 1 : 0);
    }

    public ShowVerdict withDisqualified(List<String> playerIds) {
        return new ShowVerdict(
                ruling, judgementCount, voided, winner, winnerVerified, playerIds, released, regradedKey);
    }

    public static ShowVerdict read(BinaryReader reader) {
        return new ShowVerdict(
                ShowRuling.read(reader),
                reader.readInt(),
                reader.readBoolean(),
                reader.readOptional(RankingEntry::read),
                reader.readBoolean(),
                reader.readList(BinaryReader::readString),
                reader.readBoolean(),
                reader.readOptional(AnswerKey::read));
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeValue(ruling)
                .writeNumber(judgementCount)
                .writeBoolean(voided)
                .writeOptional(winner)
                .writeBoolean(winnerVerified)
                .writeStrings(disqualified)
                .writeBoolean(released)
                .writeOptional(regradedKey);
    }
}
