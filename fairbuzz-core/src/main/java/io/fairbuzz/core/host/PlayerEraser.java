package io.fairbuzz.core.host;

import static java.util.Objects.requireNonNull;

import io.fairbuzz.core.archive.PlayerErasure;
import io.fairbuzz.core.archive.PlayerErasureStore;
import io.fairbuzz.core.codec.NodeProtocol;
import io.fairbuzz.core.log.LogRecord;
import io.fairbuzz.core.log.Room;
import io.fairbuzz.core.log.ShardState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A primary's part in erasing players. It has one step in flight at a time, so that no entry holds a replica's thread for long. */
final class PlayerEraser {
    private static final int MAX_RESUMED_COUNT = 1_000;
    /** Bounds the commits for which a request awaits the room's pending openings. */
    private static final int MAX_CHECK_COUNT = 8;

    /** A step can rewrite a list of several 100 KB. Faster writes outrun the store's flushes, which blocks the shard's thread. */
    private static final int MAX_STEPS_PER_INTERVAL = 64;

    private static final long INTERVAL_MICROS = 1_000_000;

    private static final HostReply UNFINISHED = new HostReply.Failure(HostReply.Reason.UNAVAILABLE);

    private final ShardState state;
    private final PlayerErasureStore erasures;
    private final PrimaryControl primary;
    private final Function<String, HostReply> explainMissingRoom;

    /** Takes a room ID and a player ID. */
    private final BiConsumer<String, String> evictMember;

    /** The erasures in round-robin order. The first one's step is in flight, or awaits the next interval. */
    private final Queue<HostRequest.ErasePlayer> queue = new ArrayDeque<>();

    /** Has exactly the elements of {@link #queue} as keys. */
    private final Map<HostRequest.ErasePlayer, List<Consumer<HostReply>>> pendingReplies = new HashMap<>();

    /** The erasures whose visited questions need no second visit: they began in this term, and nothing has invalidated them. */
    private final Set<HostRequest.ErasePlayer> currentErasures = new HashSet<>();

    private long intervalEndsAt = Long.MIN_VALUE;

    /** Omits each erasure's last step, so that small rooms are not paced. At the limit, no step is in flight. */
    private int intervalStepCount;

    PlayerEraser(
            ShardState state,
            PrimaryControl primary,
            Function<String, HostReply> explainMissingRoom,
            BiConsumer<String, String> evictMember) {
        this.state = state;
        this.erasures = state.getArchive().getPlayerErasures();
        this.primary = primary;
        this.explainMissingRoom = explainMissingRoom;
        this.evictMember = evictMember;
    }

    /** Refuses while the player is part of an open question, whose result their removal could change. */
    void submitRequest(HostRequest.ErasePlayer request, @Nullable String writeId, Consumer<HostReply> reply) {
        checkRequest(request, writeId, reply, 1);
    }

    /** Answers the retry of a request whose erasure has started. */
    void completeRequest(HostRequest.ErasePlayer request, Consumer<HostReply> reply) {
        if (erasures.findErasure(request.roomId(), request.playerId()) == null) {
            reply.accept(new HostReply.Created(false));
        } else {
            enqueueErasure(request, List.of(reply));
        }
    }

    private void checkRequest(
            HostRequest.ErasePlayer request, @Nullable String writeId, Consumer<HostReply> reply, int checkCount) {
        primary.commitRecord(new LogRecord.ConfirmLeadership(), _ -> {
            Room room = state.findRoom(request.roomId());

            if (room == null) {
                reply.accept(explainMissingRoom.apply(request.roomId()));
            } else if (state.isInUndecidedQuestion(room, request.playerId())) {
                reply.accept(new HostReply.Failure(HostReply.Reason.QUESTION_OPEN));
            } else if (!primary.hasPendingRecord(record -> mayAddToQuestion(record, room, request.playerId()))) {
                startErasure(request, writeId, reply);
            } else if (checkCount < MAX_CHECK_COUNT) {
                checkRequest(request, writeId, reply, checkCount + 1);
            } else {
                reply.accept(new HostReply.Failure(HostReply.Reason.OVERLOADED));
            }
        });
    }

    /** Call after a change of who can win in the room, on which the erasure of a question depends. */
    void invalidateProgress(String roomId) {
        currentErasures.removeIf(request -> request.roomId().equals(roomId));
    }

    private static boolean mayAddToQuestion(LogRecord record, Room room, String playerId) {
        return switch (record) {
            case LogRecord.OpenQuestion open ->
                open.roomId().equals(room.getId()) && open.question() > room.getLastQuestion();
            case LogRecord.BindAnswer answer ->
                answer.roomId().equals(room.getId()) && answer.playerId().equals(playerId);
            case LogRecord.BindPass pass ->
                pass.roomId().equals(room.getId()) && pass.playerId().equals(playerId);
            default -> false;
        };
    }

    /** Continues the erasures that an earlier primary or a backup left unfinished, or that awaited a ruling. */
    void resumeErasures() {
        for (PlayerErasure erasure : erasures.listErasures(MAX_RESUMED_COUNT)) {
            enqueueErasure(new HostRequest.ErasePlayer(erasure.roomId(), erasure.playerId()), List.of());
        }
    }

    void runTimers(long now) {
        if (now >= intervalEndsAt) {
            boolean paused = intervalStepCount == MAX_STEPS_PER_INTERVAL;
            intervalEndsAt = now + INTERVAL_MICROS;
            intervalStepCount = 0;
            if (paused) {
                proposeStep();
            }
        }
    }

    private void startErasure(HostRequest.ErasePlayer request, @Nullable String writeId, Consumer<HostReply> reply) {
        if (state.getArchive().getRoster().hasJoined(request.roomId(), request.playerId())) {
            currentErasures.remove(request);
        }
        // A late answer that has arrived is proposed by an earlier callback, and so precedes the first step.
        evictMember.accept(request.roomId(), request.playerId());
        // Only this step is fenced, so a stale pass restarts now.
        boolean isStale = erasures.findErasure(request.roomId(), request.playerId()) != null
                && !currentErasures.contains(request);
        if (isStale) {
            primary.commitRecord(new LogRecord.RestartPlayerErasure(request.roomId(), request.playerId()), _ -> {});
        }
        LogRecord start = new LogRecord.StartPlayerErasure(request.roomId(), request.playerId());
        primary.commitRecord(LogRecord.IdentifiedWrite.wrapRecord(writeId, start), _ -> {
            PlayerErasure erasure = erasures.findErasure(request.roomId(), request.playerId());
            boolean startsPass = erasure == null || erasure.nextQuestion() == 1;
            if (startsPass) {
                currentErasures.add(request);
            }
            enqueueErasure(request, List.of(reply));
        });
    }

    private void enqueueErasure(HostRequest.ErasePlayer request, List<Consumer<HostReply>> replies) {
        List<Consumer<HostReply>> earlierReplies = pendingReplies.putIfAbsent(request, new ArrayList<>(replies));
        if (earlierReplies != null) {
            earlierReplies.addAll(replies);
            return;
        }
        queue.add(request);
        if (queue.size() == 1) {
            proposeStep();
        }
    }

    private void proposeStep() {
        HostRequest.ErasePlayer request = queue.element();
        LogRecord step = new LogRecord.ContinuePlayerErasure(
                request.roomId(),
                request.playerId(),
                true,
                primary.getProtocolVersion() >= NodeProtocol.VERSION_5,
                primary.getProtocolVersion() >= NodeProtocol.VERSION_6);
        primary.commitRecord(step, continues -> {
            queue.remove();
            if (continues) {
                queue.add(request);
                intervalStepCount++;
            }
            if (!queue.isEmpty() && intervalStepCount < MAX_STEPS_PER_INTERVAL) {
                proposeStep();
            }
            if (!continues) {
                sendReplies(request);
            }
        });
    }

    /** An erasure that is still stored awaits a ruling. Its requests have had an effect, so they can no longer be refused. */
    private void sendReplies(HostRequest.ErasePlayer request) {
        currentErasures.remove(request);
        HostReply result = erasures.findErasure(request.roomId(), request.playerId()) == null
                ? new HostReply.Created(false)
                : UNFINISHED;
        requireNonNull(pendingReplies.remove(request)).forEach(reply -> reply.accept(result));
    }
}
