package io.fairbuzz.core.host;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.FeedGap;
import io.fairbuzz.core.archive.RulingHeader;
import io.fairbuzz.core.log.Participant;
import io.fairbuzz.core.log.Question;
import io.fairbuzz.core.log.Room;
import io.fairbuzz.core.log.ShardState;
import io.fairbuzz.core.model.Durations;
import io.fairbuzz.core.model.PlayerOutcome;
import io.fairbuzz.core.model.PlayerResult;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers the read requests from committed state. A reply is current only if the caller has first confirmed the commit index with a quorum. */
public final class HostQueries {
    private final ShardState state;
    private final Archive archive;
    private final boolean readOnly;
    private final ListQueries lists;
    private final ShowQueries shows;

    /** Creates an instance that knows the age of no question. */
    public HostQueries(ShardState state, boolean readOnly) {
        this(state, readOnly, _ -> Durations.UNKNOWN);
    }

    /**
     * Creates an instance for one replica.
     *
     * @param readOnly marks a restored shard, which cannot know what happened after its backup
     * @param questionAges by room ID, the age of the open question in microseconds, or {@link Durations#UNKNOWN}
     */
    public HostQueries(ShardState state, boolean readOnly, ToLongFunction<String> questionAges) {
        this.state = state;
        this.archive = state.getArchive();
        this.readOnly = readOnly;
        this.lists = new ListQueries(state, readOnly, questionAges);
        this.shows = new ShowQueries(state, lists, this::createNotFound);
    }

    /** Returns the page if the ruling is stored. Any thread may call this. */
    public static HostReply.@Nullable RulingPage findRulingPage(Archive archive, HostRequest.GetRuling request) {
        RulingHeader header = archive.findRuling(request.roomId(), request.question());
        if (header == null || archive.getRooms().isDeleted(request.roomId())) {
            return null;
        }
        return HostReply.RulingPage.load(archive, header, request);
    }

    /** For the shard's thread. */
    public static HostReply.WithheldRulings listWithheldRulings(
            ShardState state, HostRequest.GetWithheldRulings request) {
        Stream<QuestionId> candidates = request.question() != null
                ? Stream.of(request.question())
                : state.getWithheldRulings().getQuestionsByRoom().entrySet().stream()
                        .map(entry -> new QuestionId(entry.getKey(), entry.getValue()));
        return new HostReply.WithheldRulings(candidates
                .filter(id -> state.findWithheldRuling(id.roomId()) == id.question())
                .toList());
    }

    /** Answers a query on the shard's thread alone. */
    public HostReply answerQuery(HostRequest request, String primaryNodeId) {
        return startQuery(request, primaryNodeId).runToCompletion();
    }

    /** For the shard's thread. */
    public QueryStep startQuery(HostRequest request, String primaryNodeId) {
        return switch (request) {
            case HostRequest.GetRoom read -> new QueryStep.Done(readRoom(read.roomId(), primaryNodeId));
            case HostRequest.GetRuling read -> readRuling(read);
            case HostRequest.GetAnswer read ->
                new QueryStep.Done(readAnswer(read.roomId(), read.question(), read.playerId()));
            case HostRequest.GetMessage read ->
                startRoomQuery(
                        read.roomId(),
                        room -> new QueryStep.Done(
                                new HostReply.Message(archive.getRooms().readMessage(room.getId()))));
            case HostRequest.GetJoinCode read ->
                startRoomQuery(
                        read.roomId(), room -> new QueryStep.Done(new JoinQueries(state).readCode(room.getId())));
            case HostRequest.FindAdmission find ->
                new QueryStep.Done(new JoinQueries(state).findAdmission(find.code(), find.deviceHash()));
            case HostRequest.GetFeed read -> readFeed(read);
            case HostRequest.GetQuestion read -> withRoom(read.roomId(), room -> readQuestion(room, read.question()));
            case HostRequest.ListRooms list -> lists.listRooms(list);
            case HostRequest.ListPlayers list -> withRoom(list.roomId(), room -> lists.listPlayers(room, list));
            case HostRequest.ListQuestions list ->
                withRoom(list.roomId(), room -> lists.listQuestions(room, list.afterQuestion(), list.limit()));
            case HostRequest.ListAnswers list -> withRoom(list.roomId(), room -> listAnswers(room, list));
            case HostRequest.GetWithheldRulings read -> new QueryStep.Done(listWithheldRulings(state, read));
            case HostRequest.GetShow read ->
                startRoomQuery(read.showId(), root -> new QueryStep.Done(shows.readShow(root)));
            case HostRequest.GetShowQuestion read ->
                startRoomQuery(read.showId(), root -> new QueryStep.Done(shows.readQuestion(root, read.question())));
            case HostRequest.ListShows list -> shows.listShows(list);
            case HostRequest.ReadShowRanking read -> shows.readRanking(read);
            case HostRequest.FindShowAnswer find -> shows.findAnswer(find);
            case HostRequest.ListShowLeaders list -> shows.listLeaders(list);
            case HostRequest.ListShowAwards list -> shows.listAwards(list);
            case HostRequest.ListShowLateWinners list -> shows.listLateWinners(list.part());
            case HostRequest.FindReadOnlyRooms find -> new QueryStep.Done(shows.findReadOnlyRooms(find));
            case HostRequest.FindPlayerRooms find -> shows.findPlayerRooms(find);
            case HostRequest.GetRestoreState _ -> new QueryStep.Done(HostReply.RestoreState.load(archive.getRestore()));
            case HostRequest.FindRoomClaim find ->
                new QueryStep.Done(new HostReply.FoundClaim(archive.getRooms().findClaim(find.keyHash())));
            default -> throw new IllegalArgumentException("not a query: " + request);
        };
    }

    /** A read on another thread can see part of a record. If the room changed meanwhile, the shard's thread repeats it. */
    private QueryStep withRoom(String roomId, Function<Room, QueryStep> query) {
        long changeCount = state.getRoomChanges().getChangeCount();
        return startRoomQuery(roomId, query)
                .finishOnShardThread(reply -> state.getRoomChanges().hasChangedSince(roomId, changeCount)
                        ? startRoomQuery(roomId, query).runToCompletion()
                        : reply);
    }

    private QueryStep startRoomQuery(String roomId, Function<Room, QueryStep> query) {
        Room room = state.findRoom(roomId);
        return room == null ? new QueryStep.Done(createNotFound(roomId)) : query.apply(room);
    }

    private QueryStep readQuestion(Room room, int number) {
        if (room.findOpenQuestion(number) != null) {
            return lists.listQuestions(room, number - 1, 1);
        }
        return archive.findRuling(room.getId(), number) == null
                ? new QueryStep.Done(createNotFound(room.getId()))
                : lists.listRuledQuestion(room.getId(), number);
    }

    private QueryStep listAnswers(Room room, HostRequest.ListAnswers request) {
        if (room.findOpenQuestion(request.question()) != null) {
            return new QueryStep.Done(new HostReply.Failure(HostReply.Reason.QUESTION_OPEN));
        }
        RulingHeader header = archive.findRuling(room.getId(), request.question());
        return header == null ? new QueryStep.Done(createNotFound(room.getId())) : lists.listAnswers(header, request);
    }

    private HostReply readRoom(String roomId, String primaryNodeId) {
        Room room = state.findRoom(roomId);
        return room == null
                ? createNotFound(roomId)
                : new HostReply.RoomState(
                        primaryNodeId,
                        room.getSettings(),
                        room.getSeats().size(),
                        room.getLastQuestion(),
                        room.getOpenQuestion() != null,
                        room.getMetadata(),
                        room.isClosed());
    }

    private QueryStep readRuling(HostRequest.GetRuling request) {
        if (state.findOpenQuestion(request.roomId(), request.question()) != null) {
            return new QueryStep.Done(new HostReply.Pending());
        }
        return new QueryStep.ReadArchive(() -> {
            HostReply page = findRulingPage(archive, request);
            return new QueryStep.Done(page == null ? createNotFound(request.roomId()) : page);
        });
    }

    private HostReply readAnswer(String roomId, int number, String playerId) {
        Question question = state.findOpenQuestion(roomId, number);
        if (question != null) {
            Participant participant = question.findParticipant(playerId);
            return participant == null
                    ? new HostReply.AnswerState(null, false, false, null, null, null)
                    : new HostReply.AnswerState(
                            null, participant.eligible(), participant.passed(), participant.judged(), null, null);
        }
        RulingHeader header = archive.findRuling(roomId, number);
        if (header == null || archive.getRooms().isDeleted(roomId)) {
            return createNotFound(roomId);
        }
        PlayerResult result = archive.findResult(header, playerId);
        return result == null
                ? new HostReply.AnswerState(PlayerOutcome.NO_ANSWER, false, false, null, null, header.evidence())
                : HostReply.AnswerState.of(
                        new ListedAnswer(result, archive.findLateAnswer(roomId, number, playerId)), header.evidence());
    }

    private QueryStep readFeed(HostRequest.GetFeed request) {
        long feedLength = state.getFeedLength();
        List<FeedGap> gaps =
                readOnly || state.getEpoch() > 0 ? archive.getRestore().listGaps() : List.of();
        FeedGap gap = FeedGap.findGap(gaps, request.after(), feedLength);
        if (gap != null) {
            return new QueryStep.Done(new HostReply.CursorNotInBackup(gap.lastPosition()));
        }
        if (request.after() < 0 || request.after() > feedLength) {
            return new QueryStep.Done(new HostReply.Failure(
                    readOnly ? HostReply.Reason.NOT_IN_BACKUP : HostReply.Reason.CURSOR_OUT_OF_RANGE));
        }
        long archivedPosition = archive.getJournal().getArchivedPosition();
        long lastPosition = request.archivedOnly() ? archivedPosition : feedLength;
        Supplier<QueryStep> read = () ->
                new QueryStep.Done(new FeedReader(archive).readPage(request, lastPosition, archivedPosition, gaps));
        return request.after() >= lastPosition ? read.get() : new QueryStep.ReadArchive(read);
    }

    /** For any thread. The header is read first, because a deletion removes it after it stores the tombstone. */
    private HostReply createNotFound(String roomId) {
        boolean roomExists = archive.getRooms().findHeader(roomId) != null;
        if (archive.getRooms().isDeleted(roomId)) {
            return new HostReply.Failure(HostReply.Reason.ROOM_DELETED);
        }
        if (readOnly) {
            return new HostReply.Failure(HostReply.Reason.NOT_IN_BACKUP);
        }
        if (state.mayLackRecords(roomId)) {
            return new HostReply.Failure(HostReply.Reason.DATA_MAY_BE_LOST);
        }
        return new HostReply.Failure(
                roomExists ? HostReply.Reason.QUESTION_NOT_FOUND : HostReply.Reason.ROOM_NOT_FOUND);
    }
}
