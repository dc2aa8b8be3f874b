package io.fairbuzz.core.primary.room;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.RulingHeader;
import io.fairbuzz.core.log.LateWinners;
import io.fairbuzz.core.log.LogRecord;
import io.fairbuzz.core.log.Room;
import io.fairbuzz.core.log.ShardState;
import io.fairbuzz.core.model.Answer;
import io.fairbuzz.core.model.AnswerEvidence;
import io.fairbuzz.core.model.JudgedAnswer;
import io.fairbuzz.core.model.PlayerResult;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.RefusalReason;
import io.fairbuzz.core.primary.commit.CommitPipeline;
import io.fairbuzz.core.primary.commit.ReplicaEnvironment;
import io.fairbuzz.core.primary.roster.Attachment;
import io.fairbuzz.core.round.Round;
import io.fairbuzz.core.stream.GatewayMessage;
import io.fairbuzz.core.timing.AnswerContext;
import io.fairbuzz.core.timing.QuestionAge;
import io.fairbuzz.core.timing.RemoteReading;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Replies to the answers that follow a room's rulings, from the frozen records. */
final class ClosedQuestions {
    private final String roomId;

    private final ShardState state;
    private final CommitPipeline pipeline;
    private final ReplicaEnvironment environment;

    /** The last question that this instance has seen ruled, or 0. */
    private int lastQuestion;

    /** Its {@link Round#findEarliestReveal}. */
    private long lastRevealAt;

    ClosedQuestions(Room committed, ShardState state, CommitPipeline pipeline, ReplicaEnvironment environment) {
        this.roomId = committed.getId();

        this.state = state;
        this.pipeline = pipeline;
        this.environment = environment;
    }

    void recordRuling(Round round) {
        lastQuestion = round.getCommitted().getNumber();
        lastRevealAt = round.findEarliestReveal();
    }

    /** Replies, and logs a first late answer as evidence. Requires that the records proposed before the answer arrived are committed. */
    void receiveAnswer(String playerId, Attachment attachment, GatewayMessage.SubmitAnswer message, long now) {
        Archive archive = state.getArchive();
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
        AnswerContext context = new AnswerContext(
                0, 0, RemoteReading.NONE, header.evidence().disturbanceMask(), 0, Long.MAX_VALUE, false, 0);
        AnswerEvidence evidence = message.timing()
                .toEvidence(message.answer().reactionMicros(), QuestionAge.createUnknown(0), context, false, false);
        JudgedAnswer judged = new JudgedAnswer(
                message.answer(),
                refusal,
                evidence,
                mayFollowReveal(header, now),
                message.timing().collectDisturbances(context, environment.getProtocolVersion()));
        pipeline.proposeRecord(new LogRecord.BindAnswer(roomId, message.question(), playerId, judged), effective -> {
            attachment.sendReply(message.submissionId(), refusal);
            if (effective) {
                environment.observeVerdict(refusal);
                if (state.findWithheldRuling(roomId) != message.question()
                        && LateWinners.load(archive, header).wouldHaveWon(playerId, judged)) {
                    environment.observeLateWinner();
                }
            }
        });
    }

    private boolean mayFollowReveal(RulingHeader header, long now) {
        if (header.summary().question() == lastQuestion) {
            return now >= lastRevealAt;
        }
        QuestionSettings settings = state.getArchive().findQuestionBody(header);
        return settings != null
                && settings.withholding() != null
                && settings.withholding().isBulkOpening();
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
}
