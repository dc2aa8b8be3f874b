package io.fairbuzz.protocol.host;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The body of {@code PUT /v1/rooms/{room_id}/questions/{question}}. A null field disables its rule. */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record QuestionBody(
        @JsonDeserialize(using = PromptDeserializer.class) JsonNode prompt,
        int answerWindowMs,
        int minReactionMs,
        @Nullable List<String> correctChoices,
        @Nullable CloseAfter closeAfter,
        @Nullable List<String> excludedPlayers,
        @Nullable List<String> allowedPlayers,
        @Nullable Grading grading,
        @Nullable Points points,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean reveal) {

    /** Creates a question with exact grading and without points. */
    public QuestionBody(
            JsonNode prompt,
            int answerWindowMs,
            int minReactionMs,
            @Nullable List<String> correctChoices,
            @Nullable CloseAfter closeAfter,
            @Nullable List<String> excludedPlayers,
            @Nullable List<String> allowedPlayers) {
        this(
                prompt,
                answerWindowMs,
                minReactionMs,
                correctChoices,
                closeAfter,
                excludedPlayers,
                allowedPlayers,
                null,
                null,
                false);
    }

    /** Creates a question that every seated player may answer, apart from {@code excludedPlayers}. */
    public QuestionBody(
            JsonNode prompt,
            int answerWindowMs,
            int minReactionMs,
            @Nullable List<String> correctChoices,
            @Nullable CloseAfter closeAfter,
            @Nullable List<String> excludedPlayers) {
        this(prompt, answerWindowMs, minReactionMs, correctChoices, closeAfter, excludedPlayers, null);
    }

    /** Buzzer mode: the cutoff falls to the {@code answerCount}-th fastest correct reaction plus {@code trailingMs}. */
    public record CloseAfter(int answerCount, int trailingMs) {}

    /** Returns a question with default settings. {@code prompt} is any value that Jackson can serialize. */
    public static QuestionBody of(Object prompt) {
        return new QuestionBody(
                HostJson.MAPPER.valueToTree(prompt),
                HostLimits.DEFAULT_ANSWER_WINDOW_MS,
                HostLimits.DEFAULT_MIN_REACTION_MS,
                null,
                null,
                null);
    }

    public QuestionBody withAnswerWindowMs(int windowMs) {
        return new QuestionBody(
                prompt,
                windowMs,
                minReactionMs,
                correctChoices,
                closeAfter,
                excludedPlayers,
                allowedPlayers,
                grading,
                points,
                reveal);
    }

    public QuestionBody withMinReactionMs(int reactionMs) {
        return new QuestionBody(
                prompt,
                answerWindowMs,
                reactionMs,
                correctChoices,
                closeAfter,
                excludedPlayers,
                allowedPlayers,
                grading,
                points,
                reveal);
    }

    public QuestionBody withCorrectChoices(List<String> choices) {
        return new QuestionBody(
                prompt,
                answerWindowMs,
                minReactionMs,
                choices,
                closeAfter,
                excludedPlayers,
                allowedPlayers,
                grading,
                points,
                reveal);
    }

    public QuestionBody withGrading(Grading newGrading) {
        return new QuestionBody(
                prompt,
                answerWindowMs,
                minReactionMs,
                correctChoices,
                closeAfter,
                excludedPlayers,
                allowedPlayers,
                newGrading,
                points,
                reveal);
    }

    /** Makes the question count in the standings. */
    public QuestionBody withPoints(Points newPoints) {
        return new QuestionBody(
                prompt,
                answerWindowMs,
                minReactionMs,
                correctChoices,
                closeAfter,
                excludedPlayers,
                allowedPlayers,
                grading,
                newPoints,
                reveal);
    }

    /** Adds the correct choices and the count of each choice to the players' ruling frames. */
    public QuestionBody withReveal() {
        return new QuestionBody(
                prompt,
                answerWindowMs,
                minReactionMs,
                correctChoices,
                closeAfter,
                excludedPlayers,
                allowedPlayers,
                grading,
                points,
                true);
    }

    public QuestionBody withCloseAfter(int answerCount, int trailingMs) {
        return new QuestionBody(
                prompt,
                answerWindowMs,
                minReactionMs,
                correctChoices,
                new CloseAfter(answerCount, trailingMs),
                excludedPlayers,
                allowedPlayers,
                grading,
                points,
                reveal);
    }

    public QuestionBody withExcludedPlayers(List<String> playerIds) {
        return new QuestionBody(
                prompt,
                answerWindowMs,
                minReactionMs,
                correctChoices,
                closeAfter,
                playerIds,
                allowedPlayers,
                grading,
                points,
                reveal);
    }

    /** Lets only {@code playerIds} answer; an empty list allows nobody. */
    public QuestionBody withAllowedPlayers(List<String> playerIds) {
        return new QuestionBody(
                prompt,
                answerWindowMs,
                minReactionMs,
                correctChoices,
                closeAfter,
                excludedPlayers,
                List.copyOf(playerIds),
                grading,
                points,
                reveal);
    }
}
