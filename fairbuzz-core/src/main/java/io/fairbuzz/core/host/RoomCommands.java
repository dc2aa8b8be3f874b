package io.fairbuzz.core.host;

import static io.fairbuzz.core.log.LogRecord.IdentifiedWrite.wrapRecord;
import static java.util.Objects.requireNonNull;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.RestoreProgress;
import io.fairbuzz.core.archive.RoomExpiry;
import io.fairbuzz.core.archive.RulingHeader;
import io.fairbuzz.core.archive.StoredJudgement;
import io.fairbuzz.core.log.Judgements;
import io.fairbuzz.core.log.LogRecord;
import io.fairbuzz.core.log.Room;
import io.fairbuzz.core.log.ShardState;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A primary's part in room administration. Each command commits a record first, and derives its reply from the state after it, so no reply rests on
 * stale state. A command with several commits is completed by its retry if the primary fails between them.
 */
public final class RoomCommands {
    private static final HostReply DONE = new HostReply.Created(false);
    private static final int MAX_TOKEN_COUNTERS = 20_000;
    private static final long RETENTION_TICK_MICROS = LogRecord.AdvanceRetentionClock.TICK_SECONDS * 1_000_000L;
    private static final int EXPIRIES_PER_ENTRY = 64;

    private final ShardState state;
    private final Archive archive;
    private final PrimaryControl primary;
    private final boolean restored;
    private final PlayerEraser playerEraser;
    private final ShowLifecycle shows;
    private final JoinCommands joins;

    /** Tokens issued for each room in this term, least recently used first. A lost count only affects load balance. */
    private final LinkedHashMap<String, Long> tokenCounts = new LinkedHashMap<>();

    private long nextRetentionTickAt;

    /** {@code readOnly} marks a restored shard. */
    public RoomCommands(ShardState state, PrimaryControl primary, boolean readOnly, long now) {
        this.state = state;
        this.archive = state.getArchive();
        this.primary = primary;
        this.restored = readOnly;
        this.shows = new ShowLifecycle(archive.getShows(), primary);
        this.joins = new JoinCommands(state, primary, this::omitIfDeleted, this::explainRejection);
        this.playerEraser = new PlayerEraser(
                state, primary, this::explainRejection, (roomId, playerId) -> evictMember(roomId, playerId, false));
        this.nextRetentionTickAt = now + RETENTION_TICK_MICROS;
    }

    /** Handles any command but the opening of questions. An announcement must be for one room, and gets that room's reply. */
    public void submitRequest(HostRequest request, Consumer<HostReply> reply) {
        submitRequest(request, null, reply);
    }

    /** Stores {@code writeId} with the command's effect, unless the state already shows that effect, as for a judgement. */
    public void submitRequest(HostRequest request, @Nullable String writeId, Consumer<HostReply> reply) {
        switch (request) {
            case HostRequest.CreateRoom create ->
                commitRoomRecord(
                        create.roomId(),
                        new LogRecord.CreateRoom(create.roomId(), create.settings(), create.metadata()),
                        effective -> reply.accept(
                                state.findRoom(create.roomId()) == null
                                        ? explainRejection(create.roomId())
                                        : new HostReply.Created(!effective)));
            case HostRequest.ClaimRoomId claim ->
                primary.commitRecord(
                        new LogRecord.ClaimRoomId(claim.keyHash(), claim.claim()),
                        _ -> reply.accept(new HostReply.Claimed(
                                requireNonNull(archive.getRooms().findClaim(claim.keyHash())))));
            case HostRequest.ImportPage next ->
                primary.commitRecord(
                        new LogRecord.ImportPage(
                                archive.getRestore().raiseResumePosition(next.page(), state.getFeedLength())),
                        _ -> reply.accept(HostReply.RestoreState.load(archive.getRestore())));
            case HostRequest.MergeRoster merge ->
                primary.commitRecord(
                        new LogRecord.MergeRoster(archive.getRosterMerge().omitStaleEntries(merge.page())),
                        _ -> reply.accept(DONE));
            case HostRequest.MarkArchived mark ->
                primary.commitRecord(
                        new LogRecord.MarkArchived(mark.position()),
                        effective -> reply.accept(
                                effective ? DONE : new HostReply.Failure(HostReply.Reason.CURSOR_OUT_OF_RANGE)));
            case HostRequest.AppendEmptyEntry _ ->
                primary.commitRecord(new LogRecord.ConfirmLeadership(), _ -> reply.accept(DONE));
            case HostRequest.ReserveTokens reserve ->
                commitRoomRecord(
                        reserve.roomId(),
                        wrapRecord(writeId, new LogRecord.InvitePlayers(reserve.roomId(), reserve.invitedPlayerIds())),
                        effective ->
                                reply.accept(effective ? countTokens(reserve) : explainRejection(reserve.roomId())));
            case HostRequest.Judge judge -> judgeQuestion(judge, reply);
            case HostRequest.CloseQuestion close ->
                withQuestion(
                        close.roomId(), close.question(), reply, room -> closeQuestion(room, close.question(), reply));
            case HostRequest.ListAwaitedPlayers list ->
                withQuestion(
                        list.roomId(),
                        list.question(),
                        reply,
                        room -> reply.accept(
                                new HostReply.Awaited(primary.listAwaitedPlayers(room.getId(), list.question()))));
            case HostRequest.SetBan ban -> setBan(ban, writeId, reply);
            case HostRequest.RemovePlayer remove -> removePlayer(remove, writeId, reply);
            case HostRequest.ErasePlayer erase -> playerEraser.submitRequest(erase, writeId, reply);
            case HostRequest.Announce announce -> commitAnnouncement(announce, writeId, reply);
            case HostRequest.SetJoinCode set -> joins.setCode(set, writeId, reply);
            case HostRequest.AddGuest add -> joins.addGuest(add, reply);
            case HostRequest.GetMedia read ->
                primary.commitRecord(new LogRecord.ConfirmLeadership(), _ -> reply.accept(readMedia(read.roomId())));
            case HostRequest.CloseRoom close -> closeRoom(close.roomId(), false, writeId, close.actor(), reply);
            case HostRequest.DeleteRoom delete -> closeRoom(delete.roomId(), true, writeId, delete.actor(), reply);
            default -> throw new IllegalArgumentException("not a room command: " + request);
        }
    }

    /** Answers the retry of a command that has taken effect, and does only what a failover may have left undone. */
    public void completeRequest(HostRequest request, Consumer<HostReply> reply) {
        switch (request) {
            case HostRequest.ReserveTokens reserve ->
                reply.accept(
                        state.findRoom(reserve.roomId()) == null
                                ? explainRejection(reserve.roomId())
                                : countTokens(reserve));
            case HostRequest.SetBan ban -> {
                releaseSeatIfBanned(ban.roomId(), ban.playerId());
                primary.runAfterCommit(() -> reply.accept(DONE));
            }
            case HostRequest.ErasePlayer erase -> playerEraser.completeRequest(erase, reply);
            case HostRequest.RemovePlayer _, HostRequest.Announce _ -> reply.accept(DONE);
            case HostRequest.SetJoinCode set -> reply.accept(joins.describeCode(set));
            case HostRequest.CloseRoom close -> removeAllMembers(close.roomId(), () -> reply.accept(DONE));
            default -> submitRequest(request, reply);
        }
    }

    /** Advances the retention clock and resumes erasures when that is due. A shard with neither logs nothing. */
    public void runTimers(long now) {
        playerEraser.runTimers(now);
        if (now >= nextRetentionTickAt) {
            nextRetentionTickAt = now + RETENTION_TICK_MICROS;
            if (isInPhase(RestoreProgress.Phase.IMPORTING)) {
                return;
            }
            playerEraser.resumeErasures();
            if (canAppendToFeed() && !archive.getRooms().listExpiries(1).isEmpty()) {
                // Ticks that accumulate during a stall would be applied at once, and shorten the period after a close.
                nextRetentionTickAt = Long.MAX_VALUE;
                primary.commitRecord(new LogRecord.AdvanceRetentionClock(), _ -> {
                    nextRetentionTickAt = primary.readClock() + RETENTION_TICK_MICROS;
                    checkDueExpiries();
                });
            }
        }
    }

    /** Completes the voids and closes of which an earlier primary committed only the first record. */
    public void resumeCommands() {
        for (Room room : state.getLiveRooms()) {
            int question = room.getLastQuestion();
            if (room.isClosed()) {
                removeAllMembers(room.getId(), () -> {});
            } else if (room.getOpenQuestion() != null
                    && room.wasJudgedWhileOpen(question)
                    && Judgements.findJudgement(archive.listJudgements(room.getId(), question), null) != null) {
                primary.voidOpenQuestion(room.getId(), question);
            }
        }
    }

    /** Returns why a record had no effect on a room that is missing, closed or read-only. */
    public HostReply explainRejection(String roomId) {
        Room room = state.findRoom(roomId);
        if (room != null) {
            return new HostReply.Failure(room.isClosed() ? HostReply.Reason.ROOM_CLOSED : HostReply.Reason.READ_ONLY);
        }
        if (archive.getRooms().isDeleted(roomId)) {
            return new HostReply.Failure(HostReply.Reason.ROOM_DELETED);
        }
        if (restored) {
            return new HostReply.Failure(HostReply.Reason.NOT_IN_BACKUP);
        }
        return new HostReply.Failure(
                state.mayLackRecords(roomId) ? HostReply.Reason.DATA_MAY_BE_LOST : HostReply.Reason.ROOM_NOT_FOUND);
    }

    private boolean canAppendToFeed() {
        return RestoreGate.canAppendToFeed(state, restored);
    }

    private boolean isInPhase(RestoreProgress.Phase phase) {
        return restored && archive.getRestore().readProgress().phase() == phase;
    }

    private HostReply countTokens(HostRequest.ReserveTokens request) {
        Room room = requireNonNull(state.findRoom(request.roomId()));
        long issuedCount =
                tokenCounts.getOrDefault(room.getId(), (long) room.getSeats().size());
        tokenCounts.putLast(room.getId(), issuedCount + request.tokenCount());
        if (tokenCounts.size() > MAX_TOKEN_COUNTERS) {
            tokenCounts.pollFirstEntry();
        }
        return new HostReply.TokensReserved(issuedCount);
    }

    /**
     * Replaces {@code record} with one without effect if its room is closed or deleted, because nothing would erase it from the
     * log after the deletion, which may be pending. A read-only room takes only judgements.
     */
    public LogRecord omitIfDeleted(String roomId, LogRecord record) {
        Room room = state.findRoom(roomId);
        boolean isFinal = room == null
                ? archive.getRooms().isDeleted(roomId)
                : record instanceof LogRecord.Judge ? room.isClosed() : !state.isPlayable(room);
        return isFinal ? new LogRecord.ConfirmLeadership() : record;
    }

    private void commitRoomRecord(String roomId, LogRecord record, Consumer<Boolean> completion) {
        primary.commitRecord(omitIfDeleted(roomId, record), completion);
    }

    /**
     * Does not log a disqualification that the committed state refuses, because it may name an erased player. The commit proves
     * that this state was current. No client has seen a pending record, so the request may precede it.
     */
    private void judgeQuestion(HostRequest.Judge judge, Consumer<HostReply> reply) {
        Room room = state.findRoom(judge.roomId());
        String playerId = judge.playerId();
        if (room != null
                && !room.isClosed()
                && playerId != null
                && !Judgements.isParticipant(archive, room, judge.question(), playerId)
                && Judgements.findJudgement(archive.listJudgements(judge.roomId(), judge.question()), playerId)
                        == null) {
            HostReply refusal = explainRejectedJudgement(room, judge);
            primary.commitRecord(new LogRecord.ConfirmLeadership(), _ -> reply.accept(refusal));
        } else {
            commitRoomRecord(
                    judge.roomId(),
                    createJudgementRecord(judge),
                    effective -> reply.accept(finishJudgement(judge, effective)));
        }
    }

    /** A retry does not log its reason, which may have been erased. */
    private LogRecord createJudgementRecord(HostRequest.Judge judge) {
        return Judgements.findJudgement(
                                archive.listJudgements(judge.roomId(), judge.question()),
                                judge.playerId(),
                                judge.regrade())
                        == null
                ? new LogRecord.Judge(
                        judge.roomId(),
                        judge.question(),
                        judge.playerId(),
                        judge.reason(),
                        judge.actor(),
                        judge.regrade())
                : new LogRecord.ConfirmLeadership();
    }

    /** Releases the seat with the ban, and again after it, because joins are admitted until its commit. */
    private void setBan(HostRequest.SetBan ban, @Nullable String writeId, Consumer<HostReply> reply) {
        Runnable releaseSeat = () -> {
            if (ban.reason() != null) {
                evictMember(ban.roomId(), ban.playerId(), true);
            }
        };
        updateRoster(
                ban.roomId(),
                wrapRecord(writeId, new LogRecord.SetBan(ban.roomId(), ban.playerId(), ban.reason())),
                reply,
                releaseSeat);
        if (!mayBeClosed(ban.roomId())) {
            releaseSeat.run();
        }
    }

    /** Returns whether the room can be closed when a record that is proposed now applies. */
    private boolean mayBeClosed(String roomId) {
        Room room = state.findRoom(roomId);
        return (room != null && room.isClosed())
                || primary.hasPendingRecord(record -> record instanceof LogRecord.CloseRoom close
                        && close.roomId().equals(roomId));
    }

    /** A welcome awaits the commit of all earlier records, so exactly the later joins know of this eviction. */
    private void evictMember(String roomId, String playerId, boolean banned) {
        primary.removePlayer(roomId, playerId, banned);
        commitRoomRecord(roomId, new LogRecord.MarkEviction(roomId, playerId, banned), _ -> {});
    }

    private void releaseSeatIfBanned(String roomId, String playerId) {
        if (archive.getRoster().isBanned(roomId, playerId)) {
            evictMember(roomId, playerId, true);
        }
    }

    /** Proposes the release of the seat with the removal, so that no join comes between them, unless a close may refuse it. */
    private void removePlayer(HostRequest.RemovePlayer remove, @Nullable String writeId, Consumer<HostReply> reply) {
        Runnable releaseSeat = () -> evictMember(remove.roomId(), remove.playerId(), false);
        boolean mayBeRefused = mayBeClosed(remove.roomId());
        if (!mayBeRefused) {
            releaseSeat.run();
        }
        updateRoster(
                remove.roomId(),
                wrapRecord(writeId, new LogRecord.RemovePlayer(remove.roomId(), remove.playerId())),
                reply,
                mayBeRefused ? releaseSeat : () -> {});
    }

    private void updateRoster(String roomId, LogRecord record, Consumer<HostReply> reply, Runnable updateConnections) {
        commitRoomRecord(roomId, record, effective -> {
            if (effective) {
                updateConnections.run();
                primary.runAfterCommit(() -> reply.accept(DONE));
            } else {
                reply.accept(explainRejection(roomId));
            }
        });
    }

    private void commitAnnouncement(HostRequest.Announce request, @Nullable String writeId, Consumer<HostReply> reply) {
        String roomId = request.roomIds().getFirst();
        LogRecord record = switch (request) {
            case HostRequest.AnnounceMedia media -> new LogRecord.AnnounceMedia(roomId, media.urls());
            case HostRequest.SendMessage message -> new LogRecord.SendMessage(roomId, message.json());
        };
        commitRoomRecord(roomId, wrapRecord(writeId, record), effective -> {
            if (effective) {
                primary.sendAnnouncements(roomId);
            }
            reply.accept(effective ? DONE : explainRejection(roomId));
        });
    }

    private HostReply readMedia(String roomId) {
        return state.findRoom(roomId) == null
                ? explainRejection(roomId)
                : new HostReply.Media(archive.getRooms().readMedia(roomId), primary.getMediaProgress(roomId));
    }

    /** Runs {@code action} once a commit has confirmed that {@code question} was opened, and otherwise replies with the reason. */
    public void withQuestion(String roomId, int question, Consumer<HostReply> reply, Consumer<Room> action) {
        primary.commitRecord(new LogRecord.ConfirmLeadership(), _ -> {
            Room room = state.findRoom(roomId);
            if (room == null) {
                reply.accept(explainRejection(roomId));
            } else if (question > room.getLastQuestion()) {
                reply.accept(explainMissingQuestion(room));
            } else {
                action.accept(room);
            }
        });
    }

    private void closeQuestion(Room room, int question, Consumer<HostReply> reply) {
        primary.closeOpenQuestion(room.getId(), question);
        primary.runAfterCommit(() -> reply.accept(
                state.findOpenQuestion(room.getId(), question) == null
                        ? DONE
                        : new HostReply.Failure(HostReply.Reason.UNAVAILABLE)));
    }

    HostReply explainMissingQuestion(Room room) {
        return new HostReply.Failure(
                state.mayLackRecords(room.getId())
                        ? HostReply.Reason.DATA_MAY_BE_LOST
                        : HostReply.Reason.QUESTION_NOT_FOUND);
    }

    HostReply finishJudgement(HostRequest.Judge request, boolean effective) {
        if (effective) {
            playerEraser.invalidateProgress(request.roomId());
        }
        Room room = state.findRoom(request.roomId());
        StoredJudgement judgement = Judgements.findJudgement(
                archive.listJudgements(request.roomId(), request.question()), request.playerId(), request.regrade());
        if (room == null
                || judgement == null
                || !Objects.equals(judgement.regrade(), request.regrade())
                || request.question() > room.getLastQuestion()) {
            return room == null || room.isClosed()
                    ? explainRejection(request.roomId())
                    : explainRejectedJudgement(room, request);
        }
        RulingHeader header = archive.findRuling(room.getId(), request.question());
        if (header == null && judgement.playerId() == null) {
            primary.voidOpenQuestion(room.getId(), request.question());
        } else if (header == null) {
            primary.recordDisqualification(room.getId(), request.question(), requireNonNull(judgement.playerId()));
        } else { // Also for a retry, because the previous primary may have failed before its announcement.

            primary.announceOutcome(room.getId(), request.question());
        }
        return new HostReply.Judged(
                !effective, judgement, header == null ? null : header.summary().digest());
    }

    private HostReply explainRejectedJudgement(Room room, HostRequest.Judge request) {
        String playerId = request.playerId();
        if (request.regrade() != null && request.question() <= room.getLastQuestion()) {
            return new HostReply.Failure(
                    request.question() > room.getLastRuled()
                            ? HostReply.Reason.QUESTION_OPEN
                            : HostReply.Reason.REGRADE_CONFLICT);
        }
        if (playerId == null || request.question() > room.getLastQuestion()) {
            return explainMissingQuestion(room);
        }
        return new HostReply.Failure(
                Judgements.isParticipant(archive, room, request.question(), playerId)
                        ? HostReply.Reason.TOO_MANY_JUDGEMENTS
                        : HostReply.Reason.PLAYER_NOT_FOUND);
    }

    private void closeRoom(
            String roomId,
            boolean deletes,
            @Nullable String writeId,
            @Nullable String actor,
            Consumer<HostReply> reply) {
        primary.commitRecord(
                wrapRecord(writeId, new LogRecord.CloseRoom(roomId, canAppendToFeed(), actor)), effective -> {
                    if (effective) {
                        playerEraser.invalidateProgress(roomId);
                    }
                    Room room = state.findRoom(roomId);
                    if (room == null) {
                        reply.accept(deletes && archive.getRooms().isDeleted(roomId) ? DONE : explainRejection(roomId));
                    } else if (!room.isClosed()) {
                        reply.accept(new HostReply.Failure(
                                state.awaitsHostRelease(roomId)
                                        ? HostReply.Reason.RULING_UNRELEASED
                                        : HostReply.Reason.QUESTION_OPEN));
                    } else if (deletes) {
                        deleteClosedRoom(roomId, writeId, actor, reply);
                    } else {
                        primary.runAfterStandings(roomId, () -> removeAllMembers(roomId, () -> reply.accept(DONE)));
                    }
                });
    }

    /** A closed room admits nobody, so no record of its players can follow the deletion. */
    private void deleteClosedRoom(
            String roomId, @Nullable String writeId, @Nullable String actor, Consumer<HostReply> reply) {
        removeAllMembers(
                roomId,
                () -> shows.requireClosedShows(
                        roomId,
                        () -> primary.commitRecord(
                                wrapRecord(writeId, new LogRecord.DeleteRoom(roomId, canAppendToFeed(), actor)),
                                _ -> reply.accept(DONE)),
                        reply));
    }

    /** Takes one commit for each step, so that other rooms do not wait for a large one. */
    private void removeAllMembers(String roomId, Runnable completion) {
        primary.runAfterCommit(
                primary.removeSomeMembers(roomId) ? () -> removeAllMembers(roomId, completion) : completion);
    }

    private void checkDueExpiries() {
        long tick = archive.getRooms().readRetentionTick();
        List<RoomExpiry> dueExpiries = archive.getRooms().listExpiries(EXPIRIES_PER_ENTRY).stream()
                .filter(expiry -> expiry.dueTick() <= tick)
                // Like a host's close, an expiry waits for the end of the answer window.
                .filter(expiry -> !state.getWithheldRulings().awaitsWindow(expiry.roomId()))
                .toList();
        for (RoomExpiry expiry : dueExpiries) {
            primary.commitRecord(new LogRecord.ExpireRoom(expiry), expired -> {
                Room room = state.findRoom(expiry.roomId());
                if (expired) {
                    shows.sendToPartitions(
                            expiry.roomId(),
                            HostRequest.DeleteRoom::new,
                            () -> deleteClosedRoom(expiry.roomId(), null, null, _ -> {}));
                } else if (room != null && room.isClosed()) {
                    shows.sendToPartitions(
                            room.getId(), HostRequest.CloseRoom::new, () -> removeAllMembers(room.getId(), () -> {}));
                }
            });
        }
        if (dueExpiries.size() == EXPIRIES_PER_ENTRY) {
            primary.runAfterCommit(this::checkDueExpiries);
        }
    }
}
