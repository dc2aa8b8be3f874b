package io.fairbuzz.core.primary;

import static java.util.Objects.requireNonNull;

import io.fairbuzz.core.archive.RulingHeader;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.log.LogRecord;
import io.fairbuzz.core.log.Question;
import io.fairbuzz.core.log.Room;
import io.fairbuzz.core.log.ShardState;
import io.fairbuzz.core.timing.QuestionAge;
import io.fairbuzz.core.timing.ServiceClock;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;

/** The host requests that change a shard. A refusal that stale state could cause is given only after a commit in this term. */
final class HostCommands {
    private static final int MAX_PENDING_REQUESTS = 20_000;
    private static final int MAX_TOKEN_COUNTERS = 20_000;

    private final ShardState state;
    private final RoomTable rooms;
    private final CommitPipeline pipeline;
    private final ServiceClock clock;
    private final QuestionAges ages;
    private final boolean readOnly;

    /** In log order. */
    private final Queue<Consumer<HostReply>> pendingReplies = new ArrayDeque<>();

    /** Tokens issued for each room in this term, least recently used first. A lost count only affects load balance. */
    private final LinkedHashMap<String, Long> tokenCounts = new LinkedHashMap<>();

    HostCommands(
            ShardState state,
            RoomTable rooms,
            CommitPipeline pipeline,
            ServiceClock clock,
            QuestionAges ages,
            boolean readOnly) {
        this.state = state;
        this.rooms = rooms;
        this.pipeline = pipeline;
        this.clock = clock;
        this.ages = ages;
        this.readOnly = readOnly;
    }

    void submitRequest(HostRequest request, Consumer<HostReply> reply) {
        if (readOnly != (request instanceof HostRequest.ImportValues)) {
            reply.accept(new HostReply.Failure(HostReply.Reason.READ_ONLY));
            return;
        }
        if (pendingReplies.size() >= MAX_PENDING_REQUESTS || pipeline.isOverloaded()) {
            reply.accept(new HostReply.Failure(HostReply.Reason.OVERLOADED));
            return;
        }
        switch (request) {
            case HostRequest.CreateRoom create ->
                proposeCommand(
                        new LogRecord.CreateRoom(create.roomId(), create.settings()),
                        reply,
                        effective -> new HostReply.Created(!effective));
            case HostRequest.ImportValues values ->
                proposeCommand(new LogRecord.ImportValues(values.values()), reply, _ -> new HostReply.Created(false));
            case HostRequest.ReserveTokens reserve -> reserveTokens(reserve, reply);
            case HostRequest.OpenQuestion open -> openQuestion(open, reply);
            default -> throw new IllegalArgumentException("not a command: " + request);
        }
    }

    /** The outcome of these requests is unknown, and a retry is safe. */
    void failPendingRequests() {
        pendingReplies.forEach(reply -> reply.accept(new HostReply.Failure(HostReply.Reason.UNAVAILABLE)));
        pendingReplies.clear();
    }

    private void reserveTokens(HostRequest.ReserveTokens request, Consumer<HostReply> reply) {
        if (state.findRoom(request.roomId()) != null) {
            reply.accept(countTokens(request));
        } else {
            proposeCommand(new LogRecord.ConfirmLeadership(), reply, _ -> countTokens(request));
        }
    }

    private HostReply countTokens(HostRequest.ReserveTokens request) {
        Room room = state.findRoom(request.roomId());
        if (room == null) {
            return new HostReply.Failure(HostReply.Reason.ROOM_NOT_FOUND);
        }
        long issuedCount =
                tokenCounts.getOrDefault(room.getId(), (long) room.getSeats().size());
        tokenCounts.putLast(room.getId(), issuedCount + request.tokenCount());
        if (tokenCounts.size() > MAX_TOKEN_COUNTERS) {
            tokenCounts.pollFirstEntry();
        }
        return new HostReply.TokensReserved(issuedCount);
    }

    private void openQuestion(HostRequest.OpenQuestion request, Consumer<HostReply> reply) {
        long proposedAt = clock.readClock();
        ages.proposeReadings(pipeline);
        proposeCommand(
                new LogRecord.OpenQuestion(request.roomId(), request.question(), request.settings()),
                reply,
                effective -> {
                    Room room = state.findRoom(request.roomId());
                    if (room == null) {
                        return new HostReply.Failure(HostReply.Reason.ROOM_NOT_FOUND);
                    }
                    if (!effective) {
                        return explainRejection(room, request);
                    }
                    rooms.activateRoom(room)
                            .startRound(
                                    requireNonNull(room.getOpenQuestion()),
                                    QuestionAge.createProposed(proposedAt, clock.readClock()));
                    return new HostReply.Created(false);
                });
    }

    private HostReply explainRejection(Room room, HostRequest.OpenQuestion request) {
        Question open = room.findOpenQuestion(request.question());
        RulingHeader closed = state.getArchive().findRuling(room.getId(), request.question());
        String bodyHash = open != null ? open.getSettings().bodyHash() : closed != null ? closed.bodyHash() : null;
        if (bodyHash != null) {
            return bodyHash.equals(request.settings().bodyHash())
                    ? new HostReply.Created(true)
                    : new HostReply.Failure(HostReply.Reason.BODY_DIFFERS);
        }
        return new HostReply.Failure(
                request.question() == room.getLastQuestion() + 1
                        ? HostReply.Reason.PREVIOUS_QUESTION_OPEN
                        : HostReply.Reason.QUESTION_OUT_OF_ORDER);
    }

    private void proposeCommand(LogRecord record, Consumer<HostReply> reply, Function<Boolean, HostReply> createReply) {
        pendingReplies.add(reply);
        pipeline.proposeRecord(record, effective -> pendingReplies.remove().accept(createReply.apply(effective)));
        pipeline.expediteCommit();
    }
}
