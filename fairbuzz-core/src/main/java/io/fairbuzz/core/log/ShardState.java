package io.fairbuzz.core.log;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.RoomHeader;
import io.fairbuzz.core.archive.RulingHeader;
import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.model.RefusalReason;
import io.fairbuzz.core.model.RulingSummary;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state machine of one shard. It reads no clock and has the last word: a record that contradicts the
 * log before it has no effect. An exception means that this replica has diverged and must stop.
 */
public final class ShardState {
    private final Archive archive;

    /** The rooms with a seat or an open question. All others exist only in the archive. */
    private final Map<String, Room> liveRooms = new LinkedHashMap<>();

    private long rulingCount;
    private int seatCount;
    private int openQuestionCount;

    /** Resumes from the last {@link #saveLiveState}, after which the store must not have been written. */
    public ShardState(Archive archive) {
        this.archive = archive;
        BinaryReader reader = archive.findLiveState();
        if (reader != null) {
            rulingCount = reader.readLong();
            reader.readList(Room::read).forEach(room -> liveRooms.put(room.getId(), room));
            liveRooms.values().forEach(room -> countRoom(room, 1));
        }
    }

    /** Writes the heap state to the store, which is then a complete snapshot. */
    public void saveLiveState() {
        archive.putLiveState(writer -> writer.writeNumber(rulingCount).writeList(liveRooms.values()));
    }

    /** Applies a committed record and returns whether it took effect. */
    public boolean applyRecord(LogRecord record) {
        return applyRecord(record, Ranking::compute);
    }

    /** Like {@link #applyRecord(LogRecord)}. Through {@code ranker}, the primary supplies the ranking that it has computed already. */
    public boolean applyRecord(LogRecord record, BiFunction<LogRecord.Ruling, Question, Ranking> ranker) {
        return switch (record) {
            case LogRecord.CreateRoom create -> createRoom(create);
            case LogRecord.SeatPlayer seat -> updateRoom(seat.roomId(), room -> seatPlayer(room, seat));
            case LogRecord.MarkPresence mark ->
                updateRoom(
                        mark.roomId(),
                        room -> room.seats.computeIfPresent(
                                        mark.playerId(), (_, seat) -> seat.withPresence(mark.away(), mark.hedged()))
                                != null);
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
            case LogRecord.ConfirmLeadership _ -> false;
            case LogRecord.MarkClock _ -> true;
            case LogRecord.ImportValues values -> {
                rulingCount = Math.max(rulingCount, archive.importValues(values.values()));
                yield true;
            }
        };
    }

    public @Nullable Room findRoom(String roomId) {
        Room room = liveRooms.get(roomId);
        if (room != null) {
            return room;
        }
        RoomHeader header = archive.findRoom(roomId);
        return header == null ? null : new Room(roomId, header);
    }

    public @Nullable Question findOpenQuestion(String roomId, int number) {
        Room room = liveRooms.get(roomId);
        return room == null ? null : room.findOpenQuestion(number);
    }

    /** Returns the ruling of the last closed question that can have opened while the player had a seat. */
    public @Nullable RulingHeader findLastRuling(Room room, String playerId) {
        Seat seat = room.findSeat(playerId);
        int question = room.getLastRuled();
        if (question > 0 && (seat == null || seat.firstQuestion() > question)) {
            question = Math.min(question, archive.findDeparture(room.getId(), playerId));
        }
        return question == 0 ? null : archive.findRuling(room.getId(), question);
    }

    public Collection<Room> getLiveRooms() {
        return Collections.unmodifiableCollection(liveRooms.values());
    }

    public int getSeatCount() {
        return seatCount;
    }

    public int getOpenQuestionCount() {
        return openQuestionCount;
    }

    public Archive getArchive() {
        return archive;
    }

    /** Returns the feed position of the last ruling. */
    public long getRulingCount() {
        return rulingCount;
    }

    private boolean createRoom(LogRecord.CreateRoom create) {
        if (findRoom(create.roomId()) != null) {
            return false;
        }
        archive.putRoom(create.roomId(), new RoomHeader(create.settings(), 0));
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
        if (room.seats.isEmpty() && room.openQuestion == null) {
            liveRooms.remove(roomId);
        } else {
            liveRooms.putIfAbsent(room.getId(), room);
        }
        return effective;
    }

    private void countRoom(Room room, int sign) {
        seatCount += sign * room.seats.size();
        openQuestionCount += room.openQuestion == null ? 0 : sign;
    }

    private static boolean seatPlayer(Room room, LogRecord.SeatPlayer record) {
        room.seats.compute(
                record.playerId(),
                (playerId, seat) -> seat == null
                        ? new Seat(playerId, room.getLastQuestion() + 1, record.sessionHash(), List.of(), false, false)
                        : seat.withSession(record.sessionHash()));
        return true;
    }

    private boolean unseatPlayer(Room room, String playerId) {
        Seat seat = room.seats.remove(playerId);
        if (seat != null && seat.firstQuestion() <= room.getLastQuestion()) {
            archive.putDeparture(room.getId(), playerId, room.getLastQuestion());
        }
        return seat != null;
    }

    private static boolean openQuestion(Room room, LogRecord.OpenQuestion open) {
        if (room.openQuestion != null || open.question() != room.getLastRuled() + 1) {
            return false;
        }
        room.openQuestion = Question.open(open.question(), open.settings(), room.seats.values());
        return true;
    }

    private boolean bindAnswer(LogRecord.BindAnswer answer) {
        Question question = findOpenQuestion(answer.roomId(), answer.question());
        if (question != null) {
            return question.bindAnswer(answer.playerId(), answer.judged());
        }
        if (answer.judged().refusal() != RefusalReason.LATE
                || archive.findLateAnswer(answer.roomId(), answer.question(), answer.playerId()) != null) {
            return false;
        }
        archive.putLateAnswer(answer.roomId(), answer.question(), answer.playerId(), answer.judged());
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
        archive.putRuling(
                new RulingHeader(
                        summary,
                        ruling.evidence(),
                        question.getSettings().bodyHash(),
                        ranking.getResults().size()),
                ranking,
                ++rulingCount);
        room.openQuestion = null;
        room.header = new RoomHeader(room.getSettings(), ruling.question());
        archive.putRoom(room.getId(), room.header);
        return true;
    }
}
