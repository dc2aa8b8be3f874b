package io.fairbuzz.core.model;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What players learn of a question's judgements.
 *
 * @param shownDisqualified the disqualified players whom every ruling frame names
 * @param otherDisqualified the rest, sorted; each is told only of their own disqualification
 */
public record OutcomeNotice(
        String roomId,
        int question,
        int judgementCount,
        boolean voided,
        @Nullable RankingEntry winner,
        List<String> shownDisqualified,
        List<String> otherDisqualified)
        implements Encodable {
    public List<String> listDisqualified(String recipientId) {
        return Collections.binarySearch(otherDisqualified, recipientId) < 0
                ? shownDisqualified
                : Stream.concat(shownDisqualified.stream(), Stream.of(recipientId))
                        .toList();
    }

    public static OutcomeNotice read(BinaryReader reader) {
        return new OutcomeNotice(
                reader.readString(),
                reader.readInt(),
                reader.readInt(),
                reader.readBoolean(),
                reader.readOptional(RankingEntry::read),
                reader.readList(BinaryReader::readString),
                reader.readList(BinaryReader::readString));
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeString(roomId)
                .writeNumber(question)
                .writeNumber(judgementCount)
                .writeBoolean(voided)
                .writeOptional(winner)
                .writeStrings(shownDisqualified)
                .writeStrings(otherDisqualified);
    }
}
