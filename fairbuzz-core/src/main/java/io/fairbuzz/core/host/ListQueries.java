package io.fairbuzz.core.host;

import static java.util.Objects.requireNonNull;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.RoomHeader;
import io.fairbuzz.core.archive.RosterEntry;
import io.fairbuzz.core.archive.RulingHeader;
import io.fairbuzz.core.grading.Grader;
import io.fairbuzz.core.log.CurrentGrading;
import io.fairbuzz.core.log.Question;
import io.fairbuzz.core.log.Room;
import io.fairbuzz.core.log.Seat;
import io.fairbuzz.core.log.ShardState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The paged lists. On the shard's thread each does at most one hash lookup for each item of the page, unless its room changes meanwhile. */
final class ListQueries {
    /** A page of questions ends with the one that reaches this size. */
    private static final int QUESTION_PAGE_BYTES = 1 << 20;

    private final ShardState state;
    private final Archive archive;
    private final boolean restored;
    private final ToLongFunction<String> questionAges;

    ListQueries(ShardState state, boolean restored, ToLongFunction<String> questionAges) {
        this.state = state;
        this.restored = restored;
        this.archive = state.getArchive();
        this.questionAges = questionAges;
    }

    QueryStep listRooms(HostRequest.ListRooms request) {
        long changeCount = state.getRoomChanges().getChangeCount();
        return new QueryStep.ReadArchive(() -> {
            Map<String, RoomHeader> headers =
                    archive.getRooms().listHeaders(request.afterRoomId(), request.limit() + 1);
            return new QueryStep.ReadState(() -> new QueryStep.Done(new HostReply.RoomList(
                    headers.entrySet().stream()
                            .limit(request.limit())
                            .map(entry -> describeRoom(
                                    entry.getKey(), refreshHeader(entry.getKey(), entry.getValue(), changeCount)))
                            .toList(),
                    headers.size() > request.limit())));
        });
    }

    QueryStep listPlayers(Room room, HostRequest.ListPlayers request) {
        return readRoomData(room.getId(), () -> {
            List<RosterEntry> entries =
                    archive.getRoster().listEntries(room.getId(), request.afterPlayerId(), request.limit() + 1);
            return new QueryStep.ReadState(() -> {
                Room live = state.findLiveRoom(room.getId());
                return new QueryStep.Done(new HostReply.PlayerList(
                        entries.stream()
                                .limit(request.limit())
                                .map(entry -> describePlayer(live, entry, request.reportsDisconnects()))
                                .toList(),
                        entries.size() > request.limit()));
            });
        });
    }

    QueryStep listQuestions(Room room, int afterQuestion, int limit) {
        int lastQuestion = room.getLastQuestion();
        ListedQuestion open = describeOpenQuestion(room);
        return readRoomData(room.getId(), () -> {
            List<ListedQuestion> questions = new ArrayList<>();
            int number = afterQuestion;
            int byteCount = 0;
            while (number < lastQuestion && questions.size() < limit && byteCount < QUESTION_PAGE_BYTES) {
                number++;
                questions.add(
                        open != null && open.question() == number ? open : readRuledQuestion(room.getId(), number));
                byteCount += questions.getLast().encode().length;
            }
            return new QueryStep.Done(new HostReply.QuestionList(questions, number < lastQuestion));
        });
    }

    QueryStep listRuledQuestion(String roomId, int number) {
        return readRoomData(
                roomId,
                () -> new QueryStep.Done(
                        new HostReply.QuestionList(List.of(readRuledQuestion(roomId, number)), false)));
    }

    QueryStep listAnswers(RulingHeader header, HostRequest.ListAnswers request) {
        return readRoomData(request.roomId(), () -> {
            Grader grader = CurrentGrading.findGrader(archive, header);
            List<ListedAnswer> answers = archive.readResults(header, request.offset(), request.limit()).stream()
                    .map(result -> new ListedAnswer(
                            grader == null ? result : grader.gradeResult(result),
                            archive.findLateAnswer(request.roomId(), request.question(), result.playerId())))
                    .toList();
            return new QueryStep.Done(new HostReply.AnswerList(
                    answers, header.evidence(), request.offset() + answers.size() < header.resultCount()));
        });
    }

    /** Discards the result of {@code read} if the room was deleted meanwhile, because the erasure may have removed part of it. */
    private QueryStep readRoomData(String roomId, Supplier<QueryStep> read) {
        return new QueryStep.ReadArchive(() -> {
            QueryStep result = read.get();
            return archive.getRooms().isDeleted(roomId)
                    ? new QueryStep.Done(new HostReply.Failure(HostReply.Reason.ROOM_DELETED))
                    : result;
        });
    }

    ListedQuestion readRuledQuestion(String roomId, int number) {
        RulingHeader header = requireNonNull(archive.findRuling(roomId, number));
        return new ListedQuestion(
                number,
                archive.findQuestionBody(header),
                null,
                JudgedRuling.load(archive, header),
                mayLackJudgements(roomId));
    }

    /** The history after a backup or a recovered log may hold judgements, unless the room was closed by then. */
    private boolean mayLackJudgements(String roomId) {
        RoomHeader header = restored ? archive.getRooms().findHeader(roomId) : null;
        return (header != null && header.wasInterrupted()) || state.mayLackRecords(roomId);
    }

    @Nullable
    ListedQuestion describeOpenQuestion(Room room) {
        Question open = room.getOpenQuestion();
        return open == null
                ? null
                : new ListedQuestion(
                        open.getNumber(),
                        open.getSettings(),
                        new QuestionProgress(
                                open.getAnswerCount(),
                                open.getUndecidedCount(),
                                questionAges.applyAsLong(room.getId())),
                        null,
                        false);
    }

    /** A ruling after the scan can have moved the room's last question from the live state to its header. */
    private RoomHeader refreshHeader(String roomId, RoomHeader scanned, long changeCount) {
        return state.getRoomChanges().hasChangedSince(roomId, changeCount)
                ? Objects.requireNonNullElse(archive.getRooms().findHeader(roomId), scanned)
                : scanned;
    }

    private ListedRoom describeRoom(String roomId, RoomHeader header) {
        Room live = state.findLiveRoom(roomId);
        String name = header.metadata().name();
        long createdAtEpochMillis = header.metadata().createdAtEpochMillis();
        return live == null
                ? new ListedRoom(roomId, name, header.closed(), createdAtEpochMillis, 0, header.lastRuled(), false)
                : new ListedRoom(
                        roomId,
                        name,
                        live.isClosed(),
                        createdAtEpochMillis,
                        live.getSeats().size(),
                        live.getLastQuestion(),
                        live.getOpenQuestion() != null);
    }

    private static ListedPlayer describePlayer(@Nullable Room live, RosterEntry entry, boolean reportsDisconnects) {
        Seat seat = live == null ? null : live.findSeat(entry.playerId());
        ListedPlayer.Presence presence;
        if (entry.banReason() != null) {
            presence = ListedPlayer.Presence.BANNED;
        } else if (reportsDisconnects && seat != null && seat.sessionEnded() && !seat.away()) {
            presence = ListedPlayer.Presence.DISCONNECTED;
        } else if (seat != null) {
            presence = seat.away() ? ListedPlayer.Presence.AWAY : ListedPlayer.Presence.PRESENT;
        } else {
            presence = entry.hasJoined() ? ListedPlayer.Presence.LEFT : ListedPlayer.Presence.INVITED;
        }
        return new ListedPlayer(entry.playerId(), presence, entry.banReason());
    }
}
