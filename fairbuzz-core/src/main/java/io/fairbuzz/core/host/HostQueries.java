package io.fairbuzz.core.host;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.RulingHeader;
import io.fairbuzz.core.log.Participant;
import io.fairbuzz.core.log.Question;
import io.fairbuzz.core.log.Room;
import io.fairbuzz.core.log.ShardState;
import io.fairbuzz.core.model.PlayerOutcome;
import io.fairbuzz.core.model.PlayerResult;
import io.fairbuzz.core.model.RulingSummary;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Answers the read requests from committed state. Only a {@link HostReply.RulingPage} is true for ever; the caller
 * returns any other reply only if it confirmed the commit index with a quorum before the call.
 */
public final class HostQueries {
    private final ShardState state;
    private final Archive archive;
    private final boolean readOnly;

    /** {@code readOnly} marks a restored shard, which cannot know what happened after its backup. */
    public HostQueries(ShardState state, boolean readOnly) {
        this.state = state;
        this.archive = state.getArchive();
        this.readOnly = readOnly;
    }

    /** Returns whether only the primary can answer {@code request}. */
    public static boolean needsPrimary(HostRequest request) {
        return switch (request) {
            case HostRequest.CreateRoom _,
                    HostRequest.OpenQuestion _,
                    HostRequest.ReserveTokens _,
                    HostRequest.ImportValues _ -> true;
            case HostRequest.GetRoom _,
                    HostRequest.GetRuling _,
                    HostRequest.GetAnswer _,
                    HostRequest.GetFeed _,
                    HostRequest.ExportValues _ -> false;
        };
    }

    /** Returns the page if the ruling is stored. Any thread may call this. */
    public static HostReply.@Nullable RulingPage findRulingPage(Archive archive, HostRequest.GetRuling request) {
        RulingHeader header = archive.findRuling(request.roomId(), request.question());
        return header == null
                ? null
                : new HostReply.RulingPage(
                        header.summary(), archive.readRanking(header, request.offset(), request.limit()));
    }

    public HostReply answerQuery(HostRequest request, String primaryNodeId) {
        return switch (request) {
            case HostRequest.GetRoom getRoom -> readRoom(getRoom.roomId(), primaryNodeId);
            case HostRequest.GetRuling getRuling -> readRuling(getRuling);
            case HostRequest.GetAnswer getAnswer ->
                readAnswer(getAnswer.roomId(), getAnswer.question(), getAnswer.playerId());
            case HostRequest.GetFeed getFeed -> readFeed(getFeed.after(), getFeed.limit());
            case HostRequest.ExportValues export ->
                new HostReply.Values(archive.exportValues(HexFormat.of().parseHex(export.afterKey())));
            default -> throw new IllegalArgumentException("not a query: " + request);
        };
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
                        room.getOpenQuestion() != null);
    }

    private HostReply readRuling(HostRequest.GetRuling request) {
        if (state.findOpenQuestion(request.roomId(), request.question()) != null) {
            return new HostReply.Pending();
        }
        HostReply page = findRulingPage(archive, request);
        return page == null ? createNotFound(request.roomId()) : page;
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
        if (header == null) {
            return createNotFound(roomId);
        }
        PlayerResult result = archive.findResult(header, playerId);
        return result == null
                ? new HostReply.AnswerState(PlayerOutcome.NO_ANSWER, false, false, null, null, header.evidence())
                : new HostReply.AnswerState(
                        result.toOutcome(),
                        result.eligible(),
                        result.passed(),
                        result.judged(),
                        archive.findLateAnswer(roomId, number, playerId),
                        header.evidence());
    }

    private HostReply readFeed(long after, int limit) {
        if (after < 0 || after > state.getRulingCount()) {
            return new HostReply.Failure(
                    readOnly ? HostReply.Reason.NOT_IN_BACKUP : HostReply.Reason.CURSOR_OUT_OF_RANGE);
        }
        long cursor = Math.min(state.getRulingCount(), after + limit);
        List<RulingSummary> rulings = new ArrayList<>();
        for (long position = after + 1; position <= cursor; position++) {
            rulings.add(archive.readFeedEntry(position));
        }
        return new HostReply.FeedPage(rulings, cursor);
    }

    private HostReply createNotFound(String roomId) {
        if (readOnly) {
            return new HostReply.Failure(HostReply.Reason.NOT_IN_BACKUP);
        }
        return new HostReply.Failure(
                state.findRoom(roomId) == null ? HostReply.Reason.ROOM_NOT_FOUND : HostReply.Reason.QUESTION_NOT_FOUND);
    }
}
