package io.fairbuzz.protocol.show;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.fairbuzz.protocol.host.Publication;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The fields that a show's question has besides those of a room's. A null field selects its default.
 *
 * @param openAt an RFC 3339 time. The question opens then, or once the question before it is published
 * @param survivorsOf admits only the players whose answer to this earlier question was accepted and not wrong
 * @param extraPlayers admitted besides the survivors
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record ShowQuestionOptions(
        @Nullable Publication publish,
        @Nullable String openAt,
        @Nullable Integer survivorsOf,
        @Nullable List<String> extraPlayers) {
    /** Opens the question now for every seated player, and publishes its ruling at the commit. */
    public static final ShowQuestionOptions DEFAULT = new ShowQuestionOptions(null, null, null, null);

    public ShowQuestionOptions withPublication(Publication publication) {
        return new ShowQuestionOptions(publication, openAt, survivorsOf, extraPlayers);
    }

    public ShowQuestionOptions withOpenAt(Instant time) {
        return new ShowQuestionOptions(publish, time.toString(), survivorsOf, extraPlayers);
    }

    public ShowQuestionOptions withSurvivorsOf(int question) {
        return new ShowQuestionOptions(publish, openAt, question, extraPlayers);
    }

    public ShowQuestionOptions withExtraPlayers(List<String> playerIds) {
        return new ShowQuestionOptions(publish, openAt, survivorsOf, List.copyOf(playerIds));
    }
}
