package io.fairbuzz.core.show;

import io.fairbuzz.core.model.CloseEvidence;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.ShowDefinition;
import io.fairbuzz.core.model.ShowVerdict;
import org.jspecify.annotations.Nullable;

/**
 * What remains to be done for one question of a show.
 *
 * @param firstPromptEarliest precedes every prompt of the show, on the root primary's clock; null if unknown
 * @param stopReason {@code CLOSED_BY_HOST} or {@code VOIDED} once the host has ended the wait for players
 * @param verdict null until the ruling is committed. Afterward only its delivery remains
 */
public record ShowTask(
        ShowDefinition show,
        int question,
        QuestionSettings settings,
        @Nullable Long firstPromptEarliest,
        CloseEvidence.@Nullable Reason stopReason,
        @Nullable ShowVerdict verdict) {}
