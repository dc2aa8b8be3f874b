package io.fairbuzz.simulation;

import io.fairbuzz.protocol.host.RankingEntry;
import io.fairbuzz.protocol.host.Ruling;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Checks that one room of a bulk opening counts the time by which it opened after the others, and no more.
 *
 * @param linked the same question in every room
 * @param commitTimes returns when the opening of a question was committed
 * @param surveyTimes returns when its last survey started
 */
record HeadStartChecker(
        QuestionRecorder question,
        List<QuestionRecorder> linked,
        ToLongFunction<QuestionRecorder> commitTimes,
        ToLongFunction<QuestionRecorder> surveyTimes) {
    private static final long MAX_VERIFIED_DEFICIT_MICROS = 50_000;

    /** Covers the margins for drift, and a gateway's own delay. */
    private static final long MAX_MARGIN_MICROS = 60_000;

    void checkBothDirections() {
        if (question.record.ruling.winnerVerified()) {
            checkVerifiedWinner(question.record.ruling);
        }
        if (question.room.faults.isEmpty()) {
            question.answers.values().stream()
                    .filter(answer -> answer.record.hasReceipt())
                    .forEach(this::checkAnswerLosesNothing);
        }
    }

    private void checkVerifiedWinner(Ruling ruling) {
        long inputAt = question.answers.get(ruling.winner()).record.inputAt;
        long firstPromptAt = linked.stream()
                .flatMap(other -> other.answers.values().stream())
                .mapToLong(answer -> answer.record.promptReadAt)
                .filter(readAt -> readAt != 0)
                .reduce(inputAt, Math::min);
        long rivalMicros = ruling.ranking().stream()
                .filter(entry -> !entry.playerId().equals(ruling.winner())
                        && question.getRules().isQualifying(entry.choice())
                        && !question.record.earlyDisqualifications.containsKey(entry.playerId()))
                .mapToLong(RankingEntry::reactionUs)
                .reduce(question.settings.answerWindowMicros(), Math::min);
        Check.VERIFIED_WIN_COUNTS_EVERY_PROMPT.require(
                inputAt - firstPromptAt <= rivalMicros + MAX_VERIFIED_DEFICIT_MICROS,
                () -> question + " has inputAt=" + inputAt + " firstPromptAt=" + firstPromptAt + " rivalMicros="
                        + rivalMicros);
    }

    private void checkAnswerLosesNothing(AnswerRecorder answer) {
        long firstOpenedAt = linked.stream().mapToLong(commitTimes).min().orElseThrow();
        long revealAt = firstOpenedAt + question.settings.answerWindowMicros();
        long delayMicros = commitTimes.applyAsLong(question) - firstOpenedAt;
        // No shard can tell when, during the requests of an opening, its first prompt was sent.
        long toleranceMicros = MAX_MARGIN_MICROS
                + linked.stream()
                        .mapToLong(other -> commitTimes.applyAsLong(other) - surveyTimes.applyAsLong(other))
                        .sum();
        question.simulator.incrementCounter("bulk.undisturbed_answer");
        Check.NO_ROOM_LOSES_BY_ANOTHER.require(
                answer.mayFollowReveal
                        ? answer.record.replyReadAt >= revealAt - toleranceMicros
                        : answer.evidence.promptDelayMillis() * 1000 <= delayMicros + toleranceMicros
                                || answer.evidence.reconnected(),
                () -> answer + " has mayFollowReveal=" + answer.mayFollowReveal + " revealAt=" + revealAt
                        + " delayMicros=" + delayMicros + " " + answer.evidence);
    }
}
