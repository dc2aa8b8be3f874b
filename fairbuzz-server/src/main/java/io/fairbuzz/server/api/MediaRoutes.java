package io.fairbuzz.server.api;

import static io.fairbuzz.server.api.RouteParameters.ROOM_PATH;
import static io.fairbuzz.server.api.RouteParameters.getRoomId;

import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.model.RoomIds;
import io.fairbuzz.protocol.host.BulkMediaResponse;
import io.fairbuzz.protocol.host.BulkMediaResponse.Failure;
import io.fairbuzz.protocol.host.FencingGroups;
import io.fairbuzz.protocol.host.HostLimits;
import io.fairbuzz.protocol.host.Problem;
import io.fairbuzz.protocol.host.RoomMedia;
import io.fairbuzz.server.auth.Access;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Announces sealed media to rooms. A URL is only stored and passed on: no node fetches it. */
final class MediaRoutes {
    private static final String MEDIA_PATH = ROOM_PATH + "/media";

    /** The refusals of a whole shard that no retry changes. Any other fails a bulk request, which is safe to repeat. */
    private static final List<String> PERMANENT_CODES =
            List.of("room_not_found", "not_in_backup", "room_read_only", "data_may_be_lost");

    private final ShardCalls shards;
    private final Executor workers;

    MediaRoutes(ShardCalls shards, Executor workers) {
        this.shards = shards;
        this.workers = workers;
    }

    List<Route> getRoutes() {
        return List.of(
                new Route(HttpMethod.GET, MEDIA_PATH, Access.READ, this::getMedia),
                new Route(HttpMethod.PUT, MEDIA_PATH, Access.WRITE, this::announceToRoom),
                new Route(HttpMethod.POST, "/v1/media", Access.WRITE, this::announceToRooms),
                new Route(HttpMethod.POST, "/v1/fencing-tokens", Access.WRITE, this::listFencingGroups));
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

    private CompletableFuture<FullHttpResponse> announceToRoom(ApiRequest request) {
        List<String> urls = decodeUrls(JsonFields.parseBody(request.body(), List.of("urls")));
        String roomId = getRoomId(request);
        return shards.callFenced(request, new HostRequest.AnnounceMedia(List.of(roomId), urls))
                .thenApply(reply -> {
                    if (((HostReply.Replies) reply).replies().getFirst() instanceof HostReply.Failure failure) {
                        throw ShardCalls.createRoomError(failure.reason(), roomId);
                    }
                    return new DefaultFullHttpResponse(
                            HttpVersion.HTTP_1_1, HttpResponseStatus.NO_CONTENT, Unpooled.EMPTY_BUFFER);
                });
    }

    private CompletableFuture<FullHttpResponse> announceToRooms(ApiRequest request) {
        JsonFields fields = JsonFields.parseBody(request.body(), List.of("room_ids", "urls"));
        Collection<List<String>> groups = decodeRoomGroups(fields);
        List<String> urls = decodeUrls(fields);
        FencedWrites.checkTokenScope(request, groups.size());
        List<CompletableFuture<List<Failure>>> calls = groups.stream()
                .map(shardRoomIds -> announceInShard(request, new HostRequest.AnnounceMedia(shardRoomIds, urls)))
                .toList();
        return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
                .thenApplyAsync(
                        _ -> Responses.createJson(
                                HttpResponseStatus.OK,
                                new BulkMediaResponse(calls.stream()
                                        .flatMap(call -> call.join().stream())
                                        .toList())),
                        workers);
    }

    /** Fails only if every group does, because shards fail independently. */
    private CompletableFuture<FullHttpResponse> listFencingGroups(ApiRequest request) {
        List<List<String>> roomGroups =
                List.copyOf(decodeRoomGroups(JsonFields.parseBody(request.body(), List.of("room_ids"))));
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

    /** Returns the distinct room IDs of each shard. */
    private static Collection<List<String>> decodeRoomGroups(JsonFields fields) {
        return fields
                .requireStrings("room_ids", HostLimits.MAX_BULK_ROOM_COUNT, HostLimits::isValidName, "a room ID")
                .stream()
                .distinct()
                .collect(Collectors.groupingBy(RoomIds::parseShard))
                .values();
    }

    private CompletableFuture<List<Failure>> announceInShard(ApiRequest request, HostRequest.AnnounceMedia command) {
        List<String> roomIds = command.roomIds();
        return CompletableFuture.completedFuture(command)
                .thenCompose(_ -> shards.callFenced(request, roomIds.getFirst(), command))
                .thenApply(reply -> listFailures(roomIds, ((HostReply.Replies) reply).replies()))
                .exceptionally(failure -> {
                    if (failure.getCause() instanceof ApiException error
                            && PERMANENT_CODES.contains(error.toProblem().code())) {
                        // The error names the first room, but applies to all.
                        Problem problem = error.toProblem();
                        return roomIds.stream()
                                .map(roomId -> new Failure(
                                        roomId,
                                        problem.status(),
                                        problem.code(),
                                        "room_id=" + ApiException.truncateValue(roomId)
                                                + " does not exist, or was restored from a backup"))
                                .toList();
                    }
                    throw new CompletionException(failure.getCause());
                });
    }

    private static List<Failure> listFailures(List<String> roomIds, List<HostReply> replies) {
        List<Failure> failures = new ArrayList<>();
        for (int index = 0; index < roomIds.size(); index++) {
            if (replies.get(index) instanceof HostReply.Failure failure) {
                Problem problem = ShardCalls.createRoomError(failure.reason(), roomIds.get(index))
                        .toProblem();
                failures.add(new Failure(roomIds.get(index), problem.status(), problem.code(), problem.detail()));
            }
        }
        return failures;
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
