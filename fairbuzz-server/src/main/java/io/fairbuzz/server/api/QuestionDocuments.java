package io.fairbuzz.server.api;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.util.RawValue;
import io.fairbuzz.core.archive.LateWinner;
import io.fairbuzz.core.archive.QuestionOutcome;
import io.fairbuzz.core.archive.StoredJudgement;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.JudgedRuling;
import io.fairbuzz.core.host.ListedAnswer;
import io.fairbuzz.core.host.ListedQuestion;
import io.fairbuzz.core.host.QuestionProgress;
import io.fairbuzz.core.model.CloseEvidence;
import io.fairbuzz.core.model.Durations;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.RulingSummary;
import io.fairbuzz.protocol.host.AnswerReport;
import io.fairbuzz.protocol.host.HostJson;
import io.fairbuzz.protocol.host.Judgement;
import io.fairbuzz.protocol.host.LateAnswer;
import io.fairbuzz.protocol.host.Outcome;
import io.fairbuzz.protocol.host.PlayerAnswer;
import io.fairbuzz.protocol.host.QuestionBody;
import io.fairbuzz.protocol.host.QuestionState;
import io.fairbuzz.protocol.host.RankingEntry;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Converts stored questions, judgements and outcomes to their public documents. */
final class QuestionDocuments {
    private QuestionDocuments() {}

    static QuestionState describeQuestion(String roomId, ListedQuestion question) {
        QuestionBody body = question.body() == null ? null : describeBody(question.body());
        QuestionProgress progress = question.progress();
        if (progress == null) {
            return new QuestionState(
                    roomId,
                    question.question(),
                    question.ruling() == null,
                    body,
                    null,
                    null,
                    null,
                    question.ruling() == null ? null : describeOutcome(question));
        }
        Long ageMillis = progress.ageMicros() == Durations.UNKNOWN ? null : Durations.toMillis(progress.ageMicros());
        return new QuestionState(
                roomId,
                question.question(),
                true,
                body,
                progress.answerCount(),
                progress.undecidedCount(),
                ageMillis,
                null);
    }

    /** The prompt is serialized as its exact source text. */
    static QuestionBody describeBody(QuestionSettings settings) {
        QuestionSettings.CloseAfter closeAfter = settings.closeAfter();
        return new QuestionBody(
                HostJson.MAPPER.getNodeFactory().rawValueNode(new RawValue(settings.promptJson())),
                (int) Durations.toMillis(settings.answerWindowMicros()),
                (int) Durations.toMillis(settings.minReactionMicros()),
                settings.correctChoices(),
                closeAfter == null
                        ? null
                        : new QuestionBody.CloseAfter(
                                closeAfter.answerCount(), (int) Durations.toMillis(closeAfter.trailingMicros())),
                settings.excludedPlayers().isEmpty() ? null : settings.excludedPlayers(),
                settings.allowedPlayers());
    }

    static Outcome describeOutcome(ListedQuestion question) {
        JudgedRuling ruling = requireNonNull(question.ruling());
        RulingSummary summary = ruling.header().summary();
        QuestionOutcome outcome = ruling.outcome();
        CloseEvidence close = ruling.header().evidence();
        var winner = outcome.winner();
        return new Outcome(
                summary.roomId(),
                summary.question(),
                summary.digest(),
                Responses.getPublicName(close.reason()),
                close.hasMissingCount() ? close.missingCount() : null,
                summary.rankedCount(),
                outcome.voided(),
                outcome.getWinnerId(),
                outcome.getWinnerFlags(),
                outcome.winnerVerified(),
                winner == null
                        ? null
                        : new RankingEntry(
                                winner.rank(),
                                winner.playerId(),
                                winner.reactionMicros(),
                                winner.choice(),
                                winner.correct(),
                                winner.flags()),
                ruling.judgements().stream()
                        .map(judgement ->
                                describeJudgement(summary.roomId(), summary.question(), summary.digest(), judgement))
                        .toList(),
                ruling.lateWinners().stream()
                        .map(QuestionDocuments::describeLateWinner)
                        .toList(),
                question.judgementsMayBeMissing());
    }

    static LateAnswer describeLateWinner(LateWinner winner) {
        return new LateAnswer(winner.playerId(), winner.reactionMicros());
    }

    /** {@code digest} is null while the question is open. */
    static Judgement describeJudgement(
            String roomId, int question, @Nullable String digest, StoredJudgement judgement) {
        QuestionOutcome outcome =
                Objects.requireNonNullElse(judgement.outcome(), new QuestionOutcome(false, null, false));
        return new Judgement(
                roomId,
                question,
                judgement.sequence(),
                judgement.playerId() == null ? "void" : "disqualification",
                judgement.playerId(),
                judgement.reason(),
                digest,
                outcome.voided(),
                outcome.getWinnerId(),
                outcome.getWinnerFlags(),
                outcome.winnerVerified());
    }

    static PlayerAnswer describeAnswer(ListedAnswer answer, CloseEvidence close) {
        AnswerReport report = AnswerReports.createReport(HostReply.AnswerState.of(answer, close));
        return new PlayerAnswer(
                answer.result().playerId(),
                report.status(),
                report.reason(),
                report.rank(),
                report.reactionUs(),
                answer.result().correct(),
                report.evidence());
    }
}
