package io.fairbuzz.core.model;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Whose answers are correct, after judgements that can have changed this.
 *
 * @param shown those whom every ruling frame or the outcome names
 * @param others the rest, sorted; each is told only of their own answer
 * @param revealedChoices the last regrade's correct choices; null without one, or if the ruling has no {@link Reveal}
 */
public record CorrectPlayers(
        List<String> shown, List<String> others, @Nullable List<String> revealedChoices) implements Encodable {
    public List<String> listPlayers(String recipientId) {
        return Collections.binarySearch(others, recipientId) < 0
                ? shown
                : Stream.concat(shown.stream(), Stream.of(recipientId)).toList();
    }

    /** Returns what {@code recipientIds} are told. */
    CorrectPlayers selectRecipients(Collection<String> recipientIds) {
        return new CorrectPlayers(
                shown,
                recipientIds.stream()
                        .filter(playerId -> Collections.binarySearch(others, playerId) >= 0)
                        .sorted()
                        .toList(),
                revealedChoices);
    }

    static CorrectPlayers read(BinaryReader reader) {
        return new CorrectPlayers(
                reader.readList(BinaryReader::readString),
                reader.readList(BinaryReader::readString),
                reader.readOptional(source -> source.readList(BinaryReader::readString)));
    }

    @Override
    public void write(BinaryWriter writer) {
        List<String> choices = revealedChoices;
        writer.writeStrings(shown)
                .writeStrings(others)
                .writeOptional(choices == null ? null : target -> target.writeStrings(choices));
    }
}
