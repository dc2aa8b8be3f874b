package io.fairbuzz.simulation;

import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.model.Answer;
import io.fairbuzz.core.model.JudgedAnswer;
import io.fairbuzz.core.model.PlayerStatus;
import io.fairbuzz.core.model.RankingEntry;
import io.fairbuzz.core.model.RefusalReason;
import io.fairbuzz.protocol.player.ClientMessage;
import io.fairbuzz.protocol.player.ServerMessage;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.Set;

/** What one player sent for one question, and what the player and the host were told about it. */
final class AnswerHistory {
    /** Well-formed, with a wrong MAC. */
    static final String FORGED_STAMP = "A".repeat(28);

    /** A receipt for {@code reactionMicros} if {@code refusal} is null. A refusal names no reaction time. */
    record Verdict(long reactionMicros, RefusalReason refusal) {
        Verdict {
            reactionMicros = refusal == null ? reactionMicros : 0;
        }
    }

    final QuestionHistory question;
    final PlayerHistory player;
    final Intent intent;

    /** The distinct answers that were sent with a valid stamp, in order. */
    final Set<Answer> sentAnswers = new LinkedHashSet<>();

    boolean passSent;
    boolean passedFirst;
    boolean forgedStampSent;

    /** Whether the player's current session has submitted an answer that has no reply yet. */
    boolean awaitingReply;

    /** The connection that delivered the first prompt, or null. */
    ClientSocket promptSocket;

    // The true times of the first prompt's write, the first answer's arrival and the first verdict's receipt.
    long promptWrittenAt = Simulator.NEVER;
    long arrivedAt = Simulator.NEVER;
    long judgedAt = Simulator.NEVER;

    /** Whether the ruling was committed when a client first saw the verdict, which then need not be part of it. */
    boolean judgedAfterRuling;

    // Each is null until a client has seen it.
    Verdict verdict;
    ServerMessage.Ruling rulingFrame;
    ServerMessage.Outcome outcome;

    AnswerHistory(QuestionHistory question, PlayerHistory player, Intent intent) {
        this.question = question;
        this.player = player;
        this.intent = intent;
    }

    boolean isExcluded() {
        return question.settings.excludedPlayers().contains(player.id);
    }

    /** Requires that the host has read the ruling. Returns null for a player outside the ranking. */
    RankingEntry findRankingEntry() {
        return question.page.entries().stream()
                .filter(entry -> entry.playerId().equals(player.id))
                .findFirst()
                .orElse(null);
    }

    void recordPrompt(ClientSocket socket, long writtenAt) {
        if (promptSocket == null) {
            promptSocket = socket;
            promptWrittenAt = writtenAt;
        }
    }

    void recordSent(ClientMessage.Answer answer) {
        if (answer.stamp().equals(FORGED_STAMP)) {
            forgedStampSent = true;
        } else {
            sentAnswers.add(new Answer(answer.reactionMicros(), answer.choice()));
        }
    }

    void recordPass() {
        passSent = true;
        passedFirst |= sentAnswers.isEmpty();
    }

    void recordReply(Verdict reply) {
        question.simulator.incrementCounter(reply.refusal() == null ? "reply.receipt" : "reply." + reply.refusal());
        awaitingReply = false;
        if (reply.refusal() == RefusalReason.INVALID_STAMP || reply.refusal() == RefusalReason.CONFLICTING_RETRY) {
            VerdictChecker.checkVerdict(this, reply);
        } else {
            recordVerdict(reply);
        }
    }

    void recordRuling(ServerMessage.Ruling frame) {
        question.recordDigest(frame.digest());
        rulingFrame = Check.P1_RULING_NEVER_CHANGES.requireUnchanged(this, rulingFrame, frame);
        recordOutcome(frame.you());
    }

    void recordState(HostReply.AnswerState state) {
        for (JudgedAnswer judged : Arrays.asList(state.judged(), state.lateAnswer())) {
            if (judged != null) {
                recordVerdict(new Verdict(judged.answer().reactionMicros(), judged.refusal()));
                FairnessChecker.checkEstimate(this, judged.evidence());
            }
        }
        if (state.outcome() != null) {
            recordOutcome(RulingFrames.convertOutcome(state.outcome()));
        }
    }

    @Override
    public String toString() {
        return question + " player=" + player.id + " link=" + player.link.kind + " " + intent + " sent=" + sentAnswers
                + " verdict=" + verdict;
    }

    private void recordVerdict(Verdict seenVerdict) {
        verdict = Check.P4_COPIES_GET_ONE_VERDICT.requireUnchanged(this, verdict, seenVerdict);
        if (judgedAt == Simulator.NEVER) {
            judgedAt = question.simulator.getTime();
            judgedAfterRuling = question.isRulingCommitted();
            VerdictChecker.checkVerdict(this, verdict);
            VerdictChecker.checkAgainstRuling(this);
        }
    }

    private void recordOutcome(ServerMessage.Outcome seenOutcome) {
        outcome = Check.P1_RULING_NEVER_CHANGES.requireUnchanged(this, outcome, seenOutcome);
        if (PlayerStatus.valueOf(outcome.status()) != PlayerStatus.NO_ANSWER) {
            recordVerdict(new Verdict(
                    outcome.reactionMicros(),
                    outcome.reason() == null ? null : RefusalReason.valueOf(outcome.reason())));
        }
        VerdictChecker.checkAgainstRuling(this);
    }
}
