package io.fairbuzz.core.primary;

import io.fairbuzz.core.link.GatewayMessage;
import io.fairbuzz.core.link.LinkTimeouts;
import io.fairbuzz.core.link.PrimaryMessage;
import io.fairbuzz.core.link.PromptAge;
import io.fairbuzz.core.log.LogRecord;
import io.fairbuzz.core.log.Seat;
import io.fairbuzz.core.model.DisconnectReason;
import io.fairbuzz.core.timing.UnexplainedDelayBucket;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A seated player's presence, combined over their connections. A player is present while a connection is not away or
 * a reconnect is expected, and is awaited while present, undecided and within a deadline.
 */
final class Player {
    private static final int MAX_CONNECTION_COUNT = 3;

    /** A gateway's failure, or its isolation from clients, is detected within this time. */
    private static final long MAX_DETECTION_DELAY_MICROS = 5_000_000;

    /** Outages extend the wait for a reconnect up to this length, so that a lasting overload cannot block a room. */
    private static final long MAX_ABSENCE_MICROS = 60_000_000;

    /** Why a reconnect is expected. */
    private enum Absence {
        NONE,
        /** The client's connection ended: the wait is {@code max_link_delay}, and counts against the player. */
        DISCONNECTED,
        /** The gateway or its link was lost: the wait is the reconnect grace, and does not count. */
        GATEWAY_LOST
    }

    final PrimaryRoom room;
    final String id;

    /** Oldest first. */
    final List<Attachment> attachments = new ArrayList<>(1);

    final UnexplainedDelayBucket delayBucket = new UnexplainedDelayBucket();

    final ChargedTime chargedTime;

    /** Maintained by {@link Round}. */
    boolean awaited;

    /** The index of the answer that this primary has bound and not yet sent the ruling for, or -1. */
    int answerIndex = -1;

    /** Maintained by {@link FanOut}. */
    @Nullable
    Object fanOutMark;

    private final PrimaryContext context;

    // The seat as last proposed.
    private long sessionHash;
    private boolean away;
    private boolean hedged;

    private Absence absence = Absence.NONE;

    /** Service time. */
    private long absentSince;

    /** Whether the absence began with the timeout of a connection that is still attached. */
    private boolean connectionTimedOut;

    /** Until then, a connection from before this term may exist that no gateway has replayed yet. */
    private long replayExpectedUntil = Long.MIN_VALUE;

    Player(PrimaryContext context, PrimaryRoom room, Seat seat) {
        this.context = context;
        this.room = room;
        this.chargedTime = new ChargedTime(context);
        this.id = seat.playerId();
        this.sessionHash = seat.sessionHash();
        this.away = seat.away();
        this.hedged = seat.hedged();
    }

    long getSessionHash() {
        return sessionHash;
    }

    boolean isAway() {
        return away;
    }

    /** Starts the grace of a player whose connections a new primary does not know yet. */
    void awaitReplay() {
        if (!away) {
            long now = context.readClock();
            replayExpectedUntil = now + LinkTimeouts.getReconnectGraceMicros(room.settings);
            chargedTime.startOutage(Long.MIN_VALUE, now);
            startAbsence(Absence.GATEWAY_LOST);
        }
        refreshPresence();
    }

    void replaceSession(long newSessionHash) {
        sessionHash = newSessionHash;
        context.pipeline.proposeRecord(new LogRecord.SeatPlayer(room.id, id, newSessionHash));
        Round round = room.getRound();
        if (round != null) {
            round.updatePromptWithheld(this);
        }
        while (!attachments.isEmpty()) {
            evictOldestConnection(DisconnectReason.SESSION_REPLACED);
        }
    }

    Attachment attachConnection(GatewayLink link, GatewayMessage.Join join) {
        if (attachments.size() == MAX_CONNECTION_COUNT) {
            evictOldestConnection(DisconnectReason.TOO_MANY_CONNECTIONS);
        }
        long now = context.readClock();
        Attachment attachment = new Attachment(link, join.handle(), this, now);
        attachment.away = join.away();
        attachments.add(attachment);
        link.attachments.put(join.handle(), attachment);

        if (!join.welcomed()) {
            if (absence == Absence.GATEWAY_LOST && chargedTime.isAwaitingReturn()) {
                context.outages.recordRecovery(now);
            }
            creditOutage(now);
            // The client may already have abandoned this join.
            chargedTime.endOutage(now + LinkTimeouts.getReconnectGraceMicros(room.settings));
            absence = Absence.NONE;
        } else {
            applyReplay(join, now);
        }
        refreshPresence();
        return attachment;
    }

    void markWelcomed(Attachment attachment) {
        attachment.welcomed = true;
        Round round = room.getRound();
        if (absence == Absence.NONE && !attachment.away && round != null && round.isPromptWithheld(this)) {
            // Without a prompt, the session can only resend a stored answer, which takes as long as a reconnect.
            startAbsence(Absence.DISCONNECTED);
            refreshPresence();
        }
    }

    void detachConnection(Attachment attachment, GatewayMessage.Detach detach) {
        removeAttachment(attachment);
        if (detach.leaving() && attachments.isEmpty()) {
            releaseSeat();
            return;
        }
        long now = context.readClock();
        Round round = room.getRound();
        if (round != null && round.getNumber() == detach.promptAge().question()) {
            chargedTime.applyDetach(detach.promptAge().micros(), round, now);
        }
        if (!attachment.away && !detach.leaving()) {
            startAbsence(chargedTime.isInOutage(now) ? Absence.GATEWAY_LOST : Absence.DISCONNECTED);
        }
        refreshPresence();
    }

    void setConnectionAway(Attachment attachment, boolean connectionAway) {
        attachment.away = connectionAway;
        if (connectionAway) {
            awaitDelayedJoin();
        }
        refreshPresence();
    }

    /** Call when a connection times out: under overload, the join that replaces it may still be queued. */
    void awaitDelayedJoin() {
        if (absence == Absence.NONE && context.outages.isOverloaded(context.readClock())) {
            startAbsence(Absence.DISCONNECTED);
            connectionTimedOut = true;
            refreshPresence();
        }
    }

    void loseConnection(Attachment attachment) {
        removeAttachment(attachment);
        if (attachment.away) {
            refreshPresence();
        } else {
            startGrace();
        }
    }

    void receiveIsolationReport() {
        Round round = room.getRound();
        if (round != null) {
            round.recordIsolation(this);
        }
        startGrace();
    }

    /** Returns the lost time that was unknown when {@code attachment} joined. */
    long getLateCreditMicros(Attachment attachment) {
        long creditMicros = attachment.lateCreditMicros;
        for (int index = 0; index < attachments.size() && attachments.get(index) != attachment; index++) {
            // The gateway of an earlier connection may have failed when its link fell silent.
            creditMicros = Math.max(creditMicros, attachments.get(index).link.getSilenceMicros());
        }
        return creditMicros;
    }

    /** Awaits a reconnect. The time until then does not count against the player. */
    private void startGrace() {
        long now = context.readClock();
        if (!chargedTime.isInOutage(now)) {
            // The client may have noticed the outage first.
            for (Attachment attachment : attachments) {
                attachment.lateCreditMicros = Math.max(
                        attachment.lateCreditMicros, attachment.attachedAt - (now - MAX_DETECTION_DELAY_MICROS));
            }
        }
        chargedTime.startOutage(now - MAX_DETECTION_DELAY_MICROS, now);
        context.recordOutage(0);
        startAbsence(Absence.GATEWAY_LOST);
        refreshPresence();
    }

    /** Also ends the wait of the open question if a disconnected player's deadline has passed. */
    boolean isReconnectOverdue(long now) {
        if (awaited && absence == Absence.DISCONNECTED) {
            room.refreshAwaited(this);
        }

        long timeoutMicros = absence == Absence.GATEWAY_LOST
                ? LinkTimeouts.getReconnectGraceMicros(room.settings)
                : room.settings.maxLinkDelayMicros();
        long absentMicros = context.serviceClock.getServiceTime() - absentSince;
        return absentMicros > timeoutMicros && (absentMicros > MAX_ABSENCE_MICROS || !mayHaveDelayedJoin(now));
    }

    void endReconnectWait() {
        if (hasLiveConnection()) {
            long now = context.readClock();
            creditOutage(now);
            chargedTime.endOutage(now);
        }
        absence = Absence.NONE;
        refreshPresence();
    }

    /** Returns whether a timely answer may still arrive. */
    boolean isWithinDeadline(Round round) {

        for (Attachment attachment : attachments) {
            if (!attachment.away
                    && attachment.expiredQuestion != round.getNumber()
                    && !(attachment.welcomed && round.isPromptWithheld(this))) {
                return true;
            }
        }
        return switch (absence) {
            case NONE -> false;
            case GATEWAY_LOST -> true;
            case DISCONNECTED ->
                chargedTime.getMicros(round, context.readClock())
                        <= round.getCutoffMicros() + room.settings.maxLinkDelayMicros();
        };
    }

    /** Also clears a hedged mark whose reason has expired. */
    void refreshForNewQuestion() {
        if (hedged) {
            refreshPresence();
        } else {
            room.refreshAwaited(this);
        }
    }

    void refreshPresence() {
        boolean nowAway = absence == Absence.NONE;
        for (Attachment attachment : attachments) {
            nowAway &= attachment.away;
        }
        boolean nowHedged = attachments.size() > 1
                || (hedged && absence != Absence.NONE)
                || (!attachments.isEmpty() && context.readClock() < replayExpectedUntil);
        if (away != nowAway || hedged != nowHedged) {
            away = nowAway;
            hedged = nowHedged;
            context.pipeline.proposeRecord(new LogRecord.MarkPresence(room.id, id, away, hedged));
        }
        context.absences.trackPlayer(this, absence != Absence.NONE, away && attachments.isEmpty());
        room.refreshAwaited(this);
    }

    /** Requires that no connection is attached. */
    void releaseSeat() {
        absence = Absence.NONE;
        // An unfinished fan-out may still visit this player, and must not refresh their presence.
        hedged = false;
        context.absences.trackPlayer(this, false, false);
        context.pipeline.proposeRecord(new LogRecord.UnseatPlayer(room.id, id));
        room.removePlayer(this);
    }

    private boolean mayHaveDelayedJoin(long now) {
        return now - context.outages.getDisturbedAt()
                        <= LinkTimeouts.MAX_RETRY_DELAY_MICROS + room.settings.maxLinkDelayMicros()
                && (connectionTimedOut || !hasLiveConnection());
    }

    private boolean hasLiveConnection() {
        return attachments.stream().anyMatch(attachment -> !attachment.away);
    }

    private void creditOutage(long now) {
        if (absence == Absence.GATEWAY_LOST || chargedTime.isInOutage(now)) {
            chargedTime.creditOutage(room.getRound(), now);
        }
    }

    private void applyReplay(GatewayMessage.Join join, long now) {
        replayExpectedUntil = Long.MIN_VALUE;
        Round round = room.getRound();
        if (round != null) {
            PromptAge promptAge = join.promptAge();
            chargedTime.limitTo(promptAge.question() == round.getNumber() ? promptAge.micros() : 0, round, now);
        }
        // A connection that is away, or one of several, may be dead, and the live one lost with its gateway.
        if (join.away()) {
            return;
        }
        if (hedged) {
            chargedTime.postponeOutageStart(now - MAX_DETECTION_DELAY_MICROS);
        } else {
            chargedTime.endOutage(now);
            absence = Absence.NONE;
        }
    }

    private void startAbsence(Absence kind) {
        absence = kind;
        connectionTimedOut = false;
        absentSince = context.serviceClock.getServiceTime();
    }

    private void evictOldestConnection(DisconnectReason reason) {
        Attachment attachment = attachments.getFirst();
        removeAttachment(attachment);
        context.pipeline.runAfterCommit(
                () -> attachment.link.sendMessage(new PrimaryMessage.Disconnect(attachment.handle, reason)));
    }

    private void removeAttachment(Attachment attachment) {
        attachments.remove(attachment);
        attachment.link.attachments.remove(attachment.handle);
    }
}
