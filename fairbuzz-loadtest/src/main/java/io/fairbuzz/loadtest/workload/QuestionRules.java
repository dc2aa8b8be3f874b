package io.fairbuzz.loadtest.workload;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The {@code question} object of a workload, verbatim in {@code fields}, and the limits that it sets. */
public record QuestionRules(
        ObjectNode fields,
        long windowMicros,
        long minReactionMicros,
        @Nullable List<String> correctChoices,
        @Nullable CloseAfter closeAfter,
        Set<String> excludedPlayers) {

    public record CloseAfter(int answerCount, long trailingMicros) {}

    public ObjectNode buildBody(int round) {
        ObjectNode body = fields.objectNode();
        body.putObject("prompt").put("text", "Question " + round);
        return body.setAll(fields);
    }

    public QuestionRules withExcludedPlayers(Set<String> playerIds) {
        return new QuestionRules(fields, windowMicros, minReactionMicros, correctChoices, closeAfter, playerIds);
    }

    public QuestionRules withoutCloseAfter() {
        return new QuestionRules(fields, windowMicros, minReactionMicros, correctChoices, null, excludedPlayers);
    }

    /** Returns whether an answer with {@code choice} can win. */
    public boolean isQualifying(@Nullable String choice) {
        return correctChoices == null || (choice != null && correctChoices.contains(choice));
    }
}
