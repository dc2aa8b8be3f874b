package io.fairbuzz.server.api.show;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.host.ListedRoom;
import io.fairbuzz.core.model.RoomIds;
import io.fairbuzz.core.model.ShowDefinition;
import io.fairbuzz.core.model.ShowLink;
import io.fairbuzz.protocol.host.PlayerGrant;
import io.fairbuzz.protocol.host.TokenRequest;
import io.fairbuzz.server.api.calls.FanOutCalls;
import io.fairbuzz.server.api.calls.FencedWrites;
import io.fairbuzz.server.api.calls.ShardCalls;
import io.fairbuzz.server.api.http.ApiException;
import io.fairbuzz.server.api.http.ApiRequest;
import io.fairbuzz.server.api.http.Cancellation;
import io.fairbuzz.server.api.http.ErrorCode;
import io.fairbuzz.server.api.rooms.RoomCreator;
import io.fairbuzz.server.api.rooms.RoomPlacer;
import io.fairbuzz.server.api.rooms.TokenIssuer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The requests about a show's players and lifecycle that involve its rooms. Each is safe to repeat after a partial failure. Thread-safe. */
public final class ShowService {
    /** A definition has at most about 700 KB. */
    private static final int MAX_CACHED_DEFINITION_COUNT = 32;

    /** A shard that does not reply in this time delays the ruling instead of the opening. */
    private static final long ROOM_CHECK_TIMEOUT_MILLIS = 1_000;

    private final ShardCalls shards;
    private final RoomPlacer placer;
    private final TokenIssuer tokens;
    private final Executor workers;

    /** Least recently used first. */
    private final SequencedMap<String, ShowDefinition> definitions = new LinkedHashMap<>(16, 0.75f, true);

    public ShowService(ShardCalls shards, RoomPlacer placer, TokenIssuer tokens, Executor workers) {
        this.shards = shards;
        this.placer = placer;
        this.tokens = tokens;
        this.workers = workers;
    }

    /** A definition never changes, so the result may be that of a show which has been deleted since. */
    public CompletableFuture<ShowDefinition> getDefinition(String showId) {
        synchronized (definitions) {
            ShowDefinition cached = definitions.get(showId);
            if (cached != null) {
                return completedFuture(cached);
            }
        }
        return shards.callRoom(showId, new HostRequest.GetShow(showId))
                .thenApply(reply -> cacheDefinition(((HostReply.ShowState) reply).show()));
    }

    /** Returns the seats of all rooms. A deleted room has none. */
    public CompletableFuture<Integer> countPlayers(ShowDefinition show) {
        return FanOutCalls.callEach(
                        show.roomIds(),
                        roomId -> ignoreDeletion(shards.callRoom(roomId, new HostRequest.GetRoom(roomId))))
                .thenApply(replies -> replies.stream()
                        .mapToInt(reply -> reply instanceof HostReply.RoomState room ? room.playerCount() : 0)
                        .sum());
    }

    /**
     * Returns one grant for each player, which names the player's partition, and first its primary's node. A huge game lists no
     * invited players, so only the root is asked, and no partition logs anything.
     */
    public CompletableFuture<List<PlayerGrant>> issueTokens(String showId, TokenRequest request) {
        return getDefinition(showId).thenCompose(show -> {
            requirePartitions(show, "tokens");
            return shards.callRoom(
                            showId,
                            new HostRequest.ReserveTokens(
                                    showId, request.playerIds().size(), List.of()))
                    .thenApplyAsync(reply -> tokens.issueTokens(show::selectPartition, request, reply), workers);
        });
    }

    /** Refuses a new question that could have no winner, because a recovery has made a room read-only. */
    public CompletableFuture<HostReply> scheduleQuestion(
            ApiRequest request, HostRequest.ScheduleShowQuestion schedule) {
        Cancellation cancellation = Cancellation.getCurrent();
        String showId = schedule.getLink().showId();
        return getDefinition(showId)
                .thenComposeAsync(this::findReadOnlyRooms, workers)
                .exceptionally(_ -> List.of())
                .thenCompose(roomIds ->
                        roomIds.isEmpty() ? completedFuture(null) : requireEarlierOpening(schedule.getLink(), roomIds))
                .thenCompose(_ -> cancellation.callAsCurrent(() -> shards.callFenced(request, showId, schedule)));
    }

    private CompletableFuture<List<String>> findReadOnlyRooms(ShowDefinition show) {
        return FanOutCalls.callEach(
                        show.createParts(0).entrySet(),
                        part -> shards.callRooms(
                                        part.getKey(),
                                        new HostRequest.FindReadOnlyRooms(
                                                part.getValue().roomIds()))
                                .thenApply(reply -> ((HostReply.RoomIdList) reply).roomIds())
                                .exceptionally(_ -> List.of())
                                .completeOnTimeout(List.of(), ROOM_CHECK_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS))
                .thenApply(lists -> lists.stream().flatMap(List::stream).toList());
    }

    /** The retry of an opening succeeds, also after a recovery. */
    private CompletableFuture<Void> requireEarlierOpening(ShowLink link, List<String> readOnlyRoomIds) {
        return shards.callRoom(link.showId(), new HostRequest.GetShow(link.showId()))
                .thenAccept(reply -> {
                    ListedRoom root = ((HostReply.ShowState) reply).root();
                    if (link.question() > root.lastQuestion() && !root.closed()) {
                        String roomId = readOnlyRoomIds.getFirst();
                        throw new ApiException(
                                ErrorCode.ROOM_READ_ONLY,
                                "no further question of show_id=" + link.showId() + " could have a winner, because "
                                        + (RoomIds.isPartition(roomId)
                                                ? "a partition predates a recovery; create another show"
                                                : readOnlyRoomIds.size() + " of its rooms, such as room_id=" + roomId
                                                        + ", predate a recovery; close them, or create another show"));
                    }
                });
    }

    /** A null {@code reason} lifts the ban. */
    public CompletableFuture<?> setBan(ApiRequest request, String showId, String playerId, @Nullable String reason) {
        Writer writer = new Writer(request);
        return getDefinition(showId).thenCompose(show -> {
            requirePartitions(show, "bans");
            return writer.writeRoom(
                    show.selectPartition(playerId), roomId -> new HostRequest.SetBan(roomId, playerId, reason));
        });
    }

    /** The root is last, because it copies entries from the rooms. */
    public CompletableFuture<?> erasePlayer(ApiRequest request, String showId, String playerId) {
        Writer writer = new Writer(request);
        Function<String, HostRequest> erasure = roomId -> new HostRequest.ErasePlayer(roomId, playerId);
        return getDefinition(showId)
                .thenCompose(show -> findRoomsWithData(show, playerId))
                .thenCompose(roomIds ->
                        FanOutCalls.callEach(roomIds, roomId -> ignoreDeletion(writer.writeRoom(roomId, erasure))))
                .thenCompose(_ -> writer.writeRoom(showId, erasure));
    }

    /** A shard erases one room at a time, so only the player's own rooms are asked to. A room's copy of a list has only its seated players. */
    private CompletableFuture<List<String>> findRoomsWithData(ShowDefinition show, String playerId) {
        if (show.isPartitioned()) {
            return completedFuture(List.of(show.selectPartition(playerId)));
        }
        return FanOutCalls.callEach(
                        show.createParts(0).entrySet(),
                        part -> shards.callRooms(
                                part.getKey(),
                                new HostRequest.FindPlayerRooms(part.getValue().roomIds(), playerId)))
                .thenApply(replies -> replies.stream()
                        .flatMap(reply -> ((HostReply.RoomIdList) reply).roomIds().stream())
                        .toList());
    }

    /** The root is first, because it refuses while a question is open. */
    public CompletableFuture<?> closeShow(ApiRequest request, String showId) {
        return endPartitions(new Writer(request), showId, HostRequest.CloseRoom::new);
    }

    /** The root is deleted last, so that a retry still finds the partitions. */
    public CompletableFuture<?> deleteShow(ApiRequest request, String showId) {
        Writer writer = new Writer(request);
        return ignoreDeletion(endPartitions(writer, showId, HostRequest.DeleteRoom::new))
                .thenCompose(_ -> writer.writeRoom(showId, HostRequest.DeleteRoom::new));
    }

    /** Returns the root's reply to its close. */
    private CompletableFuture<HostReply> endPartitions(
            Writer writer, String showId, Function<String, HostRequest> createCommand) {
        return writer.writeRoom(showId, HostRequest.CloseRoom::new)
                .thenCompose(closed -> getDefinition(showId)
                        .thenCompose(show -> FanOutCalls.callEach(
                                show.isPartitioned() ? show.roomIds() : List.<String>of(),
                                roomId -> ignoreDeletion(writer.writeRoom(roomId, createCommand))
                                        .thenRun(() -> placer.releaseRoom(roomId))))
                        .thenApply(_ -> closed));
    }

    private ShowDefinition cacheDefinition(ShowDefinition show) {
        synchronized (definitions) {
            definitions.put(show.showId(), show);
            if (definitions.size() > MAX_CACHED_DEFINITION_COUNT) {
                definitions.pollFirstEntry();
            }
        }
        return show;
    }

    private static void requirePartitions(ShowDefinition show, String subject) {
        if (!show.isPartitioned()) {
            throw new ApiException(
                    ErrorCode.SHOW_HAS_ROOMS,
                    "show_id=" + show.showId() + " consists of existing rooms; use each room's route for " + subject);
        }
    }

    public static CompletableFuture<HostReply> ignoreDeletion(CompletableFuture<HostReply> call) {
        return call.exceptionallyCompose(failure -> RoomCreator.hasCode(failure, ErrorCode.ROOM_DELETED)
                ? completedFuture(new HostReply.Failure(HostReply.Reason.ROOM_DELETED))
                : CompletableFuture.failedFuture(failure));
    }

    /** Sends the fenced writes of one request from any thread. Must be created on the thread of the request's handler. */
    private final class Writer {
        private final ApiRequest request;
        private final Cancellation cancellation = Cancellation.getCurrent();

        Writer(ApiRequest request) {
            FencedWrites.checkTokenScope(request, Integer.MAX_VALUE);
            this.request = request;
        }

        CompletableFuture<HostReply> writeRoom(String roomId, Function<String, HostRequest> createCommand) {
            return cancellation.callAsCurrent(() -> shards.callFenced(request, roomId, createCommand.apply(roomId)));
        }
    }
}
