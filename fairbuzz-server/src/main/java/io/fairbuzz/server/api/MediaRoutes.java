package io.fairbuzz.server.api;

import static io.fairbuzz.server.api.json.RouteParameters.ROOM_PATH;
import static io.fairbuzz.server.api.json.RouteParameters.getRoomId;

import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.protocol.host.FencingGroups;
import io.fairbuzz.protocol.host.HostLimits;
import io.fairbuzz.protocol.host.RoomMedia;
import io.fairbuzz.server.api.calls.ShardCalls;
import io.fairbuzz.server.api.http.ApiRequest;
import io.fairbuzz.server.api.http.Responses;
import io.fairbuzz.server.api.http.Route;
import io.fairbuzz.server.api.json.JsonFields;
import io.fairbuzz.server.auth.Scope;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;

/** Announces sealed media to rooms. A URL is only stored and passed on: no node fetches it. */
final class MediaRoutes {
    private static final String MEDIA_PATH = ROOM_PATH + "/media";

    private final ShardCalls shards;
    private final Announcements announcements;
    private final Executor workers;

    MediaRoutes(ShardCalls shards, Announcements announcements, Executor workers) {
        this.announcements = announcements;
        this.shards = shards;
        this.workers = workers;
    }

    List<Route> getRoutes() {
        return List.of(
                new Route(HttpMethod.GET, MEDIA_PATH, Scope.READ, this::getMedia),
                new Route(
                        HttpMethod.PUT,
                        MEDIA_PATH,
                        Scope.HOST,
                        request -> announcements.announceToRoom(request, decodeCommand(request))),
                new Route(HttpMethod.POST, "/v1/media", Scope.HOST, this::announceToRooms).allowNamespaces(),
                new Route(HttpMethod.POST, "/v1/fencing-tokens", Scope.HOST, this::listFencingGroups)
                        .allowNamespaces());
    }

    private CompletableFuture<FullHttpResponse> getMedia(ApiRequest request) {
        String roomId = getRoomId(request);
        return shards.callRoom(roomId, new HostRequest.GetMedia(roomId)).thenApply(reply -> {
            HostReply.Media media = (HostReply.Media) reply;
            return Responses.createJson(
                    HttpResponseStatus.OK,
                    new RoomMedia(
                            media.announcement().revision(),
                            media.announcement().urls(),
                            media.progress().loadedCount(),
                            media.progress().pendingCount()));
        });
    }

    private CompletableFuture<FullHttpResponse> announceToRooms(ApiRequest request) {
        JsonFields fields = JsonFields.parseBody(request.body(), List.of("room_ids", "urls"));
        return announcements.announceToRooms(request, decodeRoomGroups(request, fields), decodeCommand(fields));
    }

    /** Returns the command without rooms, from a body that has only {@code urls}. */
    static HostRequest.Announce decodeCommand(ApiRequest request) {
        return decodeCommand(JsonFields.parseBody(request.body(), List.of("urls")));
    }

    private static HostRequest.Announce decodeCommand(JsonFields fields) {
        return new HostRequest.AnnounceMedia(List.of(), decodeUrls(fields));
    }

    private static Collection<List<String>> decodeRoomGroups(ApiRequest request, JsonFields fields) {
        return Announcements.decodeRoomGroups(request, fields, HostLimits.MAX_BULK_ROOM_COUNT);
    }

    /** Fails only if every group does, because shards fail independently. */
    private CompletableFuture<FullHttpResponse> listFencingGroups(ApiRequest request) {
        List<List<String>> roomGroups =
                List.copyOf(decodeRoomGroups(request, JsonFields.parseBody(request.body(), List.of("room_ids"))));
        List<CompletableFuture<FencingGroups.Group>> calls = roomGroups.stream()
                .map(roomIds -> CompletableFuture.completedFuture(roomIds).thenCompose(shards::readFencingGroup))
                .toList();
        return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
                .exceptionallyCompose(failure -> calls.stream().allMatch(CompletableFuture::isCompletedExceptionally)
                        ? CompletableFuture.failedFuture(failure)
                        : CompletableFuture.completedFuture(null))
                .thenApplyAsync(
                        _ -> Responses.createJson(
                                HttpResponseStatus.OK,
                                new FencingGroups(IntStream.range(0, calls.size())
                                        .mapToObj(index -> calls.get(index).isCompletedExceptionally()
                                                ? new FencingGroups.Group(roomGroups.get(index), null, true)
                                                : calls.get(index).join())
                                        .toList())),
                        workers);
    }

    private static List<String> decodeUrls(JsonFields fields) {
        return fields.requireStrings(
                "urls",
                HostLimits.MAX_MEDIA_URL_COUNT,
                HostLimits::isValidMediaUrl,
                "an absolute https: or http: URL of at most " + HostLimits.MAX_MEDIA_URL_BYTES
                        + " ASCII characters, without a user name or password");
    }
}
