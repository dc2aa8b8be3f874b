package io.fairbuzz.server.api;

import static io.fairbuzz.server.api.RouteParameters.ROOM_PATH;
import static io.fairbuzz.server.api.RouteParameters.getRoomId;
import static io.fairbuzz.server.api.RouteParameters.getTextCursor;
import static io.fairbuzz.server.api.RouteParameters.parseListLimit;
import static io.fairbuzz.server.api.RouteParameters.parsePlayerId;

import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.protocol.host.PlayerGrant;
import io.fairbuzz.protocol.host.PlayerPage;
import io.fairbuzz.protocol.host.PlayerState;
import io.fairbuzz.protocol.host.TokenRequest;
import io.fairbuzz.protocol.host.TokenResponse;
import io.fairbuzz.server.auth.Access;
import io.fairbuzz.server.auth.ClientSecurity;
import io.fairbuzz.server.auth.PlayerIdentity;
import io.fairbuzz.server.cluster.ClusterView;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The tokens, list, removal and bans of a room's players. */
final class PlayerRoutes {
    private static final String BAN_PATH = ROOM_PATH + "/bans/{player_id}";

    private final ShardCalls shards;
    private final RoomPlacer placer;
    private final EndpointSelector endpoints;
    private final ClientSecurity security;
    private final Executor workers;

    PlayerRoutes(ShardCalls shards, ClusterView cluster, RoomPlacer placer, ClientSecurity security, Executor workers) {
        this.shards = shards;
        this.placer = placer;
        this.endpoints = new EndpointSelector(cluster);
        this.security = security;
        this.workers = workers;
    }

    List<Route> getRoutes() {
        return List.of(
                new Route(HttpMethod.POST, ROOM_PATH + "/tokens", Access.WRITE, this::createTokens),
                new Route(
                        HttpMethod.GET,
                        ROOM_PATH + "/fencing-token",
                        Access.READ,
                        request -> shards.serveFencingToken(getRoomId(request))),
                new Route(HttpMethod.GET, ROOM_PATH + "/players", Access.READ, this::listPlayers),
                new Route(HttpMethod.DELETE, ROOM_PATH + "/players/{player_id}", Access.WRITE, this::removePlayer),
                new Route(HttpMethod.POST, ROOM_PATH + "/players/{player_id}/erase", Access.WRITE, this::erasePlayer),
                new Route(
                        HttpMethod.PUT,
                        BAN_PATH,
                        Access.WRITE,
                        request -> setBan(request, RequestDecoder.decodeReason(request.body()))),
                new Route(HttpMethod.DELETE, BAN_PATH, Access.WRITE, request -> setBan(request, null)));
    }

    private CompletableFuture<FullHttpResponse> createTokens(ApiRequest request) {
        String roomId = request.getPathParameter("room_id");
        TokenRequest tokenRequest = RequestDecoder.decodeTokenRequest(request.body());
        return shards.callFenced(
                        request,
                        new HostRequest.ReserveTokens(
                                roomId,
                                tokenRequest.playerIds().size(),
                                isForSpectators(tokenRequest) ? List.of() : tokenRequest.playerIds()))
                .thenApplyAsync(
                        reply -> issueTokens(roomId, tokenRequest, ((HostReply.TokensReserved) reply).firstOrdinal()),
                        workers);
    }

    private FullHttpResponse issueTokens(String roomId, TokenRequest request, long firstOrdinal) {
        placer.recordTokens(roomId, request.playerIds().size());
        Duration lifetime = Duration.ofSeconds(request.lifetimeS());
        List<PlayerGrant> grants = new ArrayList<>();
        for (String playerId : request.playerIds()) {
            List<String> urls = endpoints.selectTokenEndpoints(roomId, firstOrdinal + grants.size(), lifetime);
            grants.add(new PlayerGrant(
                    playerId,
                    security.issuePlayerToken(new PlayerIdentity(roomId, playerId, isForSpectators(request)), lifetime),
                    urls));
        }
        return Responses.createJson(HttpResponseStatus.OK, new TokenResponse(grants));
    }

    private static boolean isForSpectators(TokenRequest request) {
        return TokenRequest.SPECTATOR.equals(request.role());
    }

    private CompletableFuture<FullHttpResponse> listPlayers(ApiRequest request) {
        String roomId = getRoomId(request);
        return shards.callRoom(
                        roomId, new HostRequest.ListPlayers(roomId, getTextCursor(request), parseListLimit(request)))
                .thenApplyAsync(
                        reply -> {
                            HostReply.PlayerList list = (HostReply.PlayerList) reply;
                            List<PlayerState> players = list.players().stream()
                                    .map(player -> new PlayerState(
                                            player.playerId(),
                                            Responses.getPublicName(player.presence()),
                                            player.banReason()))
                                    .toList();
                            return Responses.createJson(
                                    HttpResponseStatus.OK,
                                    new PlayerPage(
                                            players,
                                            list.hasMore() ? players.getLast().playerId() : null));
                        },
                        workers);
    }

    private CompletableFuture<FullHttpResponse> removePlayer(ApiRequest request) {
        String roomId = getRoomId(request);
        return shards.changeRoom(request, new HostRequest.RemovePlayer(roomId, parsePlayerId(request)));
    }

    private CompletableFuture<FullHttpResponse> erasePlayer(ApiRequest request) {
        return shards.changeRoom(request, new HostRequest.ErasePlayer(getRoomId(request), parsePlayerId(request)));
    }

    private CompletableFuture<FullHttpResponse> setBan(ApiRequest request, @Nullable String reason) {
        String roomId = getRoomId(request);
        return shards.changeRoom(request, new HostRequest.SetBan(roomId, parsePlayerId(request), reason));
    }
}
