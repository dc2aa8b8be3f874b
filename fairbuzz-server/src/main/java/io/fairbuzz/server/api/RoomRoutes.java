package io.fairbuzz.server.api;

import static io.fairbuzz.server.api.json.RouteParameters.ROOM_PATH;
import static io.fairbuzz.server.api.json.RouteParameters.getRoomId;
import static io.fairbuzz.server.api.json.RouteParameters.getTextCursor;
import static io.fairbuzz.server.api.json.RouteParameters.parseListLimit;

import io.fairbuzz.core.archive.RoomClaim;
import io.fairbuzz.core.archive.RoomMetadata;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.host.ListedRoom;
import io.fairbuzz.core.model.Durations;
import io.fairbuzz.core.model.RoomIds;
import io.fairbuzz.protocol.host.CreatedRoom;
import io.fairbuzz.protocol.host.HostLimits;
import io.fairbuzz.protocol.host.RoomPage;
import io.fairbuzz.protocol.host.RoomState;
import io.fairbuzz.protocol.host.RoomSummary;
import io.fairbuzz.server.api.calls.FencedWrites;
import io.fairbuzz.server.api.calls.ShardCalls;
import io.fairbuzz.server.api.http.ApiException;
import io.fairbuzz.server.api.http.ApiRequest;
import io.fairbuzz.server.api.http.Responses;
import io.fairbuzz.server.api.http.Route;
import io.fairbuzz.server.api.json.RequestDecoder;
import io.fairbuzz.server.api.json.RouteParameters;
import io.fairbuzz.server.api.rooms.EndpointSelector;
import io.fairbuzz.server.api.rooms.RestoredShards;
import io.fairbuzz.server.api.rooms.RoomClaims;
import io.fairbuzz.server.api.rooms.RoomCreator;
import io.fairbuzz.server.api.rooms.RoomPlacer;
import io.fairbuzz.server.auth.ApiKey;
import io.fairbuzz.server.auth.Scope;
import io.fairbuzz.server.cluster.map.ClusterView;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Creates, lists, closes and deletes rooms. */
final class RoomRoutes {
    /** Assumed for the tokens that a host mints itself, which take their endpoints from the room's state. */
    private static final Duration MINTED_TOKEN_LIFETIME = Duration.ofSeconds(HostLimits.DEFAULT_TOKEN_LIFETIME_S);

    private final ShardCalls shards;
    private final RoomClaims claims;
    private final ClusterView cluster;
    private final RoomPlacer placer;
    private final EndpointSelector endpoints;
    private final int defaultRetentionSeconds;
    private final Executor workers;

    RoomRoutes(
            ShardCalls shards,
            RestoredShards restoredShards,
            ClusterView cluster,
            RoomPlacer placer,
            int defaultRetentionSeconds,
            Executor workers) {
        this.shards = shards;
        this.claims = new RoomClaims(shards, restoredShards, cluster);
        this.cluster = cluster;
        this.placer = placer;
        this.endpoints = new EndpointSelector(cluster);
        this.defaultRetentionSeconds = defaultRetentionSeconds;
        this.workers = workers;
    }

    List<Route> getRoutes() {
        return List.of(
                new Route(HttpMethod.POST, "/v1/rooms", Scope.HOST, this::createRoom).allowNamespaces(),
                new Route(HttpMethod.GET, "/v1/rooms", Scope.READ, this::listRooms).allowNamespaces(),
                new Route(HttpMethod.GET, ROOM_PATH, Scope.READ, this::getRoom),
                new Route(HttpMethod.POST, ROOM_PATH + "/close", Scope.HOST, this::closeRoom),
                new Route(HttpMethod.DELETE, ROOM_PATH, Scope.HOST, this::deleteRoom));
    }

    private CompletableFuture<FullHttpResponse> createRoom(ApiRequest request) {
        RequestDecoder.NewRoom room = RequestDecoder.decodeRoom(request.body(), defaultRetentionSeconds);
        String key = FencedWrites.findCreationKey(request, room.idempotencyKey());
        String namespace = request.getKey().namespace();
        RoomMetadata metadata = room.metadata().withCreationTime(System.currentTimeMillis());
        RoomCreator creator = new RoomCreator(
                shards,
                () -> placer.createRoomId(0, namespace, room.primaryZone()),
                roomId -> new HostRequest.CreateRoom(roomId, room.settings(), metadata));
        return placer.createRoomId(room.expectedPlayerCount(), namespace, room.primaryZone())
                .thenCompose(newId -> key == null
                        ? creator.createRoom(newId, true)
                        : claims.claimRoomId(
                                        request.qualifyIdempotencyKey(key),
                                        new RoomClaim(newId, room.bodyHash()),
                                        placer)
                                .thenCompose(roomId -> creator.createRoom(roomId, roomId.equals(newId))))
                .thenApply(creation -> describeCreation(creation.roomId(), key != null && creation.retry()));
    }

    private static FullHttpResponse describeCreation(String roomId, boolean retry) {
        FullHttpResponse response = Responses.createJson(
                retry ? HttpResponseStatus.OK : HttpResponseStatus.CREATED, new CreatedRoom(roomId));
        response.headers().set(HttpHeaderNames.LOCATION, "/v1/rooms/" + roomId);
        return response;
    }

    private CompletableFuture<FullHttpResponse> listRooms(ApiRequest request) {
        String after = getTextCursor(request);
        int firstShard = RoomIds.parseShard(after);
        if (!after.isEmpty() && firstShard < 0) {
            throw ApiException.createFieldError("after", "the value of next in the previous page", after);
        }
        request.requireRooms(after.isEmpty() ? List.of() : List.of(after));
        int limit = parseListLimit(request);
        return shards.listShardIds()
                .thenCompose(shardIds -> collectRooms(
                        request.getKey(),
                        shardIds.stream().filter(shard -> shard >= firstShard).iterator(),
                        after,
                        limit,
                        new ArrayList<>()))
                .thenApply(page -> Responses.createJson(HttpResponseStatus.OK, page));
    }

    /** Reads one shard after another until {@code rooms} has {@code limit} elements. */
    private CompletableFuture<RoomPage> collectRooms(
            ApiKey key, Iterator<Integer> shardIds, String after, int limit, List<RoomSummary> rooms) {
        if (!shardIds.hasNext()) {
            return CompletableFuture.completedFuture(new RoomPage(rooms, null));
        }
        int shard = shardIds.next();
        return shards.callShard(
                        shard,
                        new HostRequest.ListRooms(
                                RouteParameters.selectListStart(key, 'r', shard, after), limit - rooms.size()))
                .thenComposeAsync(
                        reply -> {
                            HostReply.RoomList list = (HostReply.RoomList) reply;
                            for (ListedRoom room : list.rooms()) {
                                if (!key.coversRoom(room.roomId())) {
                                    break;
                                }
                                rooms.add(new RoomSummary(
                                        room.roomId(),
                                        room.name(),
                                        room.closed(),
                                        room.playerCount(),
                                        room.lastQuestion(),
                                        room.questionOpen(),
                                        Responses.formatTime(room.createdAtEpochMillis())));
                            }
                            return rooms.size() == limit && (list.hasMore() || shardIds.hasNext())
                                    ? CompletableFuture.completedFuture(
                                            new RoomPage(rooms, rooms.getLast().roomId()))
                                    : collectRooms(key, shardIds, after, limit, rooms);
                        },
                        workers);
    }

    private CompletableFuture<FullHttpResponse> closeRoom(ApiRequest request) {
        return endRoom(request, new HostRequest.CloseRoom(getRoomId(request)));
    }

    private CompletableFuture<FullHttpResponse> deleteRoom(ApiRequest request) {
        return endRoom(request, new HostRequest.DeleteRoom(getRoomId(request)));
    }

    private CompletableFuture<FullHttpResponse> endRoom(ApiRequest request, HostRequest command) {
        String roomId = getRoomId(request);
        return shards.changeRoom(request, command).thenApply(response -> {
            placer.releaseRoom(roomId);
            return response;
        });
    }

    private CompletableFuture<FullHttpResponse> getRoom(ApiRequest request) {
        String roomId = request.getPathParameter("room_id");
        return shards.callRoom(roomId, new HostRequest.GetRoom(roomId))
                .thenApplyAsync(
                        reply -> Responses.createJson(
                                HttpResponseStatus.OK, describeRoom(roomId, (HostReply.RoomState) reply)),
                        workers);
    }

    private RoomState describeRoom(String roomId, HostReply.RoomState state) {
        // The cached map may not yet list a primary that has just joined the shard.
        Set<String> replicas = new LinkedHashSet<>(cluster.getReplicas(RoomIds.parseShard(roomId)));
        replicas.add(state.primary());
        return new RoomState(
                roomId,
                state.primary(),
                List.copyOf(replicas),
                state.playerCount(),
                state.lastQuestion(),
                state.questionOpen(),
                Durations.toMillis(state.settings().minAllowanceMicros()),
                Durations.toMillis(state.settings().maxLinkDelayMicros()),
                state.closed()
                        ? endpoints.selectEndpoints(roomId, 0)
                        : endpoints.selectTokenEndpoints(roomId, 0, MINTED_TOKEN_LIFETIME),
                state.metadata().name(),
                state.metadata().retentionSeconds() == 0
                        ? null
                        : state.metadata().retentionSeconds(),
                state.closed());
    }
}
