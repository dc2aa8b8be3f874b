package io.fairbuzz.server.api.show;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.fairbuzz.core.archive.RoomClaim;
import io.fairbuzz.core.archive.RoomMetadata;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.model.RoomIds;
import io.fairbuzz.core.model.RoomSettings;
import io.fairbuzz.core.model.ShowDefinition;
import io.fairbuzz.server.api.calls.FanOutCalls;
import io.fairbuzz.server.api.calls.FencedWrites;
import io.fairbuzz.server.api.calls.ShardCalls;
import io.fairbuzz.server.api.http.ApiRequest;
import io.fairbuzz.server.api.rooms.EndpointSelector;
import io.fairbuzz.server.api.rooms.RoomClaims;
import io.fairbuzz.server.api.rooms.RoomCreator;
import io.fairbuzz.server.api.rooms.RoomPlacer;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Creates a show's root, and then the partitions that the root names. A retry completes what an earlier attempt began. */
public final class ShowCreator {
    /** One thread rules a partition of this size, or replays it after a failover, well within the time that players wait. */
    static final int PARTITION_PLAYER_COUNT = 10_000;

    /** No valid key has a control character, so the keys of shows and rooms are separate. */
    private static final String KEY_PREFIX = "show\n";

    /**
     * A validated request.
     *
     * @param roomIds empty for a huge game
     * @param expectedPlayerCount 0 for a show of existing rooms
     */
    record NewShow(
            List<String> roomIds,
            int expectedPlayerCount,
            RoomSettings settings,
            RoomMetadata metadata,
            @Nullable String idempotencyKey,
            String bodyHash) {}

    private final SecureRandom random = new SecureRandom();
    private final ShardCalls shards;
    private final RoomClaims claims;
    private final RoomPlacer placer;
    private final Executor workers;

    public ShowCreator(ShardCalls shards, RoomClaims claims, RoomPlacer placer, Executor workers) {
        this.shards = shards;
        this.claims = claims;
        this.placer = placer;
        this.workers = workers;
    }

    /** The result's room ID is that of the show. */
    public CompletableFuture<RoomCreator.Creation> createShow(ApiRequest request, NewShow show) {
        request.requireRooms(show.roomIds());
        String namespace = request.getKey().namespace();
        RoomMetadata metadata = show.metadata().withCreationTime(System.currentTimeMillis());
        RoomCreator creator = new RoomCreator(
                shards,
                () -> completedFuture(createShowId(namespace)),
                showId -> new HostRequest.CreateShow(createDefinition(showId, show), metadata));
        String newId = createShowId(namespace);
        String clientKey = FencedWrites.findCreationKey(request, show.idempotencyKey());
        String key = clientKey == null ? null : KEY_PREFIX + request.qualifyIdempotencyKey(clientKey);
        return requireRooms(show.roomIds(), key)
                .thenCompose(_ -> key == null
                        ? completedFuture(newId)
                        : claims.claimRoomId(key, new RoomClaim(newId, show.bodyHash()), placer))
                .thenComposeAsync(showId -> creator.createRoom(showId, showId.equals(newId)), workers)
                .thenCompose(creation -> createPartitions(creation.roomId(), show.settings())
                        .thenApply(_ -> new RoomCreator.Creation(creation.roomId(), key != null && creation.retry())));
    }

    /**
     * A mistyped room would otherwise be missing from every ranking. The check precedes the claim, so that the corrected request can
     * use {@code key}. A retry succeeds, also if a room has been deleted since.
     */
    private CompletableFuture<Void> requireRooms(List<String> roomIds, @Nullable String key) {
        CompletableFuture<Void> check = FanOutCalls.callEach(
                        roomIds, roomId -> shards.callRoom(roomId, new HostRequest.GetRoom(roomId)))
                .thenRun(() -> {});
        return key == null
                ? check
                : check.exceptionallyCompose(
                        _ -> claims.isClaimed(key).thenCompose(claimed -> claimed ? completedFuture(null) : check));
    }

    /** Once the show is in use, all partitions have existed, and one that a recovery has lost must not be created again. */
    private CompletableFuture<?> createPartitions(String showId, RoomSettings settings) {
        return shards.callRoom(showId, new HostRequest.GetShow(showId)).thenCompose(reply -> {
            HostReply.ShowState state = (HostReply.ShowState) reply;
            boolean isIncomplete = state.show().isPartitioned()
                    && state.root().lastQuestion() == 0
                    && !state.root().closed();
            return FanOutCalls.callEach(
                    isIncomplete ? state.show().roomIds() : List.<String>of(),
                    roomId -> shards.callRoom(roomId, new HostRequest.CreateRoom(roomId, settings)));
        });
    }

    private String createShowId(@Nullable String namespace) {
        List<Integer> shardIds = placer.requireShardsForNewRooms();
        return RoomIds.replaceNamespace(
                RoomIds.createShowId(shardIds.get(random.nextInt(shardIds.size())), random), namespace);
    }

    private ShowDefinition createDefinition(String showId, NewShow show) {
        return new ShowDefinition(
                showId,
                show.expectedPlayerCount() == 0
                        ? show.roomIds()
                        : planPartitionShards(
                                        placer.requireShardsForNewRooms(),
                                        RoomIds.parseShard(showId),
                                        show.expectedPlayerCount())
                                .stream()
                                .map(shard -> RoomIds.replaceNamespace(
                                        RoomIds.createPartitionId(shard, random), RoomIds.parseNamespace(showId)))
                                .toList(),
                show.expectedPlayerCount());
    }

    /** Returns the shard of each partition: equally many on each used shard. A small game uses few, starting with its root's. */
    static List<Integer> planPartitionShards(List<Integer> shardIds, int rootShard, int expectedPlayerCount) {
        int shardCount =
                Math.min(shardIds.size(), Math.ceilDiv(expectedPlayerCount, EndpointSelector.COLOCATED_PLAYER_COUNT));
        int firstIndex = Math.max(0, shardIds.indexOf(rootShard));
        return IntStream.range(0, shardCount * Math.ceilDiv(expectedPlayerCount, shardCount * PARTITION_PLAYER_COUNT))
                .mapToObj(index -> shardIds.get((firstIndex + index % shardCount) % shardIds.size()))
                .toList();
    }
}
