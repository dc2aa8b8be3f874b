package io.fairbuzz.core.log;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.QuestionOutcome;
import io.fairbuzz.core.archive.RulingHeader;
import io.fairbuzz.core.archive.StoredJudgement;
import io.fairbuzz.core.grading.Grader;
import io.fairbuzz.core.model.AnswerKey;
import io.fairbuzz.core.model.CorrectPlayers;
import io.fairbuzz.core.model.OutcomeNotice;
import io.fairbuzz.core.model.PlayerResult;
import io.fairbuzz.core.model.RankingEntry;
import io.fairbuzz.core.model.Reveal;
import io.fairbuzz.core.model.SharedRuling;
import io.fairbuzz.core.model.ShowVerdict;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds how a room's answers to a ruled question are graded after its judgements. Any thread may use it. */
public final class CurrentGrading {
    private static final int SCAN_RESULT_COUNT = 128;

    private CurrentGrading() {}

    /** Returns null if the field {@code correct} of the stored results holds. In a show's question, the show's verdict decides. */
    public static @Nullable Grader findGrader(Archive archive, RulingHeader header) {
        String roomId = header.summary().roomId();
        int question = header.summary().question();
        ShowVerdict verdict = header.isSeal() ? archive.getShows().findVerdict(roomId, question) : null;
        if (verdict != null) {
            return verdict.voided()
                    ? null
                    : Grader.createForOutcome(
                            Grader.findOverridingKey(archive.findQuestionBody(header), verdict.regradedKey()),
                            verdict.winner());
        }
        List<StoredJudgement> judgements = archive.listJudgements(roomId, question);
        if (judgements.isEmpty()) {
            return null;
        }
        QuestionOutcome outcome = archive.readOutcome(header, judgements);
        return outcome.voided()
                ? null
                : Grader.createForOutcome(findOverridingKey(archive, header, judgements), outcome.winner());
    }

    /** Returns {@code notice} with the correct players, if a judgement can have changed them. That reads all accepted answers. */
    public static OutcomeNotice addCorrectPlayers(
            Archive archive, RulingHeader header, SharedRuling ruling, OutcomeNotice notice) {
        Grader grader = findGrader(archive, header);
        if (grader == null) {
            return notice;
        }
        List<String> shown = Stream.concat(ruling.top().stream(), Stream.of(ruling.winner(), notice.winner()))
                .filter(entry -> entry != null && grader.isCorrect(entry.playerId(), entry.choice()))
                .map(RankingEntry::playerId)
                .distinct()
                .toList();
        List<String> others = new ArrayList<>();
        ShowResults show = header.isSeal() ? ShowResults.load(archive, header) : null;
        for (int offset = 0; offset < header.resultCount(); offset += SCAN_RESULT_COUNT) {
            for (PlayerResult result : archive.readResults(header, offset, SCAN_RESULT_COUNT)) {
                if (Boolean.TRUE.equals(grader.gradeResult(result).correct())
                        && !shown.contains(result.playerId())
                        && (show == null || !show.isDuplicate(result.rank()))) {
                    others.add(result.playerId());
                }
            }
        }
        Collections.sort(others);
        return notice.withCorrectPlayers(new CorrectPlayers(
                shown, others, ruling.reveal() == null ? null : findRegradedChoices(archive, header)));
    }

    private static @Nullable List<String> findRegradedChoices(Archive archive, RulingHeader header) {
        String roomId = header.summary().roomId();
        int question = header.summary().question();
        ShowVerdict verdict = archive.getShows().findVerdict(roomId, question);
        AnswerKey key = verdict != null
                ? verdict.regradedKey()
                : StoredJudgement.findRegradedKey(archive.listJudgements(roomId, question));
        return key == null ? null : Reveal.limitChoices(key.correctChoices());
    }

    public static @Nullable AnswerKey findOverridingKey(
            Archive archive, RulingHeader header, List<StoredJudgement> judgements) {
        return Grader.findOverridingKey(archive.findQuestionBody(header), StoredJudgement.findRegradedKey(judgements));
    }
}
