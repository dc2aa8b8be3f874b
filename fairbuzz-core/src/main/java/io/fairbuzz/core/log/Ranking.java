package io.fairbuzz.core.log;

import io.fairbuzz.core.archive.QuestionResults;
import io.fairbuzz.core.model.ChoiceCount;
import io.fairbuzz.core.model.JudgedAnswer;
import io.fairbuzz.core.model.PlayerOutcome;
import io.fairbuzz.core.model.PlayerResult;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.Reveal;
import io.fairbuzz.core.model.RulingSummary;
import io.fairbuzz.core.model.SharedRuling;
import io.fairbuzz.core.model.WinMargin;
import java.util.AbstractList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The outcome of a question that takes no more answers: a function of its bound answers alone. */
public final class Ranking implements QuestionResults {
    /** The version of the digest's input and of the flag rule for new rulings. */
    public static final int FORMAT = 2;

    /** Like {@link #FORMAT}, but nobody is ranked, because a faster answer may be missing. Needs protocol version 4. */
    public static final int INCOMPLETE_FORMAT = 3;

    private final Question question;
    private final AnswerBuffer answers;
    private final List<Participant> unanswered;

    /** Answer indexes: the accepted answers in rank order, then the refused ones. */
    private final int[] order;

    /** By answer index; 0 outside the ranking. */
    private final int[] ranks;

    /** The answer indexes with the flag {@code unexplained_delay}. */
    private final BitSet flagged;

    private final SharedRuling shared;
    private final @Nullable WinMargin margin;

    Ranking(
            Question question,
            AnswerBuffer answers,
            int[] order,
            BitSet flagged,
            RulingSummary summary,
            @Nullable WinMargin margin) {
        // Other threads read a ranking, so its question must have no work left.
        question.indexSeats(Integer.MAX_VALUE);
        this.flagged = flagged;
        this.margin = margin;
        this.question = question;
        this.answers = answers;
        this.unanswered = question.listUnanswered();
        this.order = order;
        this.ranks = new int[order.length];
        for (int position = 0; position < summary.rankedCount(); position++) {
            ranks[order[position]] = position + 1;
        }
        PlayerResult winner = summary.winner() == null ? null : findResult(summary.winner());
        this.shared = new SharedRuling(
                summary,
                IntStream.range(0, Math.min(summary.rankedCount(), RulingSummary.TOP_COUNT))
                        .mapToObj(position -> getResult(position).toRankingEntry())
                        .toList(),
                winner == null ? null : winner.toRankingEntry(),
                null,
                question.getSettings().getShowLink() == null
                        ? Reveal.create(question.getSettings(), summary, () -> countChoices(summary.rankedCount()))
                        : null,
                question.getSettings().isGradedByHost());
    }

    private Stream<ChoiceCount> countChoices(int rankedCount) {
        Map<String, Integer> counts = new HashMap<>();
        for (int position = 0; position < rankedCount; position++) {
            String choice = answers.getChoice(order[position]);
            if (choice != null) {
                counts.merge(choice, 1, Integer::sum);
            }
        }
        return counts.entrySet().stream().map(entry -> new ChoiceCount(entry.getKey(), entry.getValue()));
    }

    /** Returns null without a winner. */
    @Nullable
    WinMargin getMargin() {
        return margin;
    }

    AnswerBuffer getAnswers() {
        return answers;
    }

    /** The result is shared and must not be modified. */
    int[] getOrder() {
        return order;
    }

    public QuestionSettings getSettings() {
        return question.getSettings();
    }

    public SharedRuling getShared() {
        return shared;
    }

    /** Each access creates its element. */
    @Override
    public List<PlayerResult> getResults() {
        return new AbstractList<>() {
            @Override
            public PlayerResult get(int position) {
                return getResult(position);
            }

            @Override
            public int size() {
                return order.length + unanswered.size();
            }
        };
    }

    /** Returns null unless the player is a participant. {@code answerIndex}, the number of answers that were
     * bound before this player's, saves a lookup; -1 means unknown. */
    public @Nullable PlayerOutcome findOutcome(String playerId, int answerIndex) {
        int index = answerIndex >= 0 ? answerIndex : question.findAnswerIndex(playerId);
        if (index >= 0 && ranks[index] > 0) {

            return new PlayerOutcome(
                    ranks[index],
                    answers.getReactionMicros(index),
                    null,
                    answers.getChoice(index),
                    getCorrect(index),
                    true,
                    false);
        }
        PlayerResult result = findResult(playerId);
        return result == null ? null : result.toOutcome();
    }

    @Override
    public @Nullable PlayerResult findResult(String playerId) {
        int index = question.findAnswerIndex(playerId);
        Participant participant = question.findParticipant(playerId);
        return participant == null ? null : createResult(participant, index);
    }

    @Override
    public int findPosition(String playerId) {
        int index = question.findAnswerIndex(playerId);
        for (int position = 0; index >= 0 && position < order.length; position++) {
            if (order[position] == index) {
                return position;
            }
        }
        for (int offset = 0; offset < unanswered.size(); offset++) {
            if (unanswered.get(offset).playerId().equals(playerId)) {
                return order.length + offset;
            }
        }
        return -1;
    }

    private PlayerResult getResult(int position) {
        return position < order.length
                ? createResult(answers.getParticipant(order[position]), order[position])
                : createResult(unanswered.get(position - order.length), -1);
    }

    /** {@code index} is that of the answer, or -1 if there is none. */
    private PlayerResult createResult(Participant participant, int index) {
        JudgedAnswer judged = participant.judged();
        return new PlayerResult(
                participant.playerId(),
                participant.eligible(),
                participant.passed(),
                judged == null ? null : judged.withUnexplainedDelay(flagged.get(index)),
                judged == null ? 0 : ranks[index],
                judged == null ? null : getCorrect(index));
    }

    private @Nullable Boolean getCorrect(int index) {
        return question.getSettings().correctChoices() == null ? null : !answers.isIncorrect(index);
    }
}
