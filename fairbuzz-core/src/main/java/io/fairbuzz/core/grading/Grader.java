package io.fairbuzz.core.grading;

import static java.util.Objects.requireNonNull;

import io.fairbuzz.core.model.AnswerKey;
import io.fairbuzz.core.model.Grading;
import io.fairbuzz.core.model.JudgedAnswer;
import io.fairbuzz.core.model.PlayerResult;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.RankingEntry;
import java.math.BigDecimal;
import java.util.Iterator;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies an {@link AnswerKey}. Immutable. With {@link Grading#NEAREST}, no answer is correct before {@link #withNearestChoice}. */
public final class Grader {
    private final AnswerKey key;
    private final Set<String> correctChoices;
    private final Set<String> correctPlayers;
    private final Set<String> incorrectPlayers;

    /** Null unless the grading is {@link Grading#NEAREST}. */
    private final @Nullable BigDecimal target;

    private final @Nullable BigDecimal maxDistance;

    public Grader(AnswerKey key) {
        this(key, null);
    }

    private Grader(AnswerKey key, @Nullable String nearestChoice) {
        this.key = key;
        this.correctChoices = key.correctChoices().stream()
                .map(choice -> normalizeChoice(key, choice))
                .collect(Collectors.toSet());
        this.correctPlayers = Set.copyOf(key.correctPlayers());
        this.incorrectPlayers = Set.copyOf(key.incorrectPlayers());
        this.target = key.grading() == Grading.NEAREST
                ? requireNonNull(TypedNumbers.parseNumber(key.correctChoices().getFirst()))
                : null;
        this.maxDistance = measureDistance(nearestChoice);
    }

    /**
     * Returns the key that replaces the field {@code correct} of stored results, or null if that field holds. The nearest number depends on
     * the disqualifications, and in a show on the other rooms.
     */
    public static @Nullable AnswerKey findOverridingKey(@Nullable QuestionSettings body, @Nullable AnswerKey regrade) {
        return regrade == null && body != null && body.scoring().grading() == Grading.NEAREST
                ? body.findAnswerKey()
                : regrade;
    }

    /** Returns the grader of an outcome with {@code winner}, whose choice is a nearest one, or null if {@code key} is null. */
    public static @Nullable Grader createForOutcome(@Nullable AnswerKey key, @Nullable RankingEntry winner) {
        return key == null ? null : new Grader(key, winner == null ? null : winner.choice());
    }

    public boolean needsNearestChoice() {
        return target != null;
    }

    /** Returns a grader that accepts every number as near as {@code choice}, and none if that is null. */
    public Grader withNearestChoice(@Nullable String choice) {
        return new Grader(key, choice);
    }

    /** Returns null if no element of {@code choices} is a number. */
    public @Nullable String findNearestChoice(Stream<@Nullable String> choices) {
        String nearestChoice = null;
        BigDecimal minDistance = null;
        for (Iterator<@Nullable String> iterator = choices.distinct().iterator(); iterator.hasNext(); ) {
            String choice = iterator.next();
            BigDecimal distance = measureDistance(choice);
            if (distance != null && (minDistance == null || distance.compareTo(minDistance) < 0)) {
                nearestChoice = choice;
                minDistance = distance;
            }
        }
        return nearestChoice;
    }

    public boolean isCorrect(String playerId, @Nullable String choice) {
        return correctPlayers.contains(playerId) || (!incorrectPlayers.contains(playerId) && acceptsChoice(choice));
    }

    /** Ignores the lists of players. */
    public boolean acceptsChoice(@Nullable String choice) {
        if (target == null) {
            return choice != null && correctChoices.contains(normalizeChoice(key, choice));
        }
        BigDecimal distance = maxDistance == null ? null : measureDistance(choice);
        return distance != null && distance.compareTo(maxDistance) <= 0;
    }

    /** Returns whether {@code choice} is a number that is nearer than the nearest choice, if there is one. */
    public boolean isNearer(@Nullable String choice) {
        BigDecimal distance = measureDistance(choice);
        return distance != null && (maxDistance == null || distance.compareTo(maxDistance) < 0);
    }

    /** Returns {@code result} itself if it is erased or has no answer. */
    public PlayerResult gradeResult(PlayerResult result) {
        JudgedAnswer judged = result.judged();
        return judged == null || result.isErased()
                ? result
                : new PlayerResult(
                        result.playerId(),
                        result.eligible(),
                        result.passed(),
                        judged,
                        result.rank(),
                        isCorrect(result.playerId(), judged.answer().choice()));
    }

    public RankingEntry gradeEntry(RankingEntry entry) {
        return entry.withCorrect(isCorrect(entry.playerId(), entry.choice()));
    }

    private @Nullable BigDecimal measureDistance(@Nullable String choice) {
        BigDecimal number = target == null || choice == null ? null : TypedNumbers.parseNumber(choice);
        return number == null ? null : number.subtract(target).abs();
    }

    private static String normalizeChoice(AnswerKey key, String choice) {
        return key.grading() == Grading.TEXT ? TextFolding.foldText(choice) : choice;
    }
}
