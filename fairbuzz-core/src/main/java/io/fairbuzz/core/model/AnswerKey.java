package io.fairbuzz.core.model;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import java.util.List;
import java.util.function.Predicate;

/** What decides which answers are correct. The two disjoint lists of players override the choices, and are empty except in a regrade. */
public record AnswerKey(
        Grading grading, List<String> correctChoices, List<String> correctPlayers, List<String> incorrectPlayers)
        implements Encodable {
    public AnswerKey(Grading grading, List<String> correctChoices) {
        this(grading, correctChoices, List.of(), List.of());
    }

    /** Returns this key with only the listed players that pass {@code filter}. */
    public AnswerKey filterPlayers(Predicate<String> filter) {
        return new AnswerKey(
                grading,
                correctChoices,
                correctPlayers.stream().filter(filter).toList(),
                incorrectPlayers.stream().filter(filter).toList());
    }

    public static AnswerKey read(BinaryReader reader) {
        return new AnswerKey(
                reader.readEnum(Grading.values()),
                reader.readList(BinaryReader::readString),
                reader.readList(BinaryReader::readString),
                reader.readList(BinaryReader::readString));
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeEnum(grading)
                .writeStrings(correctChoices)
                .writeStrings(correctPlayers)
                .writeStrings(incorrectPlayers);
    }
}
