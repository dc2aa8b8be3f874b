package io.fairbuzz.core.log;

import static java.util.Objects.requireNonNull;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.RulingHeader;
import io.fairbuzz.core.grading.Grader;
import io.fairbuzz.core.model.PlayerResult;
import java.security.MessageDigest;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The ranked answers of a show's question in one room, by position in its ranking. It reads flat arrays, and creates no results. */
public final class RankedAnswers {
    private static final int READ_RESULT_COUNT = 128;

    private final AnswerBuffer answers;

    /** The index in {@link #answers} by position. */
    private final int[] order;

    private RankedAnswers(AnswerBuffer answers, int[] order) {
        this.answers = answers;
        this.order = order;
    }

    /** Shares the arrays of the ranking while the archive still holds it in memory, and otherwise rebuilds them from the store. */
    public static RankedAnswers load(Archive archive, RulingHeader header) {
        if (archive.findUnfinishedResults(header) instanceof Ranking ranking) {
            return new RankedAnswers(ranking.getAnswers(), ranking.getOrder());
        }
        int count = header.summary().rankedCount();
        AnswerBuffer answers = new AnswerBuffer(READ_RESULT_COUNT, header.show());
        for (int offset = 0; offset < count; offset += READ_RESULT_COUNT) {
            for (PlayerResult result :
                    archive.readResults(header, offset, Math.min(READ_RESULT_COUNT, count - offset))) {
                answers.addParticipant(
                        0,
                        new Participant(result.playerId(), true, 0, true, false, false, result.judged()),
                        requireNonNull(result.judged()),
                        result.correct());
            }
        }
        return new RankedAnswers(answers, IntStream.range(0, count).toArray());
    }

    public RankedAnswers regradeAnswers(Grader grader) {
        return new RankedAnswers(answers.regradeAnswers(grader::acceptsChoice), order);
    }

    public int getReactionMicros(int position) {
        return answers.getReactionMicros(order[position]);
    }

    public long getTieKey(int position) {
        return answers.getTieKey(order[position]);
    }

    public int getUnexplainedMicros(int position) {
        return answers.getUnexplainedMicros(order[position]);
    }

    public boolean isIncorrect(int position) {
        return answers.isIncorrect(order[position]);
    }

    public @Nullable String getChoice(int position) {
        return answers.getChoice(order[position]);
    }

    /** Adds the answer's entry, without its rank. */
    public void updateDigest(MessageDigest digest, int position, boolean unexplainedDelay) {
        answers.updateDigest(digest, order[position], unexplainedDelay);
    }
}
