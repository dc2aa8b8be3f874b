package io.fairbuzz.server.api.rooms;

import io.fairbuzz.core.archive.RoomClaim;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.model.RoomIds;
import io.fairbuzz.server.api.calls.ShardCalls;
import io.fairbuzz.server.api.http.ApiException;
import io.fairbuzz.server.api.http.ErrorCode;
import io.fairbuzz.server.api.http.RequestDispatcher;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Creates the room of one request. The ID that an earlier attempt claimed may be that of a room which a recovery has lost, with
 * its rulings. It is never created again, but replaced by a successor on which all attempts agree.
 */
public final class RoomCreator {
    /** {@code retry} is true if the room existed. */
    public record Creation(String roomId, boolean retry) {}

    private final ShardCalls shards;
    private final Supplier<CompletableFuture<String>> createId;
    private final Function<String, HostRequest> createRequest;

    /** {@code createRequest} takes an ID, and returns the request that creates the room, or the root of a show. */
    public RoomCreator(
            ShardCalls shards,
            Supplier<CompletableFuture<String>> createId,
            Function<String, HostRequest> createRequest) {
        this.shards = shards;
        this.createId = createId;
        this.createRequest = createRequest;
    }

    /** {@code isNewId} is true if this attempt has generated {@code roomId}. */
    public CompletableFuture<Creation> createRoom(String roomId, boolean isNewId) {
        return handleLoss(isNewId ? submitCreation(roomId) : createUnlessLost(roomId), () -> replaceRoom(roomId));
    }

    private CompletableFuture<Creation> createUnlessLost(String roomId) {
        return shards.callRoom(roomId, new HostRequest.GetRoom(roomId))
                .thenApply(_ -> true)
                .exceptionallyCompose(failure -> hasCode(failure, ErrorCode.ROOM_NOT_FOUND)
                        ? CompletableFuture.completedFuture(false)
                        : CompletableFuture.failedFuture(failure))
                .thenCompose(_ -> submitCreation(roomId));
    }

    private CompletableFuture<Creation> submitCreation(String roomId) {
        return shards.callRoom(roomId, createRequest.apply(roomId))
                .thenApply(reply -> new Creation(roomId, ((HostReply.Created) reply).retry()));
    }

    /** A concurrent attempt may create {@code roomId} until the successor's claim is committed, so it is read again. */
    private CompletableFuture<Creation> replaceRoom(String roomId) {
        String keyHash = RoomClaim.computeSuccessorKeyHash(roomId);
        return createId.get()
                .thenCompose(newId -> shards.callRooms(
                                RoomIds.parseShard(roomId),
                                new HostRequest.ClaimRoomId(keyHash, new RoomClaim(newId, keyHash)))
                        .thenApply(reply -> ((HostReply.Claimed) reply).claim().roomId())
                        .thenCompose(successorId -> handleLoss(
                                createUnlessLost(roomId), () -> createRoom(successorId, successorId.equals(newId)))));
    }

    private static CompletableFuture<Creation> handleLoss(
            CompletableFuture<Creation> creation, Supplier<CompletableFuture<Creation>> fallback) {
        return creation.exceptionallyCompose(failure -> hasCode(failure, ErrorCode.DATA_MAY_BE_LOST)
                ? fallback.get()
                : CompletableFuture.failedFuture(failure));
    }

    public static boolean hasCode(Throwable failure, ErrorCode code) {
        return RequestDispatcher.unwrapFailure(failure) instanceof ApiException refusal && refusal.getCode() == code;
    }
}
