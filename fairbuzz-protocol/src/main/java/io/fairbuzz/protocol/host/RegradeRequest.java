package io.fairbuzz.protocol.host;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code PUT .../questions/{question}/regrades/{regrade}}, which replaces the whole answer key.
 *
 * @param grading null selects the question's, or {@link Grading#TEXT} in place of {@link Grading#HOST}
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record RegradeRequest(
        String reason,
        @Nullable Grading grading,
        List<String> correctChoices,
        List<String> correctPlayers,
        List<String> incorrectPlayers) {
    public static RegradeRequest of(String reason, List<String> correctChoices) {
        return new RegradeRequest(reason, null, correctChoices, List.of(), List.of());
    }

    public RegradeRequest withGrading(Grading newGrading) {
        return new RegradeRequest(reason, newGrading, correctChoices, correctPlayers, incorrectPlayers);
    }

    public RegradeRequest withPlayers(List<String> correct, List<String> incorrect) {
        return new RegradeRequest(reason, grading, correctChoices, correct, incorrect);
    }
}
