package io.fairbuzz.core.gateway;

import io.fairbuzz.core.link.AnswerTiming;
import io.fairbuzz.core.link.GatewayMessage;
import io.fairbuzz.core.link.LinkTimeouts;
import io.fairbuzz.core.link.PrimaryMessage;
import io.fairbuzz.core.link.PromptAge;
import io.fairbuzz.core.model.Answer;
import io.fairbuzz.core.model.DisconnectReason;
import io.fairbuzz.core.model.Durations;
import io.fairbuzz.core.model.JudgedAnswer;
import io.fairbuzz.core.model.PlayerOutcome;
import io.fairbuzz.core.model.RefusalReason;
import io.fairbuzz.core.model.SharedRuling;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One connection of one player. The primary combines a player's connections, wherever they are.
 *
 * <p>A frame's arrival is an interval: from {@code arrivedEarliest}, when the socket was last known to be empty, to
 * {@code arrivedLatest}, after the read. Calls after the connection has ended are ignored.
 */
public final class PlayerSession {
    /** Exceeds the burst that the rate limit admits. */
    private static final int MAX_SUBMISSION_COUNT = 256;

    /** A ping follows an answer without a reply after this long; the protocol promises some frame within 500 ms. */
    private static final long REPLY_OVERDUE_MICROS = 200_000;

    private static final long NEVER = Long.MAX_VALUE;
    private static final AnswerTiming UNMEASURED = new AnswerTiming(Durations.UNKNOWN, 0, 0, 0, 0, 0, true);

    final GatewayRoom room;
    final int handle;
    final ConnectionProber prober;

    long pingPostponedUntil = Long.MIN_VALUE;

    private final GatewayContext context;
    private final PlayerConnection connection;
    private final String playerId;
    private final long sessionHash;
    private final List<Submission> submissions = new ArrayList<>(1);

    /** The last prompt. It outlives the ruling, so that a late answer has evidence. */
    private @Nullable PromptDelivery delivery;

    /** When this connection began to wait for the primary's answer to its join. */
    private long joinStartedAt;

    private long replyOverdueAt = NEVER;
    private int lastSubmissionId;
    private int lastRuling;
    private boolean open = true;
    private boolean leaving;
    private boolean welcomed;
    private boolean away;

    /** Whether the frames that follow the welcome have been sent. Submissions wait for that, to be measured against the prompt. */
    private boolean joinCompleted;

    PlayerSession(
            GatewayContext context,
            GatewayRoom room,
            PlayerConnection connection,
            int handle,
            String playerId,
            long sessionHash,
            long now) {
        this.context = context;
        this.room = room;
        this.connection = connection;
        this.handle = handle;
        this.playerId = playerId;
        this.sessionHash = sessionHash;
        this.joinStartedAt = now;
        this.prober = new ConnectionProber(now);
    }

    public void onPong(long id, long arrivedEarliest, long arrivedLatest) {
        if (acceptFrame(arrivedEarliest, arrivedLatest)) {
            prober.recordPong(id, arrivedEarliest, arrivedLatest);
            raiseAllowance(arrivedLatest);
        }
    }

    public void onDisplayed(int question, long arrivedEarliest, long arrivedLatest) {
        PromptDelivery current = findDelivery(question);
        if (acceptFrame(arrivedEarliest, arrivedLatest) && current != null && !current.displayed) {
            current.displayed = true;
            prober.estimator.addSample(
                    arrivedLatest, arrivedEarliest - current.sentLatest, arrivedLatest - current.sentEarliest);
            raiseAllowance(arrivedLatest);
        }
    }

    public void onAnswer(
            int question,
            String stamp,
            long reactionMicros,
            @Nullable String choice,
            long arrivedEarliest,
            long arrivedLatest) {
        if (!acceptFrame(arrivedEarliest, arrivedLatest)) {
            return;
        }
        PromptDelivery current = findDelivery(question);
        if ((current != null && current.prompt.stamp().equals(stamp))
                || context.stamps.verifyStamp(stamp, room.roomId, question)) {
            replyOverdueAt = Math.min(replyOverdueAt, arrivedEarliest + REPLY_OVERDUE_MICROS);
            addSubmission(new Submission(
                    ++lastSubmissionId,
                    question,
                    stamp,
                    new Answer(reactionMicros, choice),
                    arrivedEarliest,
                    arrivedLatest));
        } else {
            connection.sendRefusal(question, RefusalReason.INVALID_STAMP);
        }
    }

    public void onPass(int question, long arrivedEarliest, long arrivedLatest) {
        if (acceptFrame(arrivedEarliest, arrivedLatest)) {
            addSubmission(new Submission(++lastSubmissionId, question, "", null, arrivedEarliest, arrivedLatest));
        }
    }

    /** Reports the end of the connection. {@code leaving} is true if the client sent close code 1000. */
    public void onClosed(boolean leaving) {
        if (open) {
            open = false;
            this.leaving = leaving;
            detachIfSettled();
        }
    }

    /** Any thread may call this. */
    boolean hasSamePlayer(PlayerSession other) {
        return playerId.equals(other.playerId) && room.roomId.equals(other.room.roomId);
    }

    boolean isOpen() {
        return open;
    }

    boolean isWelcomed() {
        return welcomed;
    }

    boolean isAway() {
        return away;
    }

    boolean isReplyOverdue(long now) {
        return now >= replyOverdueAt;
    }

    void setAway(boolean away) {
        if (this.away != away) {
            this.away = away;
            room.link.sendMessage(new GatewayMessage.ReportAway(handle, away));
        }
    }

    void sendPing() {
        if (open) {
            replyOverdueAt = NEVER;
            prober.sendPing(connection, context);
        }
    }

    /** Postpones the deadline, the lower bound and the away timeout by the time from {@code since} to {@code now}. */
    void creditStall(long since, long now) {
        prober.creditStall(now - since);
        if (delivery != null) {
            delivery.chargedFrom = Math.min(now, delivery.chargedFrom + now - since);
        }
    }

    /** Restarts the deadline and the lower bound: the prompt or the answer may be held up by the node's own network. */
    void creditIsolation(long now) {
        if (!prober.isIsolated()) {
            prober.markIsolated();
            room.link.sendMessage(new GatewayMessage.ReportIsolation(handle));
        }
        if (delivery != null) {
            delivery.chargedFrom = now;
        }
    }

    /** Closes the connection. Its submissions are still delivered if the link survives. */
    void disconnect(DisconnectReason reason) {
        if (open) {
            connection.close(reason);
            onClosed(false);
        }
    }

    /**
     * Sends the connection's whole state on a new link.
     *
     * @param outageMicros how long the gateway was out of contact with a primary
     */
    void sendJoin(long outageMicros) {
        room.link.sendMessage(new GatewayMessage.Join(
                handle, room.roomId, playerId, sessionHash, welcomed, away, lastRuling, getPromptAge(outageMicros)));
        // After a long outage the client may have abandoned this connection.
        boolean mayHaveMoved = outageMicros > LinkTimeouts.MAX_FRAME_GAP_MICROS;
        if (prober.isIsolated() || (mayHaveMoved && !away)) {
            room.link.sendMessage(new GatewayMessage.ReportIsolation(handle));
        }
        if (joinCompleted) {
            joinStartedAt = context.readClock();
            submissions.forEach(this::sendSubmission);
        }
    }

    void onWelcome() {
        if (!welcomed && open) {
            connection.sendWelcome();
            sendPing();
        }
        welcomed = true;
    }

    void completeJoin() {
        if (!joinCompleted) {
            joinCompleted = true;
            submissions.forEach(this::sendSubmission);
        }
    }

    /** Sends the prompt at the opening of its question. */
    void deliverPrompt(SharedPrompt prompt, PrimaryMessage.PromptRecipient recipient) {
        // Another connection of the player on this gateway has the same stamp, and may have been served first.
        long sentEarliest = recipient.hedged() ? room.getPromptReceivedAt() : context.readClock();
        if (open) {
            connection.sendPrompt(prompt, recipient.eligible(), Durations.UNKNOWN);
            LivenessMonitor.postponePing(this, sentEarliest);
        }
        delivery = new PromptDelivery(prompt, false, sentEarliest, context.readClock());
        delivery.allowanceMicros = prober.getAllowanceMicros(delivery.sentLatest, room.getSettings());
        if (recipient.eligible()) {
            room.awaitResponse(this, delivery);
        }
    }

    /** Adds the connection to the question that was open at its join, or at the replay of its join. */
    void resumeQuestion(PrimaryMessage.Resume resume) {
        SharedPrompt prompt = room.getPrompt();
        PromptDelivery current = findDelivery(prompt.question());
        if (current == null) {
            long now = context.readClock();
            if (open) {
                repeatQuestion(prompt, resume, now);
            }
            current = new PromptDelivery(prompt, true, now, context.readClock());
            long lostMicros = now
                    - joinStartedAt
                    + context.serviceClock.getPausedMicrosSince(joinStartedAt - resume.backdateMicros());
            current.chargedFrom -= Math.max(0, resume.backdateMicros() - lostMicros);
            current.allowanceMicros = room.getSettings().maxLinkDelayMicros();
            delivery = current;
        }
        current.expiryReported = false;
        if (resume.eligible() && !resume.passed() && resume.judged() == null) {
            room.awaitResponse(this, current);
        }
    }

    void deliverCutoff(int question, long cutoffMicros) {
        if (open && findDelivery(question) != null) {
            connection.sendCutoff(question, cutoffMicros);
        }
    }

    void deliverReply(int submissionId, @Nullable RefusalReason refusal) {
        for (int index = 0; index < submissions.size(); index++) {
            Submission submission = submissions.get(index);
            if (submission.id == submissionId) {
                submissions.remove(index);
                for (int copy = 0; open && submission.answer != null && copy < submission.copyCount; copy++) {
                    sendVerdict(submission.question, submission.answer, refusal);
                }
                detachIfSettled();
                return;
            }
        }
    }

    void deliverRuling(SharedRuling ruling, PlayerOutcome outcome) {
        lastRuling = ruling.summary().question();
        if (open) {
            connection.sendRuling(ruling, outcome);
        }
    }

    private void repeatQuestion(SharedPrompt prompt, PrimaryMessage.Resume resume, long now) {
        // Without the question's age, a new session would restart the player's timer, so it gets no prompt.
        if (!resume.newSession() || resume.elapsedMicros() != Durations.UNKNOWN) {
            long elapsedMicros = resume.newSession()
                    ? Math.max(resume.elapsedMicros(), now - room.getPromptReceivedAt())
                    : Durations.UNKNOWN;
            connection.sendPrompt(prompt, resume.eligible(), elapsedMicros);
            if (room.getCutoffMicros() < prompt.answerWindowMicros()) {
                connection.sendCutoff(prompt.question(), room.getCutoffMicros());
            }
        }
        JudgedAnswer judged = resume.judged();
        if (judged != null) {
            sendVerdict(prompt.question(), judged.answer(), judged.refusal());
        }
    }

    private void sendVerdict(int question, Answer answer, @Nullable RefusalReason refusal) {
        replyOverdueAt = NEVER;
        if (refusal == null) {
            connection.sendReceipt(question, answer.reactionMicros());
        } else {
            connection.sendRefusal(question, refusal);
        }
    }

    private boolean acceptFrame(long arrivedEarliest, long arrivedLatest) {
        if (open) {
            context.serviceClock.advance(arrivedLatest);
            if (prober.isIsolated() && delivery != null) {
                // TCP retransmission ends an outage at a different time for each connection.
                delivery.chargedFrom = arrivedLatest;
            }
            context.lastFrameAt = arrivedEarliest;
            prober.recordFrame(arrivedLatest);
            setAway(false);
        }
        return open;
    }

    private @Nullable PromptDelivery findDelivery(int question) {
        return delivery != null && delivery.prompt.question() == question ? delivery : null;
    }

    private void raiseAllowance(long now) {
        if (delivery != null && delivery.awaited) {
            delivery.allowanceMicros =
                    Math.max(delivery.allowanceMicros, prober.getAllowanceMicros(now, room.getSettings()));
            room.withdrawExpiry(this, delivery, now);
        }
    }

    private void addSubmission(Submission submission) {
        for (Submission pending : submissions) {
            if (pending.question == submission.question
                    && Objects.equals(pending.answer, submission.answer)
                    && submission.answer != null) {
                pending.copyCount++;
                return;
            }
        }
        if (submissions.size() == MAX_SUBMISSION_COUNT) {
            disconnect(DisconnectReason.TOO_MANY_ANSWERS);
            return;
        }
        submissions.add(submission);
        if (joinCompleted) {
            sendSubmission(submission);
        }
    }

    private void sendSubmission(Submission submission) {
        PromptDelivery current = findDelivery(submission.question);
        if (current != null) {
            current.awaited = false;
        }
        if (submission.answer == null) {
            room.link.sendMessage(new GatewayMessage.SubmitPass(handle, submission.id, submission.question));
            return;
        }
        if (submission.timing == null) {
            submission.timing = current == null
                    ? UNMEASURED
                    : current.measureAnswer(submission, prober.estimator, context.serviceClock);
        }
        long heldMicros = context.readClock() - submission.arrivedLatest;
        room.link.sendMessage(new GatewayMessage.SubmitAnswer(
                handle, submission.id, submission.question, submission.answer, submission.timing, heldMicros));
    }

    private PromptAge getPromptAge(long outageMicros) {
        if (delivery == null) {
            return PromptAge.NONE;
        }
        long micros = context.readClock() - delivery.chargedFrom - LinkTimeouts.addRetryDelay(outageMicros);
        return new PromptAge(delivery.prompt.question(), Math.max(0, micros));
    }

    private void detachIfSettled() {
        if (!open && submissions.isEmpty()) {
            room.link.sendMessage(new GatewayMessage.Detach(handle, leaving, getPromptAge(0)));
            room.link.removeSession(this);
        }
    }
}
