package io.fairbuzz.protocol.show;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One page of {@code GET /v1/shows/{show_id}/questions}. Only a null {@code next} ends the list. */
public record ShowQuestionPage(
        List<ShowQuestionState> questions, @Nullable String next) {}
