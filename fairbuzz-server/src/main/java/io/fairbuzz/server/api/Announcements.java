package io.fairbuzz.server.api;

import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.model.RoomIds;
import io.fairbuzz.core.model.ShowPart;
import io.fairbuzz.protocol.host.BulkMediaResponse;
import io.fairbuzz.protocol.host.BulkMediaResponse.Failure;
import io.fairbuzz.protocol.host.HostLimits;
import io.fairbuzz.protocol.host.Problem;
import io.fairbuzz.server.api.calls.FanOutCalls;
import io.fairbuzz.server.api.calls.FencedWrites;
import io.fairbuzz.server.api.calls.ShardCalls;
import io.fairbuzz.server.api.http.ApiException;
import io.fairbuzz.server.api.http.ApiRequest;
import io.fairbuzz.server.api.http.Cancellation;
import io.fairbuzz.server.api.http.Responses;
import io.fairbuzz.server.api.json.JsonFields;
import io.fairbuzz.server.api.json.RequestDecoder;
import io.fairbuzz.server.api.json.RouteParameters;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Sends a media list or a message to one room, many rooms or a show. The rooms of each {@code command} are replaced. Call it on the
 * thread of the request's handler.
 */
record Announcements(ShardCalls shards, Executor workers) {
    /** The refusals of a whole shard that no retry changes. Any other fails a bulk request, which is safe to repeat. */
    private static final List<String> PERMANENT_CODES =
            List.of("room_not_found", "not_in_backup", "room_read_only", "data_may_be_lost");

    CompletableFuture<FullHttpResponse> announceToRoom(ApiRequest request, HostRequest.Announce command) {
        String roomId = RouteParameters.getRoomId(request);
        return shards.callFenced(request, command.withRooms(List.of(roomId))).thenApply(reply -> {
            if (((HostReply.Replies) reply).replies().getFirst() instanceof HostReply.Failure failure) {
                throw ShardCalls.createRoomError(failure.reason(), roomId);
            }
            return Responses.createNoContent();
        });
    }

    /** The rooms of each of {@code groups} must share a shard. */
    CompletableFuture<FullHttpResponse> announceToRooms(
            ApiRequest request, Collection<List<String>> groups, HostRequest.Announce command) {
        FencedWrites.checkTokenScope(request, groups.size());
        return announceInBatches(request, groups.stream(), command, Cancellation.getCurrent())
                .thenApplyAsync(
                        failures -> Responses.createJson(
                                HttpResponseStatus.OK,
                                new BulkMediaResponse(
                                        failures.stream().flatMap(List::stream).toList())),
                        workers);
    }

    /** A closed or deleted room is skipped, because it takes no part in later questions. */
    CompletableFuture<?> announceToShow(ApiRequest request, String showId, HostRequest.Announce command) {
        FencedWrites.checkTokenScope(request, Integer.MAX_VALUE);
        Cancellation cancellation = Cancellation.getCurrent();
        return shards.callRoom(showId, new HostRequest.GetShow(showId))
                .thenApply(HostReply.ShowState.class::cast)
                .thenComposeAsync(
                        state -> {
                            if (state.root().closed()) {
                                throw ShardCalls.createRoomError(HostReply.Reason.ROOM_CLOSED, showId);
                            }
                            return announceInBatches(
                                    request,
                                    state.show().createParts(0).values().stream()
                                            .map(ShowPart::roomIds),
                                    command,
                                    cancellation);
                        },
                        workers);
    }

    private CompletableFuture<List<List<Failure>>> announceInBatches(
            ApiRequest request, Stream<List<String>> groups, HostRequest.Announce command, Cancellation cancellation) {
        return FanOutCalls.callEach(
                groups.flatMap(roomIds ->
                                roomIds.stream().gather(Gatherers.windowFixed(HostLimits.MAX_BULK_ROOM_COUNT)))
                        .toList(),
                batch -> cancellation.callAsCurrent(() -> announceInShard(request, command.withRooms(batch))));
    }

    /** Returns the distinct room IDs of each shard. */
    static Collection<List<String>> decodeRoomGroups(ApiRequest request, JsonFields fields, int maxRoomCount) {
        List<String> roomIds =
                fields.requireStrings("room_ids", maxRoomCount, RequestDecoder::isValidRoomId, "a room ID");
        request.requireRooms(roomIds);
        return roomIds.stream()
                .distinct()
                .collect(Collectors.groupingBy(RoomIds::parseShard))
                .values();
    }

    /** Returns the rooms that refuse {@code command} permanently. They must share a shard. */
    private CompletableFuture<List<Failure>> announceInShard(ApiRequest request, HostRequest.Announce command) {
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
}
