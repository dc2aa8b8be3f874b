package io.fairbuzz.core.primary;

import io.fairbuzz.core.link.GatewayMessage;
import io.fairbuzz.core.link.LinkTimeouts;
import io.fairbuzz.core.link.PrimaryMessage;
import io.fairbuzz.core.log.LogRecord;
import io.fairbuzz.core.log.Seat;
import io.fairbuzz.core.model.DisconnectReason;
import io.fairbuzz.core.timing.UnexplainedDelayBucket;
import java.util.ArrayList;
import java.util.List;

/**
 * A seated player's presence, combined over their connections. A player is present while a connection is not away or
 * a reconnect is expected, and is awaited while present, undecided and within a deadline.
 */
final class Player {
    private static final int MAX_CONNECTION_COUNT = 3;

    /** Why a reconnect is expected. */
    private enum Absence {
        NONE,
        /** The client's connection ended: the wait is {@code max_link_delay}, and counts against the player. */
        DISCONNECTED,
        /** The gateway or its link was lost: the wait is the reconnect grace, and does not count. */
        ORPHANED
    }

    final PrimaryRoom room;
    final String id;

    /** Oldest first. */
    final List<Attachment> attachments = new ArrayList<>(1);

    final UnexplainedDelayBucket delayBucket = new UnexplainedDelayBucket();

    /** Maintained by {@link Round}. */
    boolean awaited;

    private final PrimaryContext context;

    // The seat as last proposed.
    private long sessionHash;
    private boolean away;
    private boolean hedged;

    private Absence absence = Absence.NONE;

    /** Service time. */
    private long absentSince;

    /** The time of the open question before this does not count against the player. */
    private long chargedFrom = Long.MIN_VALUE;

    private boolean lostTimeExcused;

    /** Service time. Until then, a connection that ends may be a join that the client abandoned after an outage. */
    private long recoveryEndsAt = Long.MIN_VALUE;

    Player(PrimaryContext context, PrimaryRoom room, Seat seat) {
        this.context = context;
        this.room = room;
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
        lostTimeExcused = !away;
        if (!away) {
            startAbsence(Absence.ORPHANED);
        }
        refreshPresence();
    }

    void replaceSession(long newSessionHash) {
        sessionHash = newSessionHash;
        context.pipeline.proposeRecord(new LogRecord.SeatPlayer(room.id, id, newSessionHash));
        while (!attachments.isEmpty()) {
            evictOldestConnection(DisconnectReason.SESSION_REPLACED);
        }
    }

    Attachment attachConnection(GatewayLink link, GatewayMessage.Join join) {
        if (attachments.size() == MAX_CONNECTION_COUNT) {
            evictOldestConnection(DisconnectReason.TOO_MANY_CONNECTIONS);
        }
        Attachment attachment = new Attachment(link, join.handle(), this);
        attachment.away = join.away();
        attachments.add(attachment);
        link.attachments.put(join.handle(), attachment);

        Round round = room.getRound();
        if (round != null
                && (lostTimeExcused
                        || absence == Absence.ORPHANED
                        || isRecovering()
                        || context.wasInterruptedSince(getChargedFrom(round)))) {
            chargedFrom = context.readClock();
        }
        if (lostTimeExcused) {
            recoveryEndsAt =
                    context.serviceClock.getServiceTime() + LinkTimeouts.getReconnectGraceMicros(room.settings);
            if (absence == Absence.ORPHANED && !join.welcomed()) {
                context.absences.recordOrphanReturn();
            }
        }
        // A replayed connection that is away, or one of several, may be dead, and the live one lost with its gateway.
        if (!join.welcomed() || !(hedged || join.away())) {
            absence = Absence.NONE;
            lostTimeExcused = false;
        }
        refreshPresence();
        return attachment;
    }

    void detachConnection(Attachment attachment, GatewayMessage.Detach detach) {
        removeAttachment(attachment);
        if (detach.leaving() && attachments.isEmpty()) {
            releaseSeat();
            return;
        }
        Round round = room.getRound();
        if (round != null && round.getNumber() == detach.question()) {
            chargedFrom = Math.max(chargedFrom, context.readClock() - detach.promptAgeMicros());
        }
        if (!attachment.away && !detach.leaving()) {
            startAbsence(
                    (absence == Absence.ORPHANED || isRecovering() || context.isInterrupted())
                            ? Absence.ORPHANED
                            : Absence.DISCONNECTED);
        }
        refreshPresence();
    }

    void loseConnection(Attachment attachment) {
        removeAttachment(attachment);
        if (attachment.away) {
            refreshPresence();
        } else {
            startGrace();
        }
    }

    /** Awaits a reconnect, and gives the player the whole window from their next join. */
    void startGrace() {
        lostTimeExcused = true;
        context.markInterruption();
        startAbsence(Absence.ORPHANED);
        refreshPresence();
    }

    /** Returns when the deadline and the lower bound of a rejoining player start. */
    long getChargedFrom(Round round) {
        return Math.max(chargedFrom, round.getOpenedLatest());
    }

    /** Also ends the wait of the open question if a disconnected player's deadline has passed. */
    boolean isReconnectOverdue(long serviceTime, long graceRestartedAt, boolean joinsBacklogged) {
        if (absence == Absence.DISCONNECTED && context.isInterrupted()) {
            // The client's next endpoint may be the node that has stalled.
            absence = Absence.ORPHANED;
        }
        if (absence == Absence.ORPHANED) {
            return !joinsBacklogged
                    && serviceTime - Math.max(absentSince, graceRestartedAt)
                            > LinkTimeouts.getReconnectGraceMicros(room.settings);
        }
        if (awaited) {
            room.refreshAwaited(this);
        }
        return serviceTime - absentSince > room.settings.maxLinkDelayMicros();
    }

    void endReconnectWait() {
        absence = Absence.NONE;
        refreshPresence();
    }

    /** Returns whether a timely answer may still arrive. */
    boolean isWithinDeadline(Round round) {
        for (Attachment attachment : attachments) {
            if (!attachment.away && attachment.expiredQuestion != round.getNumber()) {
                return true;
            }
        }
        return switch (absence) {
            case NONE -> false;
            case ORPHANED -> true;
            case DISCONNECTED ->
                context.readClock() - getChargedFrom(round)
                        <= round.getCutoffMicros() + room.settings.maxLinkDelayMicros();
        };
    }

    void refreshPresence() {
        boolean nowAway = absence == Absence.NONE;
        for (Attachment attachment : attachments) {
            nowAway &= attachment.away;
        }
        boolean nowHedged = attachments.size() > 1 || (hedged && absence != Absence.NONE);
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
        context.absences.trackPlayer(this, false, false);
        context.pipeline.proposeRecord(new LogRecord.UnseatPlayer(room.id, id));
        room.removePlayer(this);
    }

    private boolean isRecovering() {
        return context.serviceClock.getServiceTime() < recoveryEndsAt;
    }

    private void startAbsence(Absence kind) {
        absence = kind;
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
