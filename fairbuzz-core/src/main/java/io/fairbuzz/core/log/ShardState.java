package io.fairbuzz.core.log;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.FeedItem;
import io.fairbuzz.core.archive.RestorePage;
import io.fairbuzz.core.archive.RoomHeader;
import io.fairbuzz.core.archive.RosterStore;
import io.fairbuzz.core.archive.RulingHeader;
import io.fairbuzz.core.archive.WriteOutcomeStore;
import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.Encodable;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.RefusalReason;
import io.fairbuzz.core.model.ResetEpochs;
import io.fairbuzz.core.model.RulingSummary;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state machine of one shard. It reads no clock and has the last word: a record that contradicts the
 * log before it has no effect. An exception means that this replica has diverged and must stop.
 */
public final class ShardState {
    private static final int ROOM_SEAT_CAP = 500;

    private final Archive archive;
    private final Feed feed;
    private final RoomLifecycle lifecycle;
    private final Judgements judgements;
    private final PlayerErasures erasures;
    private final WithheldRulings withheldRulings;
    private final RoomChanges roomChanges = new RoomChanges();

    /** The rooms with a seat or an open question. All others exist only in the archive. */
    private final Map<String, Room> liveRooms = new LinkedHashMap<>();

    private int seatCount;
    private int cappedSeatCount;
    private int openQuestionCount;
    private long openQuestionBytes;
    private boolean clientsDeparted;

    /** Resumes from the last {@link #saveLiveState}, after which the store must not have been written. */
    public ShardState(Archive archive) {
        archive.discardUnfinishedWrites();
        this.archive = archive;
        this.feed = new Feed(archive);
        this.lifecycle = new RoomLifecycle(archive.getRooms(), feed);
        this.judgements = new Judgements(archive, feed, lifecycle);
        this.erasures = new PlayerErasures(archive);
        this.withheldRulings = new WithheldRulings(archive.getWithheldRulings());
        BinaryReader reader = archive.findLiveState();
        if (reader != null) {
            int formatVersion = Archive.readFormatVersion("the shard's store", reader);
            feed.extendTo(reader.readLong());
            reader.readList(source -> Room.read(source, formatVersion, archive.getRooms()))
                    .forEach(room -> liveRooms.put(room.getId(), room));
            liveRooms.values().forEach(room -> countRoom(room, 1));
            if (formatVersion == 1) {
                liveRooms.values().forEach(this::migrateRoom);
                archive.getRosterMigration().addDepartedPlayers();
            }
        }
    }

    /** Writes the heap state to the store, which is then a complete snapshot. */
    public void saveLiveState() {
        captureSnapshot().completeStore();
    }

    /** Returns what the store now lacks to be a complete snapshot. It copies references, and encodes nothing. */
    public Archive.Snapshot captureSnapshot() {
        long feedLength = feed.getLength();
        List<Encodable> rooms =
                liveRooms.values().stream().map(Room::captureState).toList();
        return archive.captureSnapshot(writer -> writer.writeNumber(feedLength).writeList(rooms));
    }

    /** Applies a committed record and returns whether it took effect. */
    public boolean applyRecord(LogRecord record) {
        return applyRecord(record, RankingBuilder::computeRanking);
    }

    /** Like {@link #applyRecord(LogRecord)}. Through {@code ranker}, the primary supplies the ranking that it has computed already. */
    public boolean applyRecord(LogRecord record, BiFunction<LogRecord.Ruling, Question, Ranking> ranker) {
        roomChanges.observeRecord(record);
        return switch (record) {
            case LogRecord.CreateRoom create -> lifecycle.createRoom(create);
            case LogRecord.SeatPlayer seat -> updateRoom(seat.roomId(), room -> seatPlayer(room, seat));
            case LogRecord.MarkPresence mark ->
                updateRoom(
                        mark.roomId(),
                        room -> updateSeat(
                                room, mark.playerId(), seat -> seat.withPresence(mark.away(), mark.hedged())));
            case LogRecord.MarkSessionEnd mark ->
                updateRoom(
                        mark.roomId(),
                        room -> updateSeat(room, mark.playerId(), seat -> seat.withSessionEnded(mark.ended())));
            case LogRecord.MarkDeparture mark -> {
                clientsDeparted = mark.departed();
                yield true;
            }
            case LogRecord.UnseatPlayer unseat ->
                updateRoom(unseat.roomId(), room -> unseatPlayer(room, unseat.playerId()));
            case LogRecord.OpenQuestion open -> updateRoom(open.roomId(), room -> openQuestion(room, open));
            case LogRecord.BindAnswer answer -> bindAnswer(answer);
            case LogRecord.BindPass pass -> {
                Question question = findOpenQuestion(pass.roomId(), pass.question());
                yield question != null && question.bindPass(pass.playerId());
            }
            case LogRecord.MarkPromptWithheld mark -> {
                Question question = findOpenQuestion(mark.roomId(), mark.question());
                yield question != null && question.setPromptWithheld(mark.playerId(), mark.withheld());
            }
            case LogRecord.Ruling ruling -> updateRoom(ruling.roomId(), room -> closeQuestion(room, ruling, ranker));
            case LogRecord.ReleaseRuling release ->
                withheldRulings.releaseQuestion(release.roomId(), release.question());
            case LogRecord.ConfirmLeadership _ -> false;
            case LogRecord.MarkClock _ -> true;
            case LogRecord.MarkServedTime mark -> findOpenQuestion(mark.roomId(), mark.question()) != null;
            case LogRecord.MarkFirstPrompt mark -> findOpenQuestion(mark.roomId(), mark.question()) != null;
            case LogRecord.ImportValues values -> {
                feed.extendTo(archive.importValues(values.values()));
                yield true;
            }
            case LogRecord.ImportPage next -> importPage(next.page());
            case LogRecord.MarkHistoryLoss loss -> markHistoryLoss(loss);
            case LogRecord.MergeRoster merge -> archive.getRosterMerge().applyPage(merge.page());
            case LogRecord.MigrateRoster migrate -> {
                archive.getRosterMigration().applyPage(migrate.page(), this::hasSeat);
                yield true;
            }
            case LogRecord.IdentifiedWrite write -> {
                boolean effective = applyRecord(write.record(), ranker);
                if (effective) {
                    archive.getWriteOutcomes().addOutcome(write.writeId(), WriteOutcomeStore.APPLIED);
                }
                yield effective;
            }
            case LogRecord.RefuseWrite refusal ->
                archive.getWriteOutcomes().addOutcome(refusal.writeId(), refusal.reason());
            case LogRecord.ClaimRoomId claim -> lifecycle.claimRoomId(claim);
            case LogRecord.InvitePlayers invite ->
                updateRoster(
                        invite.roomId(),
                        roster -> invite.playerIds()
                                .forEach(playerId -> roster.addInvitation(invite.roomId(), playerId)));
            case LogRecord.SetBan ban ->
                updateRoster(ban.roomId(), roster -> roster.setBan(ban.roomId(), ban.playerId(), ban.reason()));
            case LogRecord.RemovePlayer remove ->
                updateRoster(remove.roomId(), roster -> roster.removePlayer(remove.roomId(), remove.playerId()));
            case LogRecord.MarkEviction mark ->
                updateRoster(
                        mark.roomId(), roster -> roster.addEviction(mark.roomId(), mark.playerId(), mark.banned()));
            case LogRecord.Judge judge ->
                updateRoom(judge.roomId(), room -> !room.isClosed() && judgements.addJudgement(room, judge));
            case LogRecord.AnnounceMedia media -> updateRoom(media.roomId(), room -> announceMedia(room, media.urls()));
            case LogRecord.CloseRoom close ->
                updateRoom(
                        close.roomId(), room -> !isWithheld(room) && lifecycle.closeRoom(room, close.appendsToFeed()));
            case LogRecord.DeleteRoom delete -> deleteRoom(delete);
            case LogRecord.StartPlayerErasure start ->
                erasures.startErasure(findRoom(start.roomId()), start.playerId());
            case LogRecord.RestartPlayerErasure restart ->
                erasures.restartErasure(restart.roomId(), restart.playerId());
            case LogRecord.ContinuePlayerErasure step -> erasures.continueErasure(findRoom(step.roomId()), step);
            case LogRecord.AdvanceRetentionClock _ -> {
                lifecycle.advanceClock();
                yield true;
            }
            case LogRecord.ExpireRoom expire ->
                lifecycle.expireRoom(findRoom(expire.expiry().roomId()), expire.expiry());
            case LogRecord.CheckExpiry check ->
                lifecycle.checkExpiry(findRoom(check.expiry().roomId()), check);
        };
    }

    public @Nullable Room findRoom(String roomId) {
        Room room = liveRooms.get(roomId);
        if (room != null) {
            return room;
        }
        RoomHeader header = archive.getRooms().findHeader(roomId);
        return header == null ? null : new Room(roomId, header);
    }

    /** Returns null unless the room has a seat or an open question. Reads no store. */
    public @Nullable Room findLiveRoom(String roomId) {
        return liveRooms.get(roomId);
    }

    public @Nullable Question findOpenQuestion(String roomId, int number) {
        Room room = liveRooms.get(roomId);
        return room == null ? null : room.findOpenQuestion(number);
    }

    /** Returns the last ruled question that can have opened while the player had a seat, or 0. */
    public int findLastRuledQuestion(Room room, String playerId) {
        Seat seat = room.findSeat(playerId);
        int question = room.getLastRuled();
        if (question > 0 && (seat == null || seat.firstQuestion() > question)) {
            question = Math.min(question, archive.findDeparture(room.getId(), playerId));
        }
        return question;
    }

    public WithheldRulings getWithheldRulings() {
        return withheldRulings;
    }

    /** Returns the number of the room's question that is ruled but not released, or 0. */
    public int findWithheldRuling(String roomId) {
        int question = withheldRulings.findQuestion(roomId);
        return question > 0 && findOpenQuestion(roomId, question) == null ? question : 0;
    }

    public Collection<Room> getLiveRooms() {
        return Collections.unmodifiableCollection(liveRooms.values());
    }

    public int getSeatCount() {
        return seatCount;
    }

    /** Counts at most 500 seats of each room. This predicts the entries of a burst, to which a large room adds only two. */
    public int getCappedSeatCount() {
        return cappedSeatCount;
    }

    /** Returns whether the last client that a primary heard has departed. Snapshots omit this, because false only lengthens waits. */
    public boolean haveClientsDeparted() {
        return clientsDeparted;
    }

    public int getOpenQuestionCount() {
        return openQuestionCount;
    }

    public long getOpenQuestionBytes() {
        return openQuestionBytes;
    }

    /** Returns how many late winners this instance has appended to the feed. */
    public long getLateWinnerCount() {
        return feed.getLateWinnerCount();
    }

    public RoomChanges getRoomChanges() {
        return roomChanges;
    }

    public Archive getArchive() {
        return archive;
    }

    /** Returns the last position of the feed, which also counts judgements and room events. */
    public long getRulingCount() {
        return feed.getLength();
    }

    /** Returns the epoch of the last marked loss of history, or 0. For any thread. */
    public long getEpoch() {
        return feed.getEpoch();
    }

    /** Returns whether a group in {@code term} has been recovered since the last marked loss. The state must not be served then. */
    public boolean hasUnmarkedLoss(long term) {
        return ResetEpochs.getEpoch(term) > getEpoch();
    }

    /** Returns whether a lost history may hold later records of the room, or its creation. Requires that it is not deleted. For any thread. */
    public boolean mayLackRecords(String roomId) {
        if (getEpoch() == 0) {
            return false;
        }
        RoomHeader header = archive.getRooms().findHeader(roomId);
        return header == null || feed.mayLackRecords(header);
    }

    /** Returns whether the room takes further players and questions. */
    public boolean isPlayable(Room room) {
        return !room.isClosed() && !feed.mayLackRecords(room.header);
    }

    /** The lost history may have ruled an open question with further answers, so that question never gets a ruling. */
    private boolean markHistoryLoss(LogRecord.MarkHistoryLoss loss) {
        if (loss.epoch() <= getEpoch()) {
            return false;
        }
        feed.startEpoch(loss.epoch(), loss.addsFeedGap(), loss.feedOffset());
        for (String roomId : List.copyOf(liveRooms.keySet())) {
            updateRoom(roomId, room -> {
                room.openQuestion = null;
                List.copyOf(room.getSeats()).forEach(seat -> unseatPlayer(room, seat.playerId()));
                return true;
            });
        }
        return true;
    }

    /** Stores what format 1 held only in the live state. */
    private void migrateRoom(Room room) {
        room.seats.forEach(seat -> archive.getRoster().markJoined(room.getId(), seat.playerId()));
        if (room.openQuestion != null) {
            archive.putQuestionBody(room.getId(), room.openQuestion.getNumber(), room.openQuestion.getSettings());
        }
    }

    private boolean importPage(RestorePage page) {
        if (!archive.getRestore().isNextPage(page)) {
            return false;
        }
        feed.extendTo(archive.importValues(page.values()));
        archive.getRestore().recordPage(page, feed.getLength());
        feed.loadResumePosition();
        lifecycle.loadClock();
        return true;
    }

    public boolean hasSeat(String roomId, String playerId) {
        Room room = liveRooms.get(roomId);
        return room != null && room.findSeat(playerId) != null;
    }

    private boolean updateRoster(String roomId, Consumer<RosterStore> update) {
        return updateRoom(roomId, room -> {
            if (isPlayable(room)) {
                update.accept(archive.getRoster());
            }
            return isPlayable(room);
        });
    }

    private boolean announceMedia(Room room, List<String> urls) {
        if (isPlayable(room)) {
            archive.getRooms().putMedia(room.getId(), urls);
        }
        return isPlayable(room);
    }

    private boolean deleteRoom(LogRecord.DeleteRoom delete) {
        Room room = findRoom(delete.roomId());
        if (room == null || !room.isClosed()) {
            return false;
        }
        countRoom(room, -1);
        liveRooms.remove(room.getId());
        QuestionSettings last = archive.findStoredBody(room.getId(), room.getLastRuled());
        lifecycle.deleteRoom(room.getId(), delete.appendsToFeed());
        // Only protocol version 5 withholds, so an earlier release's log replays unchanged.
        if (last != null && last.withholding() != null) {
            archive.getRooms().putRevealedQuestion(room.getId(), room.getLastRuled());
        }
        return true;
    }

    private boolean updateRoom(String roomId, Predicate<Room> update) {
        Room room = findRoom(roomId);
        if (room == null) {
            return false;
        }
        countRoom(room, -1);
        boolean effective = update.test(room);
        countRoom(room, 1);
        if (room.isIdle()) {
            liveRooms.remove(roomId);
            if (effective) {
                lifecycle.recordActivity(room);
            }
        } else {
            liveRooms.putIfAbsent(room.getId(), room);
        }
        return effective;
    }

    private void countRoom(Room room, int sign) {
        seatCount += sign * room.seats.size();
        cappedSeatCount += sign * Math.min(room.seats.size(), ROOM_SEAT_CAP);
        if (room.openQuestion != null) {
            openQuestionCount += sign;
            openQuestionBytes += sign * room.openQuestion.getSettings().estimateHeapBytes();
        }
    }

    private boolean seatPlayer(Room room, LogRecord.SeatPlayer record) {
        archive.getRoster().markJoined(room.getId(), record.playerId());
        Seat seat = room.seats.get(record.playerId());
        room.seats.put(
                record.playerId(),
                seat == null
                        ? new Seat(
                                record.playerId(),
                                room.getLastQuestion() + 1,
                                record.sessionHash(),
                                List.of(),
                                false,
                                false,
                                false)
                        : seat.withSession(record.sessionHash()));
        return true;
    }

    private static boolean updateSeat(Room room, String playerId, UnaryOperator<Seat> update) {
        Seat seat = room.seats.get(playerId);
        if (seat != null) {
            room.seats.put(playerId, update.apply(seat));
        }
        return seat != null;
    }

    private boolean unseatPlayer(Room room, String playerId) {
        Seat seat = room.seats.removePlayer(playerId);
        if (seat != null && seat.firstQuestion() <= room.getLastQuestion()) {
            archive.putDeparture(room.getId(), playerId, room.getLastQuestion());
        }
        return seat != null;
    }

    private boolean openQuestion(Room room, LogRecord.OpenQuestion open) {
        if (!isPlayable(room)
                || room.openQuestion != null
                || isWithheld(room)
                || open.question() != room.getLastRuled() + 1) {
            return false;
        }
        room.openQuestion = Question.open(open.question(), open.settings(), room.seats);
        archive.putQuestionBody(room.getId(), open.question(), open.settings());
        if (open.settings().withholding() != null) {
            withheldRulings.addQuestion(room.getId(), open.question());
        }
        return true;
    }

    private boolean isWithheld(Room room) {
        return withheldRulings.findQuestion(room.getId()) > 0;
    }

    private boolean bindAnswer(LogRecord.BindAnswer answer) {
        Question question = findOpenQuestion(answer.roomId(), answer.question());
        if (question != null) {
            return question.bindAnswer(answer.playerId(), answer.judged());
        }
        Room room = findRoom(answer.roomId());
        if (answer.judged().refusal() != RefusalReason.LATE
                || room == null
                || archive.findLateAnswer(answer.roomId(), answer.question(), answer.playerId()) != null) {
            return false;
        }
        archive.putLateAnswer(answer.roomId(), answer.question(), answer.playerId(), answer.judged());
        RulingHeader header = archive.findRuling(answer.roomId(), answer.question());
        if (header != null && !room.isClosed()) {
            LateWinners.load(archive, header).reportAnswer(answer.playerId(), answer.judged(), feed);
        }
        return true;
    }

    private boolean closeQuestion(
            Room room, LogRecord.Ruling ruling, BiFunction<LogRecord.Ruling, Question, Ranking> ranker) {
        Question question = room.findOpenQuestion(ruling.question());
        if (question == null || question.getAnswerCount() != ruling.answerCount()) {
            return false;
        }
        Ranking ranking = ranker.apply(ruling, question);
        RulingSummary summary = ranking.getShared().summary();
        if (!summary.digest().equals(ruling.digest()) || summary.cutoffMicros() != ruling.cutoffMicros()) {
            throw new IllegalStateException("this replica computed " + summary + ", but the log holds " + ruling);
        }
        RulingHeader header = new RulingHeader(
                summary,
                ruling.evidence(),
                question.getSettings().bodyHash(),
                ranking.getResults().size(),
                ruling.format() == Ranking.INCOMPLETE_FORMAT);
        archive.putRuling(header, ranking);
        feed.appendItem(new FeedItem(FeedItem.Type.RULING, room.getId(), ruling.question(), 0));
        room.openQuestion = null;
        lifecycle.updateHeader(room, room.header.withLastRuled(ruling.question()));
        if (room.header.lastJudgedWhileOpen() == ruling.question()) {
            judgements.completeEarlyJudgements(header);
        }
        return true;
    }
}
