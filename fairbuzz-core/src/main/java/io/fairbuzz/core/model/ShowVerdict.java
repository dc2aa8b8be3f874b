package io.fairbuzz.core.model;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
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

    /** Returns whether the question was voided before its ruling, or because the show's root has lost it. */
    public boolean isVoidedWithoutRanking() {
        return ruling.summary().closeReason() == CloseEvidence.Reason.VOIDED;
    }

    public int countListedPlayers() {
        return disqualified.size()
                + (regradedKey == null
                        ? 0
                        : regradedKey.correctPlayers().size()
                                + regradedKey.incorrectPlayers().size());
    }

    /** Returns a room's copy, whose lists have only the players of the room and those whom its frames show. */
    public ShowVerdict filterPlayers(Predicate<String> isInRoom) {
        Set<@Nullable String> shownIds = new HashSet<>();
        shownIds.add(ruling.summary().winner());
        shownIds.add(winner == null ? null : winner.playerId());
        ruling.top().forEach(entry -> shownIds.add(entry.playerId()));
        Predicate<String> filter = playerId -> shownIds.contains(playerId) || isInRoom.test(playerId);
        return new ShowVerdict(
                ruling,
                judgementCount,
                voided,
                winner,
                winnerVerified,
                disqualified.stream().filter(filter).toList(),
                released,
                regradedKey == null ? null : regradedKey.filterPlayers(filter));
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
