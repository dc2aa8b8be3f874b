package io.fairbuzz.server.api;

import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.model.Durations;
import io.fairbuzz.core.model.RoomIds;
import io.fairbuzz.core.model.RoomSettings;
import io.fairbuzz.protocol.host.CreatedRoom;
import io.fairbuzz.protocol.host.PlayerGrant;
import io.fairbuzz.protocol.host.RoomState;
import io.fairbuzz.protocol.host.TokenRequest;
import io.fairbuzz.protocol.host.TokenResponse;
import io.fairbuzz.server.auth.Access;
import io.fairbuzz.server.auth.ClientSecurity;
import io.fairbuzz.server.cluster.ClusterView;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Rooms and player tokens. */
final class RoomRoutes {
    private final SecureRandom random = new SecureRandom();
    private final ShardCalls shards;
    private final ClusterView cluster;
    private final RoomPlacer placer;
    private final EndpointSelector endpoints;
    private final ClientSecurity security;
    private final Executor workers;

    RoomRoutes(ShardCalls shards, ClusterView cluster, RoomPlacer placer, ClientSecurity security, Executor workers) {
        this.shards = shards;
        this.cluster = cluster;
        this.placer = placer;
        this.endpoints = new EndpointSelector(cluster);
        this.security = security;
        this.workers = workers;
    }

    List<Route> getRoutes() {
        return List.of(
                new Route(HttpMethod.POST, "/v1/rooms", Access.WRITE, this::createRoom),
                new Route(HttpMethod.GET, "/v1/rooms/{room_id}", Access.READ, this::getRoom),
                new Route(HttpMethod.POST, "/v1/rooms/{room_id}/tokens", Access.WRITE, this::createTokens));
    }

    private CompletableFuture<FullHttpResponse> createRoom(ApiRequest request) {
        RoomSettings settings = RequestDecoder.decodeRoomSettings(request.body());
        // SecureRandom takes a lock and reads a device, so it runs on a worker.
        return placer.selectShard()
                .thenApplyAsync(shard -> RoomIds.createRoomId(shard, random), workers)
                .thenCompose(roomId -> shards.callRoom(roomId, new HostRequest.CreateRoom(roomId, settings))
                        .thenApply(_ -> {
                            FullHttpResponse response =
                                    Responses.createJson(HttpResponseStatus.CREATED, new CreatedRoom(roomId));
                            response.headers().set(HttpHeaderNames.LOCATION, "/v1/rooms/" + roomId);
                            return response;
                        }));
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
                endpoints.selectEndpoints(roomId, 0),
                null,
                null,
                false);
    }

    private CompletableFuture<FullHttpResponse> createTokens(ApiRequest request) {
        String roomId = request.getPathParameter("room_id");
        TokenRequest tokenRequest = RequestDecoder.decodeTokenRequest(request.body());
        return shards.callRoom(
                        roomId,
                        new HostRequest.ReserveTokens(
                                roomId, tokenRequest.playerIds().size()))
                .thenApplyAsync(
                        reply -> issueTokens(roomId, tokenRequest, ((HostReply.TokensReserved) reply).firstOrdinal()),
                        workers);
    }

    private FullHttpResponse issueTokens(String roomId, TokenRequest request, long firstOrdinal) {
        Duration lifetime = Duration.ofSeconds(request.lifetimeS());
        List<PlayerGrant> grants = new ArrayList<>();
        for (String playerId : request.playerIds()) {
            grants.add(new PlayerGrant(
                    playerId,
                    security.issuePlayerToken(roomId, playerId, lifetime),
                    endpoints.selectEndpoints(roomId, firstOrdinal + grants.size())));
        }
        return Responses.createJson(HttpResponseStatus.OK, new TokenResponse(grants));
    }
}
