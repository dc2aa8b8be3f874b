package io.fairbuzz.core.primary.command;

import static java.util.Objects.requireNonNull;

import io.fairbuzz.core.archive.RulingHeader;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.host.RestoreGate;
import io.fairbuzz.core.host.RevealTime;
import io.fairbuzz.core.host.RoomCommands;
import io.fairbuzz.core.host.ShowCommands;
import io.fairbuzz.core.host.WriteDeduplicator;
import io.fairbuzz.core.host.WriteFence;
import io.fairbuzz.core.log.Judgements;
import io.fairbuzz.core.log.LogRecord;
import io.fairbuzz.core.log.Question;
import io.fairbuzz.core.log.Room;
import io.fairbuzz.core.log.ShardState;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.primary.age.QuestionAges;
import io.fairbuzz.core.primary.commit.CommitPipeline;
import io.fairbuzz.core.primary.commit.ReplicaEnvironment;
import io.fairbuzz.core.primary.room.RoomTable;
import io.fairbuzz.core.timing.ServiceClock;
import io.fairbuzz.core.timing.TimerQueue;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.ListIterator;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The host requests that change a shard. A refusal that stale state could cause is given only after a commit in this term. */
public final class HostCommands {
    private static final int MAX_PENDING_REQUESTS = 20_000;

    /** About 20,000 listed players. */
    private static final long OPENING_STEP_HEAP_BYTES = 2_400_000;

    private static final int OPENING_STEP_ROOM_COUNT = 400;

    /** A request's command for one room. {@code writeId} is null if the request has no idempotency key, and {@code reveal} unless it is a surveyed bulk opening. */
    private record Command(
            HostRequest request,
            @Nullable String writeId,
            @Nullable RevealTime reveal) {}

    private final ShardState state;
    private final RoomTable rooms;
    private final CommitPipeline pipeline;
    private final ServiceClock clock;
    private final QuestionAges ages;
    private final RulingReleaser releaser;
    private final long clockId;
    private final Function<HostRequest, HostReply.@Nullable Reason> findRefusal;

    private final RoomCommands roomCommands;
    private final CommandRouter router;
    private final ShowRoomDriver showRooms;
    private final ShowDispatcher showDispatcher;
    private final WriteFence fence;
    private final WriteDeduplicator deduplicator;
    private final Map<Long, Consumer<HostReply>> pendingReplies = new LinkedHashMap<>();
    private long lastRequestId;

    public HostCommands(
            long term,
            ShardState state,
            RoomTable rooms,
            CommitPipeline pipeline,
            ServiceClock clock,
            TimerQueue timers,
            QuestionAges ages,
            boolean readOnly,
            ReplicaEnvironment environment) {
        this.state = state;
        this.fence = new WriteFence(term);
        this.rooms = rooms;
        this.pipeline = pipeline;
        this.clock = clock;
        this.ages = ages;
        this.clockId = environment.getClockId();
        this.releaser = new RulingReleaser(state, rooms, pipeline, clock, timers, ages, environment);
        this.findRefusal =
                request -> RestoreGate.findRefusal(state, readOnly, request, environment.getProtocolVersion());
        RoomControl control = new RoomControl(rooms, pipeline, environment, clock, timers);
        this.roomCommands = new RoomCommands(state, control, readOnly, clock.readClock());

        ShowRootDriver showRoot = new ShowRootDriver(state, pipeline, clock, timers, ages, environment);
        this.showRooms =
                new ShowRoomDriver(new PartRound.Context(state, rooms, pipeline, clock, timers, ages, environment));
        this.showDispatcher = new ShowDispatcher(environment, timers, showRoot, showRooms);
        this.router = new CommandRouter(
                state, roomCommands, new ShowCommands(state, control, roomCommands), showRoot, releaser);
        this.deduplicator = new WriteDeduplicator(state.getArchive().getWriteOutcomes(), control);
    }

    public void submitRequest(HostRequest request, Consumer<HostReply> reply) {
        if (request instanceof HostRequest.GetFencingToken) {
            reply.accept(new HostReply.FencingTokenIssued(fence.issueToken()));
            return;
        }
        HostReply.Reason refusal = findRefusal.apply(request);
        if (refusal != null) {
            reply.accept(new HostReply.Failure(refusal));
            return;
        }
        HostReply blocking = releaser.findBlockingRulings(request.unwrapCommand());
        if (blocking == null) {
            blocking = releaser.refuseForeignClock(request.unwrapCommand());
        }
        if (blocking != null) {
            reply.accept(blocking);
            return;
        }
        if (pendingReplies.size() >= MAX_PENDING_REQUESTS || pipeline.isOverloaded()) {
            reply.accept(new HostReply.Failure(HostReply.Reason.OVERLOADED));
            return;
        }
        long requestId = ++lastRequestId;
        pendingReplies.put(requestId, reply);
        Consumer<HostReply> completion =
                result -> requireNonNull(pendingReplies.remove(requestId)).accept(result);
        if (request instanceof HostRequest.CallPart call) {
            showDispatcher.serveRequest(call, completion);
            return;
        }
        if (request instanceof HostRequest.PrepareOpenings prepare) {
            releaser.prepareOpenings(prepare, completion);
            return;
        }
        if (request instanceof HostRequest.GetStandings read) {
            readStandings(read, completion);
            return;
        }
        submitFenced(
                request instanceof HostRequest.Fenced fenced
                        ? fenced
                        : new HostRequest.Fenced(fence.issueToken(), request),
                completion);
    }

    public void resumeCommands() {
        roomCommands.resumeCommands();
        releaser.resumeReleases();
    }

    public void runTimers(long now) {
        roomCommands.runTimers(now);
    }

    /** The outcome of these requests is unknown, and a retry is safe. */
    public void failPendingRequests() {
        showDispatcher.stop();
        state.getShowRoots().setListener(null);
        state.getShowParts().setListener(null);
        pendingReplies.values().forEach(reply -> reply.accept(new HostReply.Failure(HostReply.Reason.UNAVAILABLE)));
        pendingReplies.clear();
    }

    /** The commit proves that this primary's state was current. */
    private void readStandings(HostRequest.GetStandings request, Consumer<HostReply> reply) {
        pipeline.proposeRecord(new LogRecord.ConfirmLeadership(), _ -> {
            if (state.findRoom(request.roomId()) == null) {
                reply.accept(roomCommands.explainRejection(request.roomId()));
            } else {
                rooms.standings.readStandings(request, reply);
            }
        });
        pipeline.expediteCommit();
    }

    private void submitFenced(HostRequest.Fenced fenced, Consumer<HostReply> reply) {
        List<? extends HostRequest> parts = splitBulkRequest(fenced.command());
        String key = fenced.idempotencyKey();
        RevealTime reveal = fenced.command() instanceof HostRequest.OpenQuestions open ? open.reveal() : null;
        List<Command> commands = (parts == null ? Stream.of(fenced.command()) : parts.stream())
                .map(part ->
                        new Command(part, key == null ? null : WriteDeduplicator.computeWriteId(key, part), reveal))
                .toList();
        if (!fence.admitCommands(
                fenced.token(),
                commands.stream()
                        .filter(this::canTakeEffect)
                        .map(Command::request)
                        .toList())) {
            // A deposed primary does not know whether its successor has admitted another attempt.
            pipeline.proposeRecord(
                    new LogRecord.ConfirmLeadership(), _ -> reply.accept(new HostReply.FencingTokenStale()));
            pipeline.expediteCommit();
        } else if (parts == null) {
            submitCommand(commands.getFirst(), reply);
        } else {
            Map<Integer, HostReply> repliesByIndex = new TreeMap<>();
            submitInSteps(commands.listIterator(), (index, result) -> {
                repliesByIndex.put(index, result);
                if (repliesByIndex.size() == commands.size()) {
                    reply.accept(new HostReply.Replies(List.copyOf(repliesByIndex.values())));
                }
            });
        }
    }

    /** Returns one request for each room, or null unless {@code request} is answered with {@link HostReply.Replies}. */
    private static @Nullable List<? extends HostRequest> splitBulkRequest(HostRequest request) {
        return switch (request) {
            case HostRequest.OpenQuestions open -> open.listOpenings();
            case HostRequest.Announce announce ->
                announce.roomIds().stream()
                        .map(roomId -> announce.withRooms(List.of(roomId)))
                        .toList();
            default -> null;
        };
    }

    /** Returns false for a repetition, which needs no current fencing token. */
    private boolean canTakeEffect(Command command) {
        if (command.writeId() != null && deduplicator.hasEarlierAttempt(command.writeId())) {
            return false;
        }
        return switch (command.request()) {
            case HostRequest.OpenQuestion open -> {
                Room room = state.findRoom(open.roomId());
                yield room == null || open.question() > room.getLastQuestion();
            }
            case HostRequest.Judge judge -> isNewJudgement(judge);
            case HostRequest.DisqualifyInShow judge -> isNewJudgement(judge.toJudge());
            default -> true;
        };
    }

    private boolean isNewJudgement(HostRequest.Judge judge) {
        return Judgements.findJudgement(
                        state.getArchive().listJudgements(judge.roomId(), judge.question()),
                        judge.playerId(),
                        judge.regrade())
                == null;
    }

    /** Takes one commit for each step of openings, so that other rooms do not wait while many large bodies are encoded. */
    private void submitInSteps(ListIterator<Command> commands, BiConsumer<Integer, HostReply> reply) {
        for (long heapBytes = 0; commands.hasNext() && heapBytes < OPENING_STEP_HEAP_BYTES; ) {
            int index = commands.nextIndex();
            Command command = commands.next();
            if (command.request() instanceof HostRequest.OpenQuestion opening) {
                heapBytes += Math.max(
                        opening.settings().estimateHeapBytes(), OPENING_STEP_HEAP_BYTES / OPENING_STEP_ROOM_COUNT);
            }
            submitCommand(command, result -> reply.accept(index, result));
        }
        if (commands.hasNext()) {
            pipeline.runAfterCommit(() -> submitInSteps(commands, reply));
            pipeline.expediteCommit();
        }
    }

    private void submitCommand(Command command, Consumer<HostReply> reply) {
        WriteDeduplicator.Write write = (applied, completion) -> {
            if (command.request() instanceof HostRequest.OpenQuestion opening) {
                openQuestion(opening, command.reveal(), completion);
            } else {
                router.submitCommand(command.request(), command.writeId(), applied, completion);
            }
        };
        if (command.writeId() == null) {
            write.runWrite(false, reply);
        } else {
            deduplicator.submitWrite(command.writeId(), write, reply);
        }
    }

    private void openQuestion(
            HostRequest.OpenQuestion request, @Nullable RevealTime reveal, Consumer<HostReply> reply) {
        Room committed = request.settings().countListedPlayers() == 0 ? null : state.findRoom(request.roomId());
        if (committed != null && request.question() > committed.getLastRuled() + 1) {
            // A refused list may name an erased player, so it is not logged. The request may precede every pending
            // record.
            HostReply refusal = explainRejection(committed, request);
            proposeCommand(new LogRecord.ConfirmLeadership(), reply, _ -> refusal);
            return;
        }
        ages.proposeReadings(pipeline);
        long proposedAt = clock.readClock(); // Replicas add the delays from this time to the readings.
        QuestionSettings settings =
                reveal == null ? request.settings() : reveal.applyTo(request.settings(), clockId, proposedAt);
        proposeCommand(
                roomCommands.omitIfDeleted(request.roomId(), createOpeningRecord(request, settings)),
                reply,
                effective -> {
                    Room room = state.findRoom(request.roomId());
                    if (room == null) {
                        return roomCommands.explainRejection(request.roomId());
                    }
                    if (!effective) {
                        return explainRejection(room, request);
                    }
                    rooms.startRound(room, proposedAt);
                    if (reveal != null && settings.withholding() != null && !settings.awaitsRelease()) {
                        releaser.scheduleRelease(
                                room.getId(), request.question(), clock.readClock() + settings.answerWindowMicros());
                    }
                    return new HostReply.Created(false);
                });
        Room live = state.findLiveRoom(request.roomId());
        // A host that retries while a question is open gets its reply with the next entry.
        if (live == null || live.getOpenQuestion() == null) {
            pipeline.requestOpeningCommit();
        }
    }

    /** A retry does not log its player lists, from which a player may have been erased. A show that awaits the room goes first. */
    private LogRecord createOpeningRecord(HostRequest.OpenQuestion request, QuestionSettings settings) {
        Room room = state.findRoom(request.roomId());
        return room != null && (request.question() <= room.getLastQuestion() || showRooms.isRoomReserved(room.getId()))
                ? new LogRecord.ConfirmLeadership()
                : new LogRecord.OpenQuestion(request.roomId(), request.question(), settings);
    }

    private HostReply explainRejection(Room room, HostRequest.OpenQuestion request) {
        Question open = room.findOpenQuestion(request.question());
        RulingHeader closed = state.getArchive().findRuling(room.getId(), request.question());
        String bodyHash = open != null ? open.getSettings().bodyHash() : closed != null ? closed.bodyHash() : null;
        if (bodyHash != null) {
            return bodyHash.equals(request.settings().bodyHash())
                            && !state.isPartOfShow(room.getId(), request.question())
                    ? new HostReply.Created(true)
                    : new HostReply.Failure(HostReply.Reason.BODY_DIFFERS);
        }
        if (!state.isPlayable(room)) {
            return roomCommands.explainRejection(room.getId());
        }
        if (request.question() != room.getLastQuestion() + 1) {
            return new HostReply.Failure(HostReply.Reason.QUESTION_OUT_OF_ORDER);
        }
        return new HostReply.Failure(
                state.awaitsHostRelease(room.getId())
                        ? HostReply.Reason.RULING_UNRELEASED
                        : HostReply.Reason.PREVIOUS_QUESTION_OPEN);
    }

    private void proposeCommand(LogRecord record, Consumer<HostReply> reply, Function<Boolean, HostReply> createReply) {

        pipeline.proposeRecord(record, effective -> reply.accept(createReply.apply(effective)));
    }
}
