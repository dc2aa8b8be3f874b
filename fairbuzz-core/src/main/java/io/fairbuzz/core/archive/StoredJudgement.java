package io.fairbuzz.core.archive;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A host's decision about a question.
 *
 * @param sequence counts from 1 in each question
 * @param playerId the disqualified player; null if the question is voided
 * @param outcome the outcome after this judgement; null until the question is ruled
 */
public record StoredJudgement(
        int sequence,
        @Nullable String playerId,
        String reason,
        @Nullable QuestionOutcome outcome) implements Encodable {

    public static StoredJudgement read(BinaryReader reader) {
        return new StoredJudgement(
                reader.readInt(),
                reader.readOptionalString(),
                reader.readString(),
                reader.readOptional(QuestionOutcome::read));
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeNumber(sequence).writeString(playerId).writeString(reason).writeOptional(outcome);
    }

    public static Set<String> collectDisqualified(List<StoredJudgement> judgements) {
        return judgements.stream()
                .map(StoredJudgement::playerId)
                .filter(Objects::nonNull)
                .collect(Collectors.toSet());
    }
}
