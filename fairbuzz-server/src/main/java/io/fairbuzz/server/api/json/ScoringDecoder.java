package io.fairbuzz.server.api.json;

import io.fairbuzz.core.grading.TextFolding;
import io.fairbuzz.core.grading.TypedNumbers;
import io.fairbuzz.core.model.AnswerKey;
import io.fairbuzz.core.model.Grading;
import io.fairbuzz.core.model.Points;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.Regrade;
import io.fairbuzz.core.model.Scoring;
import io.fairbuzz.protocol.host.HostLimits;
import io.fairbuzz.server.api.http.ApiException;
import io.fairbuzz.server.api.http.ApiRequest;
import io.fairbuzz.server.api.http.ErrorCode;
import io.fairbuzz.server.api.http.Responses;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Validates a question's grading and points, and a regrade. Every method throws {@link ApiException}, and nothing else, for invalid input. */
public final class ScoringDecoder {
    static final String GRADING = "grading";
    static final String POINTS = "points";
    static final String REVEAL = "reveal";
    static final String CORRECT_CHOICES = "correct_choices";

    private static final String CORRECT_PLAYERS = "correct_players";
    private static final String INCORRECT_PLAYERS = "incorrect_players";

    private ScoringDecoder() {}

    /** A regrade's request, whose default grading and validity depend on the question. */
    public record NewRegrade(
            int number,
            String reason,
            @Nullable Grading grading,
            List<String> correctChoices,
            List<String> correctPlayers,
            List<String> incorrectPlayers) {
        /** {@code body} is null for a ruling of release 0.1.0. */
        public Regrade createRegrade(@Nullable QuestionSettings body) {
            Grading asked = body == null ? Grading.EXACT : body.scoring().grading();
            Grading selected = grading != null ? grading : asked == Grading.HOST ? Grading.TEXT : asked;
            checkChoices(selected, correctChoices, body != null && body.closeAfter() != null);
            if (selected == Grading.NEAREST && !(correctPlayers.isEmpty() && incorrectPlayers.isEmpty())) {
                throw createGradingError(selected, "cannot be combined with correct_players or incorrect_players");
            }
            return new Regrade(number, new AnswerKey(selected, correctChoices, correctPlayers, incorrectPlayers));
        }
    }

    static List<String> decodeCorrectChoices(JsonFields fields) {
        return fields.getStrings(
                CORRECT_CHOICES,
                HostLimits.MAX_CORRECT_CHOICE_COUNT,
                HostLimits::isValidChoice,
                "a string of at most " + HostLimits.MAX_CHOICE_BYTES + " bytes of UTF-8");
    }

    static Scoring decodeScoring(JsonFields question, List<String> correctChoices) {
        Grading grading = Objects.requireNonNullElse(decodeGrading(question, Grading.values()), Grading.EXACT);
        if (grading == Grading.TEXT && correctChoices.isEmpty()) {
            throw createGradingError(grading, "requires correct_choices");
        }
        checkChoices(grading, correctChoices, question.isPresent("close_after"));
        JsonFields points = question.findObject(POINTS, List.of("win", "correct", "speed"));
        return new Scoring(
                grading,
                points == null
                        ? null
                        : new Points(
                                decodePoints(points, "win"),
                                decodePoints(points, "correct"),
                                decodePoints(points, "speed")),
                question.getBoolean(REVEAL, false));
    }

    public static NewRegrade decodeRegrade(ApiRequest request) {
        String numberText = request.getPathParameter("regrade");
        int number = numberText.matches("[0-9]{1,9}") ? Integer.parseInt(numberText) : 0;
        if (number < 1 || number > Regrade.MAX_COUNT) {
            throw ApiException.createFieldError("regrade", "an integer from 1 to " + Regrade.MAX_COUNT, numberText);
        }
        JsonFields fields = JsonFields.parseBody(
                request.body(), List.of("reason", GRADING, CORRECT_CHOICES, CORRECT_PLAYERS, INCORRECT_PLAYERS));
        List<String> correctPlayers = decodePlayers(fields, CORRECT_PLAYERS);
        List<String> incorrectPlayers = decodePlayers(fields, INCORRECT_PLAYERS);
        incorrectPlayers.stream()
                .filter(new HashSet<>(correctPlayers)::contains)
                .findFirst()
                .ifPresent(playerId -> {
                    throw ApiException.createFieldError(
                            INCORRECT_PLAYERS, "without the players of " + CORRECT_PLAYERS, playerId);
                });
        return new NewRegrade(
                number,
                RequestDecoder.decodeReason(fields),
                decodeGrading(fields, Grading.EXACT, Grading.TEXT, Grading.NEAREST),
                decodeCorrectChoices(fields),
                correctPlayers,
                incorrectPlayers);
    }

    private static void checkChoices(Grading grading, List<String> correctChoices, boolean closesEarly) {
        if (closesEarly && (grading == Grading.NEAREST || grading == Grading.HOST)) {
            throw createGradingError(grading, "needs every answer, and so cannot be combined with close_after");
        }
        if (grading == Grading.HOST && !correctChoices.isEmpty()) {
            throw createGradingError(grading, "cannot be combined with correct_choices; pass them to a regrade");
        }
        if (grading == Grading.NEAREST
                && (correctChoices.size() != 1 || TypedNumbers.parseNumber(correctChoices.getFirst()) == null)) {
            throw createGradingError(grading, "requires correct_choices with exactly one number, such as [\"1969\"]");
        }
        if (grading == Grading.TEXT
                && correctChoices.stream().map(TextFolding::foldText).anyMatch(String::isEmpty)) {
            throw createGradingError(grading, "cannot have a blank element in correct_choices");
        }
    }

    private static @Nullable Grading decodeGrading(JsonFields fields, Grading... accepted) {
        return RequestDecoder.decodeConstant(fields, GRADING, List.of(accepted));
    }

    private static int decodePoints(JsonFields points, String name) {
        return points.getInteger(name, 0, 0, HostLimits.MAX_POINTS);
    }

    private static List<String> decodePlayers(JsonFields fields, String name) {
        return fields.getStrings(
                name,
                HostLimits.MAX_REGRADED_PLAYER_COUNT,
                HostLimits::isValidPlayerId,
                RequestDecoder.PLAYER_ID_REQUIREMENT);
    }

    private static ApiException createGradingError(Grading grading, String problem) {
        return new ApiException(
                ErrorCode.INVALID_FIELD, "grading=\"" + Responses.getPublicName(grading) + "\" " + problem);
    }
}
