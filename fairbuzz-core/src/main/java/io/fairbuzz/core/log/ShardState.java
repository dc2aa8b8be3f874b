package io.fairbuzz.core.log;

import static java.util.Objects.requireNonNull;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.FeedItem;
import io.fairbuzz.core.archive.RestorePage;
import io.fairbuzz.core.archive.RoomExpiry;
import io.fairbuzz.core.archive.RoomHeader;
import io.fairbuzz.core.archive.RosterStore;
import io.fairbuzz.core.archive.RulingHeader;
import io.fairbuzz.core.archive.WriteOutcomeStore;
import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.Encodable;
import io.fairbuzz.core.model.CloseEvidence;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.RefusalReason;
import io.fairbuzz.core.model.ResetEpochs;
import io.fairbuzz.core.model.Reveal;
import io.fairbuzz.core.model.RoomIds;
import io.fairbuzz.core.model.RulingSummary;
import io.fairbuzz.core.model.ShowLink;
import io.fairbuzz.core.model.ShowRuling;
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
    private final ShowRoots showRoots;
    private final ShowParts showParts;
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
        archive.loadSnapshot();
        this.archive = archive;
        this.withheldRulings = new WithheldRulings(archive);
        this.feed = new Feed(archive, withheldRulings);
        this.lifecycle = new RoomLifecycle(archive.getRooms(), feed);
        this.judgements = new Judgements(archive, feed, lifecycle);
        this.erasures = new PlayerErasures(archive);
        this.showRoots = new ShowRoots(archive, lifecycle, withheldRulings);
        this.showParts = new ShowParts(archive, feed, judgements);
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

    /** Call before the records of each entry, with its {@link LogEntry#epochMillis}. */
    public void setEntryTime(long epochMillis) {
        feed.setEntryTime(epochMillis);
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
            case LogRecord.MarkFaultLoss mark ->
                updateRoom(
                        mark.roomId(),
                        room -> updateSeat(room, mark.playerId(), seat -> seat.withLostToFault(mark.lost())));
            case LogRecord.MarkDeparture mark -> {
                clientsDeparted = mark.departed();
                yield true;
            }
            case LogRecord.UnseatPlayer unseat ->
                updateRoom(unseat.roomId(), room -> unseatPlayer(room, unseat.playerId()));
            case LogRecord.ReleaseSeat release ->
                updateRoom(release.roomId(), room -> releaseSeat(room, release.playerId()));
            case LogRecord.OpenQuestion open -> updateRoom(open.roomId(), room -> openQuestion(room, open));
            case LogRecord.BindAnswer answer -> bindAnswer(answer);
            case LogRecord.BindPass pass -> {
                Question question = findOpenQuestion(pass.roomId(), pass.question());
                yield question != null && question.bindPass(pass.playerId());
            }
            case LogRecord.MarkTimeout mark -> {
                Question question = findOpenQuestion(mark.roomId(), mark.question());
                yield question != null && question.setTimeout(mark.playerId(), mark.timeout());
            }
            case LogRecord.MarkPromptWithheld mark -> {
                Question question = findOpenQuestion(mark.roomId(), mark.question());
                yield question != null && question.setPromptWithheld(mark.playerId(), mark.withheld());
            }
            case LogRecord.Ruling ruling -> updateRoom(ruling.roomId(), room -> closeQuestion(room, ruling, ranker));
            case LogRecord.ReleaseRuling release -> releaseRuling(release.roomId(), release.question());
            case LogRecord.ShowRecord show -> applyShowRecord(show);
            case LogRecord.ConfirmLeadership _ -> false;
            case LogRecord.MarkClock _ -> true;
            case LogRecord.MarkServedTime mark -> findOpenQuestion(mark.roomId(), mark.question()) != null;
            case LogRecord.MarkFirstPrompt mark -> findOpenQuestion(mark.roomId(), mark.question()) != null;
            case LogRecord.MarkRejoin mark -> findOpenQuestion(mark.roomId(), mark.question()) != null;
            case LogRecord.ImportValues values -> {
                feed.extendTo(archive.importValues(values.values()));
                yield true;
            }
            case LogRecord.ImportPage next -> importPage(next.page());
            case LogRecord.MarkArchived mark -> {
                boolean isInFeed = mark.position() <= feed.getLength();
                if (isInFeed) {
                    archive.getJournal().markArchived(mark.position());
                }
                yield isInFeed;
            }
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
            case LogRecord.Judge judge -> updateRoom(judge.roomId(), room -> judgeQuestion(room, judge));
            case LogRecord.AnnounceMedia media ->
                updatePlayableRoom(media.roomId(), () -> archive.getRooms().putMedia(media.roomId(), media.urls()));
            case LogRecord.SendMessage message ->
                updatePlayableRoom(
                        message.roomId(), () -> archive.getRooms().putMessage(message.roomId(), message.json()));
            case LogRecord.SetJoinCode set ->
                updateRoom(set.roomId(), room -> isPlayable(room) && Guests.setCode(archive, set));
            case LogRecord.AddGuest add ->
                updateRoom(add.roomId(), room -> isPlayable(room) && Guests.addGuest(archive, add));
            case LogRecord.CloseRoom close -> updateRoom(close.roomId(), room -> closeRoom(room, close));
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
            case LogRecord.ExpireRoom expire -> expireRoom(expire.expiry());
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

    /** Returns whether the room's last ruling awaits the host's release. */
    public boolean awaitsHostRelease(String roomId) {
        return withheldRulings.awaitsHost(roomId) && findWithheldRuling(roomId) > 0;
    }

    /** Returns whether {@code question} is one room's part of a show's question. */
    public boolean isPartOfShow(String roomId, int question) {
        Question open = findOpenQuestion(roomId, question);
        if (open != null) {
            return open.getSettings().getShowLink() != null && !RoomIds.isShow(roomId);
        }
        RulingHeader header = archive.findRuling(roomId, question);
        return header != null && header.isSeal();
    }

    /** Returns whether an erasure of the player could change the result of the room's last question. */
    public boolean isInUndecidedQuestion(Room room, String playerId) {
        return PlayerErasures.isUndecided(archive, room, playerId);
    }

    public ShowRoots getShowRoots() {
        return showRoots;
    }

    public ShowParts getShowParts() {
        return showParts;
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

    /** Returns whether the last client from which a primary received a frame has departed. Snapshots omit this, because false only lengthens waits. */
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
    public long getFeedLength() {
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
                // No release follows a question without a ruling.
                if (room.openQuestion != null && room.openQuestion.getSettings().awaitsRelease()) {
                    withheldRulings.releaseQuestion(roomId, room.getLastQuestion());
                }
                room.openQuestion = null;
                List.copyOf(room.getSeats()).forEach(seat -> unseatPlayer(room, seat.playerId()));
                return true;
            });
        }
        showRoots
                .listPendingShows()
                .forEach(showId -> showRoots.dropQuestions(
                        showId, requireNonNull(findRoom(showId)).getLastRuled()));
        return true;
    }

    private boolean applyShowRecord(LogRecord.ShowRecord record) {
        return switch (record) {
            case LogRecord.CreateShow create -> showRoots.createShow(create);
            case LogRecord.ScheduleShowQuestion schedule ->
                updateRoom(
                        requireNonNull(schedule.settings().getShowLink()).showId(),
                        root -> isPlayable(root) && showRoots.scheduleQuestion(root, schedule.settings()));
            case LogRecord.CancelShowQuestion cancel ->
                updateRoom(cancel.showId(), root -> showRoots.cancelQuestion(root, cancel.question()));
            case LogRecord.CloseShowQuestion close ->
                updateRoom(close.showId(), root -> showRoots.closeQuestion(root, close.question()));
            case LogRecord.RuleShow rule ->
                updateRoom(rule.ruling().summary().roomId(), root -> ruleShow(root, rule.ruling()));
            case LogRecord.DisqualifyInShow judge -> updateRoom(judge.showId(), root -> disqualifyInShow(root, judge));
            case LogRecord.MarkShowDelivered mark ->
                updateRoom(mark.showId(), root -> showRoots.markDelivered(root, mark));
            case LogRecord.RepeatShowDelivery repeat ->
                updateRoom(repeat.showId(), root -> showRoots.repeatDelivery(root, repeat.question()));
            case LogRecord.SkipShowQuestion skip -> findRoom(skip.roomId()) != null && showParts.skipQuestion(skip);
            case LogRecord.StoreShowRanks store ->
                findRoom(store.ranks().roomId()) != null && showParts.storeRanks(store);
            case LogRecord.ApplyShowVerdict apply -> {
                apply.roomIds()
                        .forEach(roomId -> updateRoom(roomId, room -> showParts.applyVerdict(room, apply.verdict())));
                yield true;
            }
        };
    }

    private boolean ruleShow(Room root, ShowRuling ruling) {
        Question question = root.findOpenQuestion(ruling.summary().question());
        if (question == null) {
            return false;
        }
        ShowLink link = requireNonNull(question.getSettings().getShowLink());
        RulingHeader header = new RulingHeader(
                ruling.summary(),
                ruling.evidence(),
                question.getSettings().bodyHash(),
                0,
                ruling.evidence().reason() == CloseEvidence.Reason.TIME_LIMIT,
                link,
                ruling.margin());
        archive.putShowRuling(header, ruling);
        finishQuestion(root, question, header);
        if (!link.onRelease()) {
            feed.releaseQuestion(root.getId(), link.question());
        }
        showRoots.observeChange(root.getId(), link.question());
        return true;
    }

    private boolean disqualifyInShow(Room root, LogRecord.DisqualifyInShow judge) {
        boolean effective =
                !root.isClosed() && judgements.addShowDisqualification(root, judge.question(), judge.judgement());
        if (effective) {
            showRoots.observeChange(root.getId(), judge.question());
        }
        return effective;
    }

    private boolean judgeQuestion(Room room, LogRecord.Judge judge) {
        boolean effective = !room.isClosed()
                && !isPartOfShow(room.getId(), judge.question())
                && judgements.addJudgement(room, judge);
        if (effective) {
            showRoots.observeChange(room.getId(), judge.question());
        }
        return effective;
    }

    private boolean releaseRuling(String roomId, int question) {
        boolean effective = feed.releaseQuestion(roomId, question);
        if (effective) {
            showRoots.observeChange(roomId, question);
        }
        return effective;
    }

    private boolean closeRoom(Room room, LogRecord.CloseRoom close) {
        boolean effective = !isWithheld(room) && lifecycle.closeRoom(room, close.appendsToFeed(), close.actor());
        if (effective) {
            showRoots.dropQuestions(room.getId(), room.getLastRuled());
        }
        return effective;
    }

    /** A show's unfinished question counts as activity, because other rooms depend on this one. */
    private boolean expireRoom(RoomExpiry expiry) {
        Room room = findRoom(expiry.roomId());
        if (room != null
                && (withheldRulings.belongsToShow(room.getId())
                        || !showRoots.getPendingQuestions(room.getId()).isEmpty())) {
            lifecycle.recordActivity(room);
        }
        return lifecycle.expireRoom(room, expiry);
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
        withheldRulings.loadQuestions();
        if (!withheldRulings.getQuestionsByRoom().isEmpty()) {
            showParts.observeImport();
        }
        if (page.isLast()) {
            showRoots.repeatJudgedDeliveries(this::findRoom);
        }
        return true;
    }

    public boolean hasSeat(String roomId, String playerId) {
        Room room = liveRooms.get(roomId);
        return room != null && room.findSeat(playerId) != null;
    }

    private boolean updateRoster(String roomId, Consumer<RosterStore> update) {
        return updatePlayableRoom(roomId, () -> update.accept(archive.getRoster()));
    }

    private boolean updatePlayableRoom(String roomId, Runnable update) {
        return updateRoom(roomId, room -> {
            if (isPlayable(room)) {
                update.run();
            }
            return isPlayable(room);
        });
    }

    private boolean deleteRoom(LogRecord.DeleteRoom delete) {
        Room room = findRoom(delete.roomId());
        if (room == null || !room.isClosed()) {
            return false;
        }
        countRoom(room, -1);
        liveRooms.remove(room.getId());
        showRoots.dropQuestions(room.getId(), 0);
        // Only an expiry closes a room whose ruling awaits the host's release.
        if (withheldRulings.awaitsRelease(room.getId(), room.getLastRuled())) {
            withheldRulings.releaseQuestion(room.getId(), room.getLastRuled());
        }
        // A ruling of protocol version 5 does not set lastWithheld.
        QuestionSettings last = archive.findStoredBody(room.getId(), room.getLastRuled());
        int lastWithheld =
                last != null && last.withholding() != null ? room.getLastRuled() : room.header.lastWithheld();
        lifecycle.deleteRoom(room.getId(), lastWithheld, delete.appendsToFeed(), delete.actor());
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

    private boolean releaseSeat(Room room, String playerId) {
        Seat seat = room.findSeat(playerId);
        if (seat != null && isPlayable(room)) {
            archive.getRoster().getSessions().addReleasedSessions(room.getId(), playerId, seat.listSessions());
        }
        return unseatPlayer(room, playerId);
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
        boolean isRoot = RoomIds.isShow(room.getId());
        QuestionSettings settings = isRoot ? showRoots.findScheduledBody(open) : open.settings();
        if (settings == null) {
            return false;
        }
        Question question = Question.open(open.question(), settings, room.seats);
        ShowLink link = settings.getShowLink();
        if (link != null && !isRoot && !showParts.addQuestion(room.getId(), question, link)) {
            return false;
        }
        room.openQuestion = question;
        archive.putQuestionBody(room.getId(), open.question(), settings);
        String standingsId = settings.findStandingsId(room.getId());
        if (standingsId != null) {
            archive.putLastStandings(room.getId(), standingsId);
        }
        if (settings.withholding() != null) {
            withheldRulings.addQuestion(room.getId(), open.question(), settings.withholding());
        }
        showRoots.observeChange(room.getId(), open.question());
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
                ruling.format() == Ranking.INCOMPLETE_FORMAT,
                question.getSettings().getShowLink(),
                RulingHeader.recordsMargins(ruling.evidence()) ? ranking.getMargin() : null);
        archive.putRuling(header, ranking);
        Reveal reveal = ranking.getShared().reveal();
        if (reveal != null) {
            archive.putReveal(room.getId(), ruling.question(), reveal);
        }
        finishQuestion(room, question, header);
        showParts.observeRuling(header);
        return true;
    }

    private void finishQuestion(Room room, Question question, RulingHeader header) {
        int number = question.getNumber();
        feed.appendItem(new FeedItem(FeedItem.Type.RULING, room.getId(), number, 0));
        room.openQuestion = null;
        RoomHeader ruled = room.header.withLastRuled(number);
        boolean recordsWithheld = question.getSettings().withholding() != null
                && header.evidence().sinceVersion6();
        lifecycle.updateHeader(room, recordsWithheld ? ruled.withLastWithheld(number) : ruled);
        if (room.header.lastJudgedWhileOpen() == number) {
            judgements.completeEarlyJudgements(header);
        }
    }
}
