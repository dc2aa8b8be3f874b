package io.fairbuzz.core.standings;

import static java.util.Objects.requireNonNull;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.QuestionOutcome;
import io.fairbuzz.core.archive.RulingHeader;
import io.fairbuzz.core.archive.StoredJudgement;
import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import io.fairbuzz.core.grading.Grader;
import io.fairbuzz.core.model.Answer;
import io.fairbuzz.core.model.AnswerKey;
import io.fairbuzz.core.model.PlayerResult;
import io.fairbuzz.core.model.Points;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.RankingEntry;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A ruled question after some of its judgements. With the ranking, which no erasure changes, it determines the question's points.
 *
 * @param rankedCount 0 if the question is voided
 * @param key null if the field {@code correct} of the stored results holds
 */
public record ScoredQuestion(
        int question,
        int judgementCount,
        Points points,
        long answerWindowMicros,
        int rankedCount,
        @Nullable RankingEntry winner,
        List<String> disqualified,
        @Nullable AnswerKey key)
        implements Encodable {
    private static final int SCAN_RESULT_COUNT = 128;

    /** Returns the state after the first {@code judgementCount} judgements, or null unless the question counts in the standings of {@code roomId}. */
    static @Nullable ScoredQuestion load(Archive archive, String roomId, int question, int judgementCount) {
        RulingHeader header = archive.findRuling(roomId, question);
        QuestionSettings body = header == null || header.isSeal() ? null : archive.findQuestionBody(header);
        Points points = body == null ? null : body.scoring().points();
        if (header == null || body == null || points == null) {
            return null;
        }
        List<StoredJudgement> judgements = judgementCount == 0
                ? List.of()
                : archive.listJudgements(roomId, question).subList(0, judgementCount);
        QuestionOutcome outcome = archive.readOutcome(header, judgements);
        return new ScoredQuestion(
                question,
                judgementCount,
                points,
                body.answerWindowMicros(),
                outcome.voided() ? 0 : header.summary().rankedCount(),
                outcome.winner(),
                List.copyOf(StoredJudgement.collectDisqualified(judgements)),
                Grader.findOverridingKey(body, StoredJudgement.findRegradedKey(judgements)));
    }

    /** Returns one award for each ranked answer of one room. {@code getPosition} maps a rank in the room to that in the question, or to 0. */
    public List<Award> listAwards(Archive archive, RulingHeader header, IntUnaryOperator getPosition) {
        Grader grader = Grader.createForOutcome(key, winner);
        Set<String> disqualifiedIds = new HashSet<>(disqualified);
        List<Award> awards = new ArrayList<>();
        for (int offset = 0; rankedCount > 0 && offset < header.summary().rankedCount(); offset += SCAN_RESULT_COUNT) {
            for (PlayerResult result : archive.readResults(header, offset, SCAN_RESULT_COUNT)) {
                int position = getPosition.applyAsInt(result.rank());
                if (position > 0 && position <= rankedCount) {
                    Answer answer = requireNonNull(result.judged()).answer();
                    boolean correct = grader == null
                            ? !Boolean.FALSE.equals(result.correct())
                            : grader.isCorrect(result.playerId(), answer.choice());
                    awards.add(
                            correct && !disqualifiedIds.contains(result.playerId())
                                    ? createAward(result.playerId(), answer.reactionMicros())
                                    : new Award(result.playerId(), false, 0));
                }
            }
        }
        return awards;
    }

    /** Returns the award of a correct answer. */
    Award createAward(String playerId, long reactionMicros) {
        return new Award(playerId, true, points.scoreAnswer(reactionMicros, answerWindowMicros));
    }

    public static ScoredQuestion read(BinaryReader reader) {
        return new ScoredQuestion(
                reader.readInt(),
                reader.readInt(),
                Points.read(reader),
                reader.readLong(),
                reader.readInt(),
                reader.readOptional(RankingEntry::read),
                reader.readList(BinaryReader::readString),
                reader.readOptional(AnswerKey::read));
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeNumber(question)
                .writeNumber(judgementCount)
                .writeValue(points)
                .writeNumber(answerWindowMicros)
                .writeNumber(rankedCount)
                .writeOptional(winner)
                .writeStrings(disqualified)
                .writeOptional(key);
    }
}
