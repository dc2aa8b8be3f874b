package io.fairbuzz.server.api;

import static io.fairbuzz.server.api.json.RouteParameters.ROOM_PATH;
import static io.fairbuzz.server.api.json.RouteParameters.getRoomId;
import static io.fairbuzz.server.api.json.RouteParameters.getTextCursor;
import static io.fairbuzz.server.api.json.RouteParameters.parseListLimit;
import static io.fairbuzz.server.api.json.RouteParameters.parsePlayerId;

import io.fairbuzz.core.codec.NodeProtocol;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.host.ListedPlayer;
import io.fairbuzz.protocol.host.PlayerPage;
import io.fairbuzz.protocol.host.PlayerState;
import io.fairbuzz.protocol.host.TokenRequest;
import io.fairbuzz.protocol.host.TokenResponse;
import io.fairbuzz.server.api.calls.ShardCalls;
import io.fairbuzz.server.api.http.ApiRequest;
import io.fairbuzz.server.api.http.Responses;
import io.fairbuzz.server.api.http.Route;
import io.fairbuzz.server.api.json.RequestDecoder;
import io.fairbuzz.server.api.rooms.EndpointSelector;
import io.fairbuzz.server.api.rooms.RoomPlacer;
import io.fairbuzz.server.api.rooms.TokenIssuer;
import io.fairbuzz.server.auth.ClientSecurity;
import io.fairbuzz.server.auth.Scope;
import io.fairbuzz.server.cluster.map.ClusterView;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The tokens, list, removal and bans of a room's players. */
final class PlayerRoutes {
    private static final String BAN_PATH = ROOM_PATH + "/bans/{player_id}";

    private final ShardCalls shards;
    private final TokenIssuer tokens;
    private final Executor workers;

    PlayerRoutes(ShardCalls shards, ClusterView cluster, RoomPlacer placer, ClientSecurity security, Executor workers) {
        this.shards = shards;
        this.tokens = new TokenIssuer(placer, new EndpointSelector(cluster), security);
        this.workers = workers;
    }

    List<Route> getRoutes() {
        return List.of(
                new Route(HttpMethod.POST, ROOM_PATH + "/tokens", Scope.HOST, this::createTokens),
                new Route(
                        HttpMethod.GET,
                        ROOM_PATH + "/fencing-token",
                        Scope.READ,
                        request -> shards.serveFencingToken(getRoomId(request))),
                new Route(HttpMethod.GET, ROOM_PATH + "/players", Scope.READ, this::listPlayers),
                new Route(HttpMethod.DELETE, ROOM_PATH + "/players/{player_id}", Scope.HOST, this::removePlayer),
                new Route(HttpMethod.POST, ROOM_PATH + "/players/{player_id}/erase", Scope.HOST, this::erasePlayer),
                new Route(
                        HttpMethod.PUT,
                        BAN_PATH,
                        Scope.HOST,
                        request -> setBan(request, RequestDecoder.decodeReason(request.body()))),
                new Route(HttpMethod.DELETE, BAN_PATH, Scope.HOST, request -> setBan(request, null)));
    }

    private CompletableFuture<FullHttpResponse> createTokens(ApiRequest request) {
        String roomId = request.getPathParameter("room_id");
        TokenRequest tokenRequest = RequestDecoder.decodeTokenRequest(request.body());
        return shards.callFenced(request, TokenIssuer.createReservation(roomId, tokenRequest))
                .thenApplyAsync(
                        reply -> Responses.createJson(
                                HttpResponseStatus.OK,
                                new TokenResponse(tokens.issueTokens(_ -> roomId, tokenRequest, reply))),
                        workers);
    }

    private static PlayerState describePlayer(ListedPlayer player) {
        boolean disconnected = player.presence() == ListedPlayer.Presence.DISCONNECTED;
        return new PlayerState(
                player.playerId(),
                Responses.getPublicName(disconnected ? ListedPlayer.Presence.PRESENT : player.presence()),
                player.banReason(),
                disconnected ? Boolean.TRUE : null);
    }

    private CompletableFuture<FullHttpResponse> listPlayers(ApiRequest request) {
        String roomId = getRoomId(request);
        return shards.callRoom(
                        roomId,
                        new HostRequest.ListPlayers(
                                roomId,
                                getTextCursor(request),
                                parseListLimit(request),
                                shards.getProtocolVersion() >= NodeProtocol.VERSION_6))
                .thenApplyAsync(
                        reply -> {
                            HostReply.PlayerList list = (HostReply.PlayerList) reply;
                            List<PlayerState> players = list.players().stream()
                                    .map(PlayerRoutes::describePlayer)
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
