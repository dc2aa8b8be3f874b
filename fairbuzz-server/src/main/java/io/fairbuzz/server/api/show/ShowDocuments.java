package io.fairbuzz.server.api.show;

import static java.util.Objects.requireNonNull;

import io.fairbuzz.core.archive.LateWinner;
import io.fairbuzz.core.grading.Grader;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.ListedQuestion;
import io.fairbuzz.core.model.JudgedAnswer;
import io.fairbuzz.core.model.PlayerOutcome;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.RankingEntry;
import io.fairbuzz.core.model.RulingSummary;
import io.fairbuzz.core.model.ShowDefinition;
import io.fairbuzz.core.model.ShowLink;
import io.fairbuzz.protocol.host.AnswerReport;
import io.fairbuzz.protocol.host.Judgement;
import io.fairbuzz.protocol.host.Outcome;
import io.fairbuzz.protocol.host.Publication;
import io.fairbuzz.protocol.show.ChoiceCount;
import io.fairbuzz.protocol.show.ShowAnswerReport;
import io.fairbuzz.protocol.show.ShowCertificate;
import io.fairbuzz.protocol.show.ShowEntry;
import io.fairbuzz.protocol.show.ShowJudgement;
import io.fairbuzz.protocol.show.ShowOutcome;
import io.fairbuzz.protocol.show.ShowQuestionOptions;
import io.fairbuzz.protocol.show.ShowQuestionState;
import io.fairbuzz.protocol.show.ShowRuling;
import io.fairbuzz.server.api.calls.ReadOnlyView;
import io.fairbuzz.server.api.http.Responses;
import io.fairbuzz.server.api.json.AnswerReports;
import io.fairbuzz.server.api.json.QuestionDocuments;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Converts a show's stored questions and results to their public documents. They never name a hidden partition's ID. */
public final class ShowDocuments {
    private final ShowDefinition show;

    /** Empty unless the show is a huge game. */
    private final Map<String, Integer> partitionIndexes = new HashMap<>();

    public ShowDocuments(ShowDefinition show) {
        this.show = show;
        if (show.isPartitioned()) {
            show.roomIds().forEach(roomId -> partitionIndexes.put(roomId, partitionIndexes.size()));
        }
    }

    public static ShowQuestionState describeQuestion(String showId, HostReply.ShowQuestion state) {
        QuestionSettings body = state.listed().body();
        return new ShowQuestionState(
                showId,
                state.listed().question(),
                Responses.getPublicName(state.phase()),
                body == null ? null : QuestionDocuments.describeBody(body),
                body == null ? ShowQuestionOptions.DEFAULT : describeOptions(body));
    }

    private static ShowQuestionOptions describeOptions(QuestionSettings body) {
        ShowLink link = requireNonNull(body.getShowLink());
        boolean eliminates = link.qualifyingQuestion() > 0;
        return new ShowQuestionOptions(
                link.onRelease() ? Publication.ON_RELEASE : Publication.IMMEDIATELY,
                link.openAtEpochMillis() == 0
                        ? null
                        : Instant.ofEpochMilli(link.openAtEpochMillis()).toString(),
                eliminates ? link.qualifyingQuestion() : null,
                eliminates ? body.allowedPlayers() : null);
    }

    public ShowRuling describeRuling(HostReply.ShowQuestion state, List<RankingEntry> entries) {
        var ruling = requireNonNull(state.ruling());
        RulingSummary summary = ruling.summary();
        // A room stores whether a number is the nearest one of that room.
        Grader grader =
                Grader.createForOutcome(Grader.findOverridingKey(state.listed().body(), null), ruling.winner());
        return new ShowRuling(
                show.showId(),
                summary.question(),
                summary.cutoffMicros(),
                summary.winner(),
                summary.rankedCount(),
                summary.digest(),
                summary.winnerVerified(),
                Responses.getPublicName(ruling.evidence().reason()),
                ruling.evidence().missingCount(),
                requireNonNull(state.listed().body()).correctChoices() == null ? null : ruling.correctCount(),
                ruling.choiceCounts().stream()
                        .map(count -> new ChoiceCount(count.choice(), count.count()))
                        .toList(),
                ruling.otherChoiceCount(),
                ruling.winner() == null ? null : describeEntry(ruling.winner()),
                entries.stream()
                        .map(entry -> describeEntry(grader == null ? entry : grader.gradeEntry(entry)))
                        .toList());
    }

    public ShowOutcome describeOutcome(ListedQuestion question, List<LateWinner> lateWinners) {
        Outcome outcome = QuestionDocuments.describeOutcome(question);
        RankingEntry winner = requireNonNull(question.ruling()).outcome().winner();
        return new ShowOutcome(
                show.showId(),
                outcome.question(),
                outcome.digest(),
                outcome.closeReason(),
                Objects.requireNonNullElse(outcome.missingCount(), 0),
                outcome.rankedCount(),
                outcome.voided(),
                outcome.winner(),
                outcome.winnerFlags(),
                outcome.winnerVerified(),
                winner == null ? null : describeEntry(winner),
                outcome.judgements().stream()
                        .map(ShowDocuments::convertJudgement)
                        .toList(),
                lateWinners.stream().map(QuestionDocuments::describeLateWinner).toList(),
                outcome.judgementsMayBeMissing(),
                outcome.maxPossibleGainMs(),
                outcome.marginMs());
    }

    public static ShowCertificate describeCertificate(ListedQuestion question, boolean showClosed) {
        Outcome outcome = QuestionDocuments.describeOutcome(question);
        QuestionSettings body = requireNonNull(question.body());
        return new ShowCertificate(
                outcome.roomId(),
                outcome.question(),
                outcome.digest(),
                QuestionDocuments.describeBody(body),
                describeOptions(body),
                outcome.judgements().stream()
                        .map(ShowDocuments::convertJudgement)
                        .toList(),
                outcome.voided(),
                outcome.winner(),
                outcome.judgementsMayBeMissing(),
                showClosed);
    }

    /** {@code judgement} is that of the show's root. */
    public static ShowJudgement convertJudgement(Judgement judgement) {
        return new ShowJudgement(
                judgement.roomId(),
                judgement.question(),
                judgement.sequence(),
                judgement.kind(),
                judgement.playerId(),
                judgement.reason(),
                judgement.digest(),
                judgement.voided(),
                judgement.winner(),
                judgement.winnerFlags(),
                judgement.winnerVerified(),
                judgement.actor(),
                judgement.time(),
                judgement.answerKey());
    }

    /** Replaces the room's rank and flag by the show's. {@code state} must have been read before {@code found}. */
    public ShowAnswerReport describeAnswer(
            HostReply.ShowQuestion state, ShowResults.FoundAnswer found, boolean readOnly) {
        HostReply.AnswerState answer = found.state();
        String roomId = show.isPartitioned() ? null : found.location().roomId();
        PlayerOutcome inRoom = answer.outcome();
        if (state.ruling() == null || inRoom == null) {
            HostReply.AnswerState pending = readOnly
                    ? ReadOnlyView.toPendingAnswer(answer)
                    : new HostReply.AnswerState(null, answer.eligible(), answer.passed(), answer.judged(), null, null);
            return convertReport(AnswerReports.createReport(pending), roomId, 0);
        }
        int position = found.location().position();
        int rank = position <= state.ruling().summary().rankedCount() ? position : 0;
        JudgedAnswer judged = answer.judged() == null
                ? null
                : answer.judged().withUnexplainedDelay(found.location().flagged());
        HostReply.AnswerState inShow = new HostReply.AnswerState(
                inRoom.withRanks(rank, 0),
                answer.eligible(),
                answer.passed(),
                judged,
                answer.lateAnswer(),
                answer.close());
        return convertReport(
                AnswerReports.createReport(inShow), roomId, roomId == null || rank == 0 ? 0 : inRoom.rank());
    }

    private static ShowAnswerReport convertReport(AnswerReport report, @Nullable String roomId, int roomRank) {
        return new ShowAnswerReport(
                report.status(),
                report.reason(),
                report.rank(),
                report.reactionUs(),
                roomId,
                roomRank == 0 ? null : roomRank,
                report.evidence());
    }

    private ShowEntry describeEntry(RankingEntry entry) {
        return new ShowEntry(
                entry.rank(),
                entry.playerId(),
                show.isPartitioned() ? null : entry.roomId(),
                partitionIndexes.get(entry.roomId()),
                entry.reactionMicros(),
                entry.choice(),
                entry.correct(),
                entry.flags());
    }
}
