package io.fairbuzz.server.api;

import static io.fairbuzz.server.api.json.RouteParameters.SHOW_PATH;
import static io.fairbuzz.server.api.json.RouteParameters.getTextCursor;
import static io.fairbuzz.server.api.json.RouteParameters.parseIntegerCursor;
import static io.fairbuzz.server.api.json.RouteParameters.parseListLimit;
import static io.fairbuzz.server.api.json.RouteParameters.parsePlayerId;
import static io.fairbuzz.server.api.json.RouteParameters.parseShowId;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.host.ListedRoom;
import io.fairbuzz.core.host.ListedShow;
import io.fairbuzz.core.model.RoomIds;
import io.fairbuzz.protocol.host.TokenResponse;
import io.fairbuzz.protocol.show.CreatedShow;
import io.fairbuzz.protocol.show.Show;
import io.fairbuzz.protocol.show.ShowMedia;
import io.fairbuzz.protocol.show.ShowPage;
import io.fairbuzz.protocol.show.ShowRoomPage;
import io.fairbuzz.server.api.calls.FanOutCalls;
import io.fairbuzz.server.api.calls.ShardCalls;
import io.fairbuzz.server.api.http.ApiException;
import io.fairbuzz.server.api.http.ApiRequest;
import io.fairbuzz.server.api.http.ErrorCode;
import io.fairbuzz.server.api.http.RequestDispatcher;
import io.fairbuzz.server.api.http.Responses;
import io.fairbuzz.server.api.http.Route;
import io.fairbuzz.server.api.json.RequestDecoder;
import io.fairbuzz.server.api.json.RouteParameters;
import io.fairbuzz.server.api.show.ShowCreator;
import io.fairbuzz.server.api.show.ShowDecoder;
import io.fairbuzz.server.api.show.ShowService;
import io.fairbuzz.server.auth.Scope;
import io.fairbuzz.server.cluster.map.ClusterView;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Creates, lists, closes and deletes shows, and serves their rooms, players and media. */
record ShowRoutes(
        ShardCalls shards,
        ClusterView cluster,
        ShowCreator creator,
        ShowService service,
        Announcements announcements,
        int defaultRetentionSeconds,
        Executor workers) {
    private static final String BAN_PATH = SHOW_PATH + "/bans/{player_id}";

    /** A show's root and partitions are stored as rooms, and so fail like rooms. */
    private static final Map<ErrorCode, ErrorCode> SHOW_CODES = Map.of(
            ErrorCode.ROOM_NOT_FOUND, ErrorCode.SHOW_NOT_FOUND,
            ErrorCode.ROOM_CLOSED, ErrorCode.SHOW_CLOSED,
            ErrorCode.ROOM_DELETED, ErrorCode.SHOW_DELETED);

    List<Route> getRoutes() {
        return List.of(
                new Route(HttpMethod.POST, "/v1/shows", Scope.HOST, this::createShow).allowNamespaces(),
                new Route(HttpMethod.GET, "/v1/shows", Scope.READ, this::listShows).allowNamespaces(),
                createRoute(HttpMethod.GET, SHOW_PATH, Scope.READ, this::getShow),
                createRoute(HttpMethod.GET, SHOW_PATH + "/rooms", Scope.READ, this::listRooms),
                createRoute(HttpMethod.POST, SHOW_PATH + "/tokens", Scope.HOST, this::createTokens),
                createRoute(HttpMethod.GET, SHOW_PATH + "/media", Scope.READ, this::getMedia),
                createCommand(
                        HttpMethod.PUT,
                        SHOW_PATH + "/media",
                        Scope.HOST,
                        (request, showId) ->
                                announcements.announceToShow(request, showId, MediaRoutes.decodeCommand(request))),
                createCommand(HttpMethod.POST, SHOW_PATH + "/close", Scope.HOST, service::closeShow),
                createCommand(HttpMethod.DELETE, SHOW_PATH, Scope.HOST, service::deleteShow),
                createCommand(
                        HttpMethod.PUT,
                        BAN_PATH,
                        Scope.HOST,
                        (request, showId) -> service.setBan(
                                request, showId, parsePlayerId(request), RequestDecoder.decodeReason(request.body()))),
                createCommand(
                        HttpMethod.DELETE,
                        BAN_PATH,
                        Scope.HOST,
                        (request, showId) -> service.setBan(request, showId, parsePlayerId(request), null)),
                createCommand(
                        HttpMethod.POST,
                        SHOW_PATH + "/players/{player_id}/erase",
                        Scope.HOST,
                        (request, showId) -> service.erasePlayer(request, showId, parsePlayerId(request))));
    }

    /** Returns a route of one show, whose ID {@code handler} gets. */
    static Route createRoute(
            HttpMethod method,
            String path,
            Scope scope,
            BiFunction<ApiRequest, String, CompletableFuture<FullHttpResponse>> handler) {
        return new Route(
                method,
                path,
                scope,
                request -> completedFuture(parseShowId(request))
                        .thenCompose(showId -> handler.apply(request, showId))
                        .exceptionallyCompose(failure -> CompletableFuture.failedFuture(convertFailure(failure))));
    }

    /** Like {@link #createRoute}, with the status 204. */
    static Route createCommand(
            HttpMethod method, String path, Scope scope, BiFunction<ApiRequest, String, CompletableFuture<?>> handler) {
        return createRoute(
                method,
                path,
                scope,
                (request, showId) -> handler.apply(request, showId).thenApply(_ -> Responses.createNoContent()));
    }

    private static Throwable convertFailure(Throwable failure) {
        return RequestDispatcher.unwrapFailure(failure) instanceof ApiException error
                        && SHOW_CODES.containsKey(error.getCode())
                ? new ApiException(
                        SHOW_CODES.get(error.getCode()), error.toProblem().detail())
                : failure;
    }

    private CompletableFuture<FullHttpResponse> createShow(ApiRequest request) {
        return creator.createShow(request, ShowDecoder.decodeShow(request.body(), defaultRetentionSeconds))
                .thenApply(creation -> {
                    FullHttpResponse response = Responses.createJson(
                            Responses.getCreationStatus(creation.retry()), new CreatedShow(creation.roomId()));
                    response.headers().set(HttpHeaderNames.LOCATION, "/v1/shows/" + creation.roomId());
                    return response;
                });
    }

    private CompletableFuture<FullHttpResponse> listShows(ApiRequest request) {
        String after = getTextCursor(request);
        if (!after.isEmpty() && !RoomIds.isShow(after)) {
            throw ApiException.createFieldError("after", "the value of next in the previous page", after);
        }
        request.requireRooms(after.isEmpty() ? List.of() : List.of(after));
        int firstShard = RoomIds.parseShard(after);
        int limit = parseListLimit(request);
        return shards.listShardIds()
                .thenCompose(shardIds -> FanOutCalls.callEach(
                        shardIds.stream().filter(shard -> shard >= firstShard).toList(),
                        // One further show tells whether the list ends.
                        shard -> shards.callShard(
                                shard,
                                new HostRequest.ListShows(
                                        RouteParameters.selectListStart(request.getKey(), 's', shard, after),
                                        limit + 1))))
                .thenApplyAsync(
                        replies -> {
                            List<Show> shows = replies.stream()
                                    .flatMap(reply -> ((HostReply.ShowList) reply).shows().stream())
                                    .filter(listed -> request.getKey()
                                            .coversRoom(listed.root().roomId()))
                                    .limit(limit + 1)
                                    .map(listed -> describeShow(listed, null, null))
                                    .toList();
                            return Responses.createJson(
                                    HttpResponseStatus.OK,
                                    shows.size() > limit
                                            ? new ShowPage(
                                                    shows.subList(0, limit),
                                                    shows.get(limit - 1).showId())
                                            : new ShowPage(shows, null));
                        },
                        workers);
    }

    /** Omits the player count if a room's shard fails, because the root's state is then needed most. */
    private CompletableFuture<FullHttpResponse> getShow(ApiRequest request, String showId) {
        CompletableFuture<String> primary = shards.callRoom(showId, new HostRequest.GetRoom(showId))
                .thenApply(reply -> ((HostReply.RoomState) reply).primary());
        return readShow(showId)
                .thenComposeAsync(
                        state -> service.countPlayers(state.show())
                                .handle((count, _) -> Optional.ofNullable(count))
                                .thenCombine(
                                        primary,
                                        (count, nodeId) -> Responses.createJson(
                                                HttpResponseStatus.OK,
                                                describeShow(
                                                        new ListedShow(
                                                                state.root(),
                                                                state.show()
                                                                        .roomIds()
                                                                        .size(),
                                                                state.show().expectedPlayerCount()),
                                                        count.orElse(null),
                                                        nodeId))),
                        workers);
    }

    private Show describeShow(ListedShow show, @Nullable Integer playerCount, @Nullable String primary) {
        ListedRoom root = show.root();
        return new Show(
                root.roomId(),
                root.name(),
                show.expectedPlayerCount() == 0 ? null : show.expectedPlayerCount(),
                show.roomCount(),
                playerCount,
                root.lastQuestion(),
                root.questionOpen(),
                root.closed(),
                primary,
                // The cached map may not yet list a primary that has just joined the shard.
                primary == null
                        ? null
                        : Stream.concat(
                                        cluster.getReplicas(RoomIds.parseShard(root.roomId())).stream(),
                                        Stream.of(primary))
                                .distinct()
                                .toList());
    }

    private CompletableFuture<FullHttpResponse> listRooms(ApiRequest request, String showId) {
        int offset = parseIntegerCursor(request);
        int limit = parseListLimit(request);
        return readShow(showId)
                .thenApplyAsync(
                        state -> {
                            List<String> roomIds = state.show().isPartitioned()
                                    ? List.of()
                                    : state.show().roomIds();
                            return Responses.createJson(
                                    HttpResponseStatus.OK,
                                    new ShowRoomPage(
                                            roomIds.stream()
                                                    .skip(offset)
                                                    .limit(limit)
                                                    .toList(),
                                            offset < roomIds.size() - limit ? Integer.toString(offset + limit) : null));
                        },
                        workers);
    }

    private CompletableFuture<FullHttpResponse> createTokens(ApiRequest request, String showId) {
        return service.issueTokens(showId, RequestDecoder.decodeTokenRequest(request.body()))
                .thenApplyAsync(
                        grants -> Responses.createJson(HttpResponseStatus.OK, new TokenResponse(grants)), workers);
    }

    private CompletableFuture<FullHttpResponse> getMedia(ApiRequest request, String showId) {
        return readShow(showId)
                .thenComposeAsync(
                        state -> FanOutCalls.callEach(
                                state.show().roomIds(),
                                roomId -> ShowService.ignoreDeletion(
                                        shards.callRoom(roomId, new HostRequest.GetMedia(roomId)))),
                        workers)
                .thenApply(replies -> {
                    int loadedCount = 0;
                    int pendingCount = 0;
                    for (HostReply reply : replies) {
                        if (reply instanceof HostReply.Media room) {
                            loadedCount += room.progress().loadedCount();
                            pendingCount += room.progress().pendingCount();
                        }
                    }
                    return Responses.createJson(HttpResponseStatus.OK, new ShowMedia(loadedCount, pendingCount));
                });
    }

    private CompletableFuture<HostReply.ShowState> readShow(String showId) {
        return shards.callRoom(showId, new HostRequest.GetShow(showId)).thenApply(HostReply.ShowState.class::cast);
    }
}
