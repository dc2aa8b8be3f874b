package io.fairbuzz.core.model;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import java.util.List;

/** What decides which answers are correct. The two disjoint lists of players override the choices, and are empty except in a regrade. */
public record AnswerKey(
        Grading grading, List<String> correctChoices, List<String> correctPlayers, List<String> incorrectPlayers)
        implements Encodable {
    public AnswerKey(Grading grading, List<String> correctChoices) {
        this(grading, correctChoices, List.of(), List.of());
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
