package io.fairbuzz.server.api.json;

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
import io.fairbuzz.core.model.Regrade;
import io.fairbuzz.core.model.RulingSummary;
import io.fairbuzz.core.model.ShowLink;
import io.fairbuzz.core.model.WinMargin;
import io.fairbuzz.protocol.host.AnswerKey;
import io.fairbuzz.protocol.host.AnswerReport;
import io.fairbuzz.protocol.host.Grading;
import io.fairbuzz.protocol.host.HostJson;
import io.fairbuzz.protocol.host.Judgement;
import io.fairbuzz.protocol.host.LateAnswer;
import io.fairbuzz.protocol.host.Outcome;
import io.fairbuzz.protocol.host.PlayerAnswer;
import io.fairbuzz.protocol.host.Points;
import io.fairbuzz.protocol.host.QuestionBody;
import io.fairbuzz.protocol.host.QuestionState;
import io.fairbuzz.protocol.host.RankingEntry;
import io.fairbuzz.server.api.http.Responses;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Converts stored questions, judgements and outcomes to their public documents. */
public final class QuestionDocuments {
    private QuestionDocuments() {}

    public static QuestionState describeQuestion(String roomId, ListedQuestion question) {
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
    public static QuestionBody describeBody(QuestionSettings settings) {
        QuestionSettings.CloseAfter closeAfter = settings.closeAfter();
        ShowLink link = settings.getShowLink();
        Grading grading = Grading.valueOf(settings.scoring().grading().name());
        var points = settings.scoring().points();
        return new QuestionBody(
                HostJson.MAPPER.getNodeFactory().rawValueNode(new RawValue(settings.promptJson())),
                (int) Durations.toMillis(settings.answerWindowMicros()),
                (int) Durations.toMillis(settings.minReactionMicros()),
                grading == Grading.HOST ? null : settings.correctChoices(),
                closeAfter == null
                        ? null
                        : new QuestionBody.CloseAfter(
                                closeAfter.answerCount(), (int) Durations.toMillis(closeAfter.trailingMicros())),
                settings.excludedPlayers().isEmpty() ? null : settings.excludedPlayers(),
                // With a qualifying question, the list holds only the exceptions.
                link != null && link.qualifyingQuestion() > 0 ? null : settings.allowedPlayers(),
                grading == Grading.EXACT ? null : grading,
                points == null ? null : new Points(points.win(), points.correct(), points.speed()),
                settings.scoring().revealed());
    }

    public static Outcome describeOutcome(ListedQuestion question) {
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
                question.judgementsMayBeMissing(),
                findGainMillis(outcome),
                findMarginMillis(outcome));
    }

    /** Rounds up, and {@link #findMarginMillis} down, so that neither favors the winner. */
    public static @Nullable Long findGainMillis(QuestionOutcome outcome) {
        WinMargin margin = outcome.margin();
        return margin == null || margin.maxGainMicros() == Durations.UNKNOWN
                ? null
                : Math.ceilDiv(margin.maxGainMicros(), 1000);
    }

    public static @Nullable Long findMarginMillis(QuestionOutcome outcome) {
        WinMargin margin = outcome.margin();
        return margin == null ? null : Math.floorDiv(margin.marginMicros(), 1000);
    }

    public static LateAnswer describeLateWinner(LateWinner winner) {
        return new LateAnswer(winner.playerId(), winner.reactionMicros());
    }

    /** {@code digest} is null while the question is open. */
    public static Judgement describeJudgement(
            String roomId, int question, @Nullable String digest, StoredJudgement judgement) {
        QuestionOutcome outcome =
                Objects.requireNonNullElse(judgement.outcome(), new QuestionOutcome(false, null, false));
        return new Judgement(
                roomId,
                question,
                judgement.sequence(),
                judgement.regrade() != null ? "regrade" : judgement.isVoid() ? "void" : "disqualification",
                judgement.playerId(),
                judgement.reason(),
                digest,
                outcome.voided(),
                outcome.getWinnerId(),
                outcome.getWinnerFlags(),
                outcome.winnerVerified(),
                judgement.attribution().actor(),
                Responses.formatTime(judgement.attribution().epochMillis()),
                judgement.regrade() == null ? null : describeKey(judgement.regrade()));
    }

    private static AnswerKey describeKey(Regrade regrade) {
        var key = regrade.key();
        return new AnswerKey(
                Grading.valueOf(key.grading().name()),
                key.correctChoices(),
                key.correctPlayers(),
                key.incorrectPlayers());
    }

    public static PlayerAnswer describeAnswer(ListedAnswer answer, CloseEvidence close) {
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
