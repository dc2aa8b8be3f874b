package io.fairbuzz.core.primary;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.RulingHeader;
import io.fairbuzz.core.link.GatewayMessage;
import io.fairbuzz.core.log.LogRecord;
import io.fairbuzz.core.model.Answer;
import io.fairbuzz.core.model.AnswerEvidence;
import io.fairbuzz.core.model.Durations;
import io.fairbuzz.core.model.JudgedAnswer;
import io.fairbuzz.core.model.PlayerResult;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.RefusalReason;
import io.fairbuzz.core.model.RoomSettings;
import io.fairbuzz.core.timing.ReactionBounds;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Replies to a room's answers for closed questions, from the frozen record, and logs a first late answer as evidence. */
final class LateAnswers {
    /** What an answer to a question had to beat. */
    record WinCondition(int question, QuestionSettings settings, long winnerReactionMicros) {}

    private final PrimaryContext context;
    private final String roomId;
    private final RoomSettings roomSettings;

    /** Of the last question that this primary closed. */
    private @Nullable WinCondition winCondition;

    LateAnswers(PrimaryContext context, String roomId, RoomSettings roomSettings) {
        this.context = context;
        this.roomId = roomId;
        this.roomSettings = roomSettings;
    }

    void setWinCondition(WinCondition condition) {
        winCondition = condition;
    }

    /** Requires that the records proposed before the answer arrived are committed. */
    void receiveAnswer(Attachment attachment, GatewayMessage.SubmitAnswer message) {
        Archive archive = context.state.getArchive();
        String playerId = attachment.player.id;
        RulingHeader header = archive.findRuling(roomId, message.question());
        if (header == null) {
            // The stamp proves that the question exists, so this primary is deposed. The gateway replays to the next.
            return;
        }
        RefusalReason refusal = judgeAnswer(archive.findResult(header, playerId), message.answer());
        if (refusal != RefusalReason.LATE || archive.findLateAnswer(roomId, message.question(), playerId) != null) {
            attachment.sendReply(message.submissionId(), refusal);
            return;
        }
        AnswerEvidence evidence = message.timing()
                .toEvidence(
                        Durations.UNKNOWN, Durations.UNKNOWN, header.evidence().failover(), false);
        JudgedAnswer judged = new JudgedAnswer(message.answer(), refusal, evidence);
        context.pipeline.proposeRecord(
                new LogRecord.BindAnswer(roomId, message.question(), playerId, judged), effective -> {
                    attachment.sendReply(message.submissionId(), refusal);
                    if (effective) {
                        context.environment.observeVerdict(refusal);
                        if (wouldHaveWon(message.question(), judged)) {
                            context.environment.observeLateWinner();
                        }
                    }
                });
    }

    private static @Nullable RefusalReason judgeAnswer(@Nullable PlayerResult result, Answer answer) {
        if (result == null) {
            return RefusalReason.NOT_ELIGIBLE;
        }
        if (result.judged() != null) {
            return result.judged().judgeRetry(answer);
        }
        return Objects.requireNonNullElse(
                RefusalReason.findParticipationRefusal(result.eligible(), result.passed()), RefusalReason.LATE);
    }

    private boolean wouldHaveWon(int question, JudgedAnswer late) {
        if (winCondition == null || winCondition.question() != question) {
            return false;
        }
        Answer answer = late.answer();
        List<String> correctChoices = winCondition.settings().correctChoices();
        return answer.reactionMicros() < winCondition.winnerReactionMicros()
                && (correctChoices == null || (answer.choice() != null && correctChoices.contains(answer.choice())))
                && ReactionBounds.findViolation(
                                answer.reactionMicros(), late.evidence(), winCondition.settings(), roomSettings)
                        == null;
    }
}
