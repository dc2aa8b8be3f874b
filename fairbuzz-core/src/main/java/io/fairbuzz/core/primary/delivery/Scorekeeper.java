package io.fairbuzz.core.primary.delivery;

import io.fairbuzz.core.archive.RulingHeader;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.log.Room;
import io.fairbuzz.core.log.ShardState;
import io.fairbuzz.core.model.RoomIds;
import io.fairbuzz.core.model.ShowDefinition;
import io.fairbuzz.core.model.ShowPart;
import io.fairbuzz.core.model.StandingsSummary;
import io.fairbuzz.core.primary.commit.ReplicaEnvironment;
import io.fairbuzz.core.standings.Scoreboard;
import io.fairbuzz.core.standings.ScoredQuestion;
import io.fairbuzz.core.timing.TimerQueue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Holds the {@link Scoreboard}s of one primary's rooms and shows, and updates each when it is read. A small room's next question is added
 * at once, so that its standings leave with its ruling. All other work runs in the background, one task at a time.
 */
final class Scorekeeper {
    private static final long IDLE_TIMEOUT_MICROS = 600_000_000;

    /** An update reads the keys of all judgements, so a room with more is updated in the background. */
    private static final int MAX_IMMEDIATE_JUDGEMENT_COUNT = 64;

    /** The rooms whose awards one request reads. A partition, which is large, has a request of its own. */
    private static final int ROOMS_PER_REQUEST = 128;

    private record Read(HostRequest.GetStandings request, Consumer<HostReply> reply) {}

    private final class Entry {
        final String roomId;
        final Scoreboard board;
        final List<Read> waitingReads = new ArrayList<>();

        /** While this is true, another thread may use {@link #board}. */
        boolean updating;

        long usedAt;

        Entry(String roomId) {
            this.roomId = roomId;
            this.board = new Scoreboard(state.getArchive(), roomId);
        }
    }

    private final ShardState state;
    private final ReplicaEnvironment environment;
    private final TimerQueue timers;
    private final TimerQueue.Timer expiryTimer;
    private final Map<String, Entry> entries = new HashMap<>();

    /** The first one is running. */
    private final Queue<Runnable> backgroundTasks = new ArrayDeque<>();

    Scorekeeper(ShardState state, ReplicaEnvironment environment, TimerQueue timers) {
        this.state = state;
        this.environment = environment;
        this.timers = timers;
        this.expiryTimer = timers.createTimer(this::dropIdleEntries);
    }

    /** Calls {@code reply}, perhaps at once, with standings that are at least as new as the state at this call. */
    void readStandings(HostRequest.GetStandings request, Consumer<HostReply> reply) {
        Entry entry = entries.computeIfAbsent(request.roomId(), Entry::new);
        entry.usedAt = environment.readClock();
        entry.waitingReads.add(new Read(request, reply));
        expiryTimer.scheduleNoLaterThan(entry.usedAt + IDLE_TIMEOUT_MICROS);
        startUpdate(entry);
    }

    /** Calls {@code onReply} from a timer, of which none runs once the term has ended. */
    void sendRequest(int shard, HostRequest request, Consumer<HostReply> onReply) {
        environment.sendRequest(shard, request, reply -> scheduleTask(() -> onReply.accept(reply)));
    }

    private void startUpdate(Entry entry) {
        if (entry.updating || entry.waitingReads.isEmpty()) {
            return;
        }
        List<Read> reads = List.copyOf(entry.waitingReads);
        entry.waitingReads.clear();
        entry.updating = true;
        Room room = state.findRoom(entry.roomId);
        if (room == null) {
            failUpdate(entry, reads, HostReply.Reason.ROOM_DELETED);
            return;
        }
        int lastPublished = room.getLastRuled() - (state.findWithheldRuling(entry.roomId) > 0 ? 1 : 0);
        if (RoomIds.isShow(entry.roomId)) {
            runInBackground(
                    entry,
                    reads,
                    () -> entry.board.listChanges(lastPublished),
                    changes -> applyShowChanges(entry, reads, changes.iterator()));
            return;
        }
        Supplier<List<HostReply>> update = () -> {
            entry.board.updateRoom(lastPublished);
            return answerReads(entry.board, reads);
        };
        if (isSmallUpdate(entry, lastPublished)) {
            finishUpdate(entry, reads, update.get());
        } else {
            runInBackground(entry, reads, update, replies -> finishUpdate(entry, reads, replies));
        }
    }

    private boolean isSmallUpdate(Entry entry, int lastPublished) {
        StandingsSummary summary = entry.board.getSummary();
        int newQuestionCount = lastPublished - entry.board.getLastCheckedQuestion();
        RulingHeader added =
                newQuestionCount == 1 ? state.getArchive().findUnfinishedRuling(entry.roomId, lastPublished) : null;
        return (newQuestionCount == 0 || (added != null && added.resultCount() <= environment.getStepPlayerCount()))
                && summary.playerCount() <= environment.getStepPlayerCount()
                && summary.judgementCount() <= MAX_IMMEDIATE_JUDGEMENT_COUNT;
    }

    /** Gathers one question at a time, which bounds the memory. */
    private void applyShowChanges(Entry entry, List<Read> reads, Iterator<Scoreboard.Change> changes) {
        if (!changes.hasNext()) {
            runInBackground(
                    entry,
                    reads,
                    () -> answerReads(entry.board, reads),
                    replies -> finishUpdate(entry, reads, replies));
            return;
        }
        Scoreboard.Change change = changes.next();
        gatherAwards(entry.roomId, change.question(), replies -> {
            HostReply.Reason failure = findFailure(change.question(), replies);
            if (failure != null) {
                failUpdate(entry, reads, failure);
                return;
            }
            Supplier<Boolean> application = () -> {
                entry.board.applyChange(
                        change,
                        replies.stream()
                                .flatMap(reply -> ((HostReply.AwardList) reply).awards().stream())
                                .toList());
                return true;
            };
            runInBackground(entry, reads, application, _ -> applyShowChanges(entry, reads, changes));
        });
    }

    private void gatherAwards(String showId, ScoredQuestion question, Consumer<List<HostReply>> onReplies) {
        ShowDefinition show = question.rankedCount() == 0
                ? null
                : state.getArchive().getShows().findShow(showId);
        if (show == null) {
            onReplies.accept(List.of());
            return;
        }
        List<List<String>> groups = show.createParts(question.question()).values().stream()
                .flatMap(part -> part.roomIds().stream()
                        .gather(Gatherers.windowFixed(show.isPartitioned() ? 1 : ROOMS_PER_REQUEST)))
                .toList();
        List<HostReply> replies = new ArrayList<>();
        for (List<String> roomIds : groups) {
            sendRequest(
                    RoomIds.parseShard(roomIds.getFirst()),
                    new HostRequest.ListShowAwards(new ShowPart(showId, question.question(), roomIds), question),
                    reply -> {
                        replies.add(reply);
                        if (replies.size() == groups.size()) {
                            onReplies.accept(replies);
                        }
                    });
        }
    }

    /** A part omits a deleted room, without which the totals would be wrong. */
    private static HostReply.@Nullable Reason findFailure(ScoredQuestion question, List<HostReply> replies) {
        int awardCount = 0;
        for (HostReply reply : replies) {
            if (!(reply instanceof HostReply.AwardList list)) {
                return ((HostReply.Failure) reply).reason();
            }
            awardCount += list.awards().size();
        }
        return awardCount == question.rankedCount() ? null : HostReply.Reason.RANKING_INCOMPLETE;
    }

    private static List<HostReply> answerReads(Scoreboard board, List<Read> reads) {
        return reads.stream()
                .map(Read::request)
                .<HostReply>map(request -> new HostReply.StandingList(
                        board.getSummary(),
                        board.listStandings(request.offset(), request.limit()),
                        request.playerIds().stream().map(board::getStanding).toList()))
                .toList();
    }

    private void failUpdate(Entry entry, List<Read> reads, HostReply.Reason reason) {
        finishUpdate(entry, reads, Collections.nCopies(reads.size(), new HostReply.Failure(reason)));
    }

    private void finishUpdate(Entry entry, List<Read> reads, List<HostReply> replies) {
        entry.updating = false;
        // A host that reads many finished rooms must not fill the heap.
        if (entry.waitingReads.isEmpty()
                && !RoomIds.isShow(entry.roomId)
                && state.findLiveRoom(entry.roomId) == null
                && entry.board.getSummary().playerCount() <= environment.getStepPlayerCount()) {
            entries.remove(entry.roomId);
        }
        for (int index = 0; index < reads.size(); index++) {
            Consumer<HostReply> reply = reads.get(index).reply();
            HostReply result = replies.get(index);
            // A large room has many reads, between which the other rooms are served.
            if (index == 0) {
                reply.accept(result);
            } else {
                scheduleTask(() -> reply.accept(result));
            }
        }
        startUpdate(entry);
    }

    /** A deletion can remove the values that {@code computation} reads. Any other exception is thrown on the shard's thread. */
    private <T> void runInBackground(Entry entry, List<Read> reads, Supplier<T> computation, Consumer<T> onResult) {
        Supplier<Runnable> task = () -> {
            try {
                T result = computation.get();
                return () -> onResult.accept(result);
            } catch (RuntimeException e) {
                return () -> {
                    throw e;
                };
            }
        };
        backgroundTasks.add(() -> environment.computeInBackground(
                task,
                continuation -> scheduleTask(() -> {
                    backgroundTasks.remove();
                    if (!backgroundTasks.isEmpty()) {
                        backgroundTasks.element().run();
                    }
                    if (state.findRoom(entry.roomId) == null) {
                        failUpdate(entry, reads, HostReply.Reason.ROOM_DELETED);
                    } else {
                        continuation.run();
                    }
                })));
        if (backgroundTasks.size() == 1) {
            backgroundTasks.element().run();
        }
    }

    private void scheduleTask(Runnable task) {
        timers.createTimer(task).scheduleNoLaterThan(TimerQueue.IMMEDIATELY);
    }

    private void dropIdleEntries() {
        long now = environment.readClock();
        entries.values().removeIf(entry -> !entry.updating && now - entry.usedAt >= IDLE_TIMEOUT_MICROS);
        if (!entries.isEmpty()) {
            expiryTimer.scheduleNoLaterThan(now + IDLE_TIMEOUT_MICROS);
        }
    }
}
