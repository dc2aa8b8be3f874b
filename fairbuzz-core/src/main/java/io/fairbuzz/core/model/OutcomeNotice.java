package io.fairbuzz.core.model;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What players learn of a question's judgements.
 *
 * @param shownDisqualified the disqualified players whom every ruling frame names
 * @param otherDisqualified the rest, sorted; each is told only of their own disqualification
 * @param correctPlayers null if the ruling's grading holds
 */
public record OutcomeNotice(
        String roomId,
        int question,
        int judgementCount,
        boolean voided,
        @Nullable RankingEntry winner,
        List<String> shownDisqualified,
        List<String> otherDisqualified,
        @Nullable CorrectPlayers correctPlayers)
        implements Encodable {
    public OutcomeNotice(
            String roomId,
            int question,
            int judgementCount,
            boolean voided,
            @Nullable RankingEntry winner,
            List<String> shownDisqualified,
            List<String> otherDisqualified) {
        this(roomId, question, judgementCount, voided, winner, shownDisqualified, otherDisqualified, null);
    }

    public OutcomeNotice withCorrectPlayers(CorrectPlayers players) {
        return new OutcomeNotice(
                roomId, question, judgementCount, voided, winner, shownDisqualified, otherDisqualified, players);
    }

    /** Omits the correct players, who may be a whole room, of whom {@code recipientIds} are not told. */
    public OutcomeNotice selectRecipients(Collection<String> recipientIds) {
        return correctPlayers == null ? this : withCorrectPlayers(correctPlayers.selectRecipients(recipientIds));
    }

    /** {@code isShown} tells whether every ruling frame names a player. */
    public static OutcomeNotice create(
            RulingSummary ruling,
            int judgementCount,
            boolean voided,
            @Nullable RankingEntry winner,
            Collection<String> disqualified,
            Predicate<String> isShown) {
        return new OutcomeNotice(
                ruling.roomId(),
                ruling.question(),
                judgementCount,
                voided,
                winner,
                disqualified.stream().filter(isShown).sorted().toList(),
                disqualified.stream().filter(isShown.negate()).sorted().toList());
    }

    public List<String> listDisqualified(String recipientId) {
        return Collections.binarySearch(otherDisqualified, recipientId) < 0
                ? shownDisqualified
                : Stream.concat(shownDisqualified.stream(), Stream.of(recipientId))
                        .toList();
    }

    public static OutcomeNotice read(BinaryReader reader) {
        CorrectPlayers correctPlayers = reader.skipExtensionMarker() ? CorrectPlayers.read(reader) : null;
        return new OutcomeNotice(
                reader.readString(),
                reader.readInt(),
                reader.readInt(),
                reader.readBoolean(),
                reader.readOptional(RankingEntry::read),
                reader.readList(BinaryReader::readString),
                reader.readList(BinaryReader::readString),
                correctPlayers);
    }

    @Override
    public void write(BinaryWriter writer) {
        if (correctPlayers != null) {
            writer.writeExtensionMarker().writeValue(correctPlayers);
        }
        writer.writeString(roomId)
                .writeNumber(question)
                .writeNumber(judgementCount)
                .writeBoolean(voided)
                .writeOptional(winner)
                .writeStrings(shownDisqualified)
                .writeStrings(otherDisqualified);
    }
}
