package io.fairbuzz.core.archive;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import io.fairbuzz.core.model.AnswerKey;
import io.fairbuzz.core.model.Attribution;
import io.fairbuzz.core.model.Regrade;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A host's decision about a question.
 *
 * @param sequence counts from 1 in each question
 * @param playerId the disqualified player; null for a void or a regrade
 * @param outcome the outcome after this judgement; null until the question is ruled
 */
public record StoredJudgement(
        int sequence,
        @Nullable String playerId,
        String reason,
        @Nullable QuestionOutcome outcome,
        Attribution attribution,
        @Nullable Regrade regrade)
        implements Encodable {
    public StoredJudgement(int sequence, @Nullable String playerId, String reason, @Nullable QuestionOutcome outcome) {
        this(sequence, playerId, reason, outcome, Attribution.NONE, null);
    }

    public boolean isVoid() {
        return playerId == null && regrade == null;
    }

    public StoredJudgement withOutcome(QuestionOutcome newOutcome) {
        return new StoredJudgement(sequence, playerId, reason, newOutcome, attribution, regrade);
    }

    public static StoredJudgement read(BinaryReader reader) {
        Attribution attribution = Attribution.readPrefix(reader);
        int sequence = reader.readInt();
        String playerId = reader.readOptionalString();
        Regrade regrade = reader.skipExtensionMarker() ? Regrade.read(reader) : null;
        return new StoredJudgement(
                sequence,
                playerId,
                reader.readString(),
                reader.readOptional(QuestionOutcome::read),
                attribution,
                regrade);
    }

    @Override
    public void write(BinaryWriter writer) {
        attribution.writePrefix(writer);
        writer.writeNumber(sequence).writeString(playerId);
        if (regrade != null) {
            writer.writeExtensionMarker().writeValue(regrade);
        }
        writer.writeString(reason).writeOptional(outcome);
    }

    public static List<Regrade> listRegrades(List<StoredJudgement> judgements) {
        return judgements.stream()
                .map(StoredJudgement::regrade)
                .filter(Objects::nonNull)
                .toList();
    }

    /** Returns the key of the last regrade, or null. */
    public static @Nullable AnswerKey findRegradedKey(List<StoredJudgement> judgements) {
        List<Regrade> regrades = listRegrades(judgements);
        return regrades.isEmpty() ? null : regrades.getLast().key();
    }

    public static Set<String> collectDisqualified(List<StoredJudgement> judgements) {
        return judgements.stream()
                .map(StoredJudgement::playerId)
                .filter(Objects::nonNull)
                .collect(Collectors.toSet());
    }
}
