package io.fairbuzz.loadtest.check;

import io.fairbuzz.loadtest.history.PlayerRecord;
import io.fairbuzz.loadtest.history.ShowQuestionRecord;
import io.fairbuzz.loadtest.workload.QuestionRules;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Derives whom a show's eliminations admit. A player who is seated in two rooms survives only in that whose answer counted. */
final class ShowAdmissions {
    private final List<PlayerRecord> seats;
    private final Map<Integer, Set<PlayerRecord>> survivorsByQuestion = new HashMap<>();

    ShowAdmissions(List<PlayerRecord> seats) {
        this.seats = seats;
    }

    Set<PlayerRecord> listExcludedSeats(ShowQuestionRecord question, QuestionRules sentRules) {
        Set<PlayerRecord> survivors = survivorsByQuestion.get(question.survivorsOf);
        Set<String> extraPlayers = Set.copyOf(question.extraPlayers);
        return seats.stream()
                .filter(seat -> sentRules.excludedPlayers().contains(seat.playerId)
                        || (survivors != null && !extraPlayers.contains(seat.playerId) && !survivors.contains(seat)))
                .collect(Collectors.toSet());
    }

    /** Call for a question that counts. */
    void addResult(ShowQuestionRecord question, QuestionRules rules, ShowAnswers answers) {
        addSurvivors(
                question,
                answers.getSortedAnswers().stream()
                        .filter(answer -> rules.isQualifying(answer.record().choice))
                        .map(ShowAnswers.Answer::player));
    }

    /** Call for a question that is voided or ranks nobody. Whoever its rule admits survives, also without a seat at its opening. */
    void addVoidResult(ShowQuestionRecord question, Set<PlayerRecord> excludedSeats) {
        addSurvivors(question, seats.stream().filter(seat -> !excludedSeats.contains(seat)));
    }

    private void addSurvivors(ShowQuestionRecord question, Stream<PlayerRecord> candidates) {
        survivorsByQuestion.put(
                question.common.round,
                candidates
                        .filter(seat -> !question.disqualifiedPlayers.contains(seat.playerId))
                        .collect(Collectors.toSet()));
    }
}
