package io.fairbuzz.server.api.calls;

import io.fairbuzz.core.codec.NodeProtocol;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.host.ListedQuestion;
import io.fairbuzz.core.log.Judgements;
import io.fairbuzz.core.model.RoomIds;
import io.fairbuzz.protocol.host.FencingGroups;
import io.fairbuzz.server.api.http.ApiException;
import io.fairbuzz.server.api.http.ApiRequest;
import io.fairbuzz.server.api.http.ErrorCode;
import io.fairbuzz.server.api.http.Responses;
import io.fairbuzz.server.api.json.RouteParameters;
import io.fairbuzz.server.cluster.ClusterAdmin;
import io.fairbuzz.server.cluster.map.ClusterView;
import io.fairbuzz.server.shard.ShardClient;
import io.netty.handler.codec.http.FullHttpResponse;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends requests to shards. A {@link HostReply.Failure} fails the returned future with an {@link ApiException}. */
public final class ShardCalls {
    private final ShardClient client;
    private final ClusterView cluster;
    private final ClusterAdmin admin;
    private final WithheldRulingWaiter waiter;

    public ShardCalls(ShardClient client, ClusterView cluster, ClusterAdmin admin) {
        this.client = client;
        this.cluster = cluster;
        this.admin = admin;
        this.waiter =
                new WithheldRulingWaiter(() -> cluster.getProtocolVersion() >= NodeProtocol.VERSION_5, this::callShard);
    }

    public WithheldRulingWaiter getWaiter() {
        return waiter;
    }

    public int getProtocolVersion() {
        return cluster.getProtocolVersion();
    }

    /** Returns the ID of the request's key, or null while some member cannot store it. */
    @Nullable
    String findActor(ApiRequest request) {
        return cluster.getProtocolVersion() >= NodeProtocol.VERSION_6
                ? request.getKey().id()
                : null;
    }

    public ReadOnlyView createView(ApiRequest request) {
        return new ReadOnlyView(waiter, request);
    }

    public CompletableFuture<HostReply> callRoom(String roomId, HostRequest request) {
        return callShard(RoomIds.parseShard(roomId), request, ErrorCode.ROOM_NOT_FOUND, describeRoom(roomId));
    }

    /** Fails like any other read if the room is deleted or does not exist. */
    public CompletableFuture<FullHttpResponse> serveFencingToken(String roomId) {
        return callRoom(roomId, new HostRequest.GetRoom(roomId))
                .thenCompose(_ ->
                        createFencedWrites(request -> callRoom(roomId, request)).serveToken());
    }

    /** {@code roomIds} must share a shard. The group has no token if that shard does not exist. */
    public CompletableFuture<FencingGroups.Group> readFencingGroup(List<String> roomIds) {
        int shard = RoomIds.parseShard(roomIds.getFirst());
        if (shard < 0 || cluster.getReplicas(shard).isEmpty()) {
            return CompletableFuture.completedFuture(new FencingGroups.Group(roomIds, null));
        }
        return createFencedWrites(request -> callShard(shard, request))
                .readToken()
                .thenApply(token -> new FencingGroups.Group(roomIds, token));
    }

    /** Like {@link #callRoom}, for a {@code command} that must not take effect twice, or after a later one. */
    public CompletableFuture<HostReply> callFenced(ApiRequest request, HostRequest command) {
        return callFenced(request, RouteParameters.getRoomId(request), command);
    }

    /** For a request without a room in its path. {@code roomId} selects the shard. */
    public CompletableFuture<HostReply> callFenced(ApiRequest request, String roomId, HostRequest command) {
        return waiter.sendAfterReleases(() -> submitFenced(request, command, part -> callRoom(roomId, part)));
    }

    /** Like {@link #callFenced}, for a command that each attempt derives from the current state. */
    public CompletableFuture<HostReply> callFencedDerived(
            ApiRequest request, String roomId, Supplier<CompletableFuture<HostRequest>> deriveCommand) {
        return submitAttempts(request, deriveCommand, part -> callRoom(roomId, part));
    }

    private CompletableFuture<HostReply> submitFenced(
            ApiRequest request, HostRequest command, Function<HostRequest, CompletableFuture<HostReply>> sender) {
        HostRequest attributed = command.withActor(findActor(request));
        return submitAttempts(request, () -> CompletableFuture.completedFuture(attributed), sender);
    }

    private CompletableFuture<HostReply> submitAttempts(
            ApiRequest request,
            Supplier<CompletableFuture<HostRequest>> commandSource,
            Function<HostRequest, CompletableFuture<HostReply>> sender) {
        return createFencedWrites(sender)
                .submitWrite(
                        request,
                        (token, key) -> commandSource
                                .get()
                                .thenCompose(command -> sender.apply(new HostRequest.Fenced(token, command, key)))
                                .thenApply(reply -> reply instanceof HostReply.FencingTokenStale
                                        ? Optional.empty()
                                        : Optional.of(reply)));
    }

    private FencedWrites createFencedWrites(Function<HostRequest, CompletableFuture<HostReply>> sender) {
        return new FencedWrites(() -> sender.apply(new HostRequest.GetFencingToken())
                .thenApply(reply -> ((HostReply.FencingTokenIssued) reply).token()));
    }

    /** Responds with 204 once {@code command} is durable. */
    public CompletableFuture<FullHttpResponse> changeRoom(ApiRequest request, HostRequest command) {
        return callFenced(request, command).thenApply(_ -> Responses.createNoContent());
    }

    /** Returns what the key of {@code request} may learn of the question. */
    public CompletableFuture<ListedQuestion> readQuestion(ApiRequest request, String roomId, int question) {
        return callRoom(roomId, new HostRequest.GetQuestion(roomId, question))
                .thenApply(reply -> ((HostReply.QuestionList) reply).questions().getFirst())
                .thenCompose(listed -> createView(request).filterQuestion(roomId, listed));
    }

    /** {@code shard} is negative if {@code partitionId} is malformed. */
    public CompletableFuture<HostReply> callFeed(String partitionId, int shard, HostRequest request) {
        return callShard(
                shard, request, ErrorCode.FEED_NOT_FOUND, "feed id=" + ApiException.truncateValue(partitionId));
    }

    /** Like {@link #callFenced}, through {@link #callRooms(int, HostRequest)}, without waiting for withheld rulings. */
    public CompletableFuture<HostReply> callRooms(ApiRequest request, int shard, HostRequest command) {
        return CompletableFuture.completedFuture(command)
                .thenCompose(_ -> submitFenced(request, command, part -> callRooms(shard, part)));
    }

    /** Sends one request about several rooms to their shard, which is negative for malformed room IDs. Never throws. */
    public CompletableFuture<HostReply> callRooms(int shard, HostRequest request) {
        return CompletableFuture.completedFuture(request)
                .thenCompose(_ -> callShard(shard, request, ErrorCode.ROOM_NOT_FOUND, "the room"));
    }

    public CompletableFuture<HostReply> callShard(int shard, HostRequest request) {
        return callShard(shard, request, ErrorCode.FEED_NOT_FOUND, "shard=" + shard);
    }

    /** Returns the IDs of all shards that could hold a room at the time of the call, which the cached map alone may lack. */
    public CompletableFuture<List<Integer>> listShardIds() {
        return admin.confirmMap().handle((_, failure) -> {
            List<Integer> shardIds =
                    cluster.getShardIds().stream().filter(cluster::isPermanent).toList();
            if (failure != null || shardIds.isEmpty()) {
                throw new ApiException(
                        ErrorCode.UNAVAILABLE,
                        "the control group has not confirmed this node's shard map; the request is safe to retry");
            }
            return shardIds;
        });
    }

    /** A node's own store cannot prove a negative, so everything but a ruling is a 503. */
    public CompletableFuture<HostReply> readLocalRuling(HostRequest.GetRuling request) {
        return client.readLocalRuling(RoomIds.parseShard(request.roomId()), request)
                .thenApply(reply -> {
                    if (reply instanceof HostReply.RulingPage) {
                        return reply;
                    }
                    throw new ApiException(
                            ErrorCode.UNAVAILABLE,
                            "replica=local: this node is recovering or holds no ruling for question="
                                    + request.question() + " of " + describeRoom(request.roomId()));
                });
    }

    /** {@code shard} is negative if {@code code} is malformed. */
    public CompletableFuture<Boolean> hasLocalJoinCode(int shard, String code) {
        return shard < 0 ? CompletableFuture.completedFuture(false) : client.hasLocalJoinCode(shard, code);
    }

    private CompletableFuture<HostReply> callShard(
            int shard, HostRequest request, ErrorCode absentCode, String subject) {
        if (shard < 0) {
            throw createAbsenceError(absentCode, subject);
        }
        if (cluster.getReplicas(shard).isEmpty()) {
            // The first shard map has every restored shard.
            if (cluster.isReadOnly(shard) && !cluster.getShardIds().isEmpty()) {
                throw createError(HostReply.Reason.NOT_IN_BACKUP, subject);
            }
            // The cached map may be stale, so only the control leader can tell that the shard does not exist.
            return admin.confirmMap().handle((_, failure) -> {
                boolean isAbsent =
                        failure == null && cluster.getReplicas(shard).isEmpty() && !cluster.isReadOnly(shard);
                // In a restored cluster, another restore of the backup may have created any shard.
                if (isAbsent && cluster.isReadOnly(0)) {
                    throw createError(HostReply.Reason.NOT_IN_BACKUP, subject);
                }
                if (isAbsent && cluster.mayHaveLostShards()) {
                    throw createError(HostReply.Reason.DATA_MAY_BE_LOST, subject);
                }
                throw isAbsent
                        ? createAbsenceError(absentCode, subject)
                        : createError(HostReply.Reason.UNAVAILABLE, subject);
            });
        }
        if (!isSupported(request)) {
            return admin.confirmMap().handle((_, failure) -> {
                throw failure == null && !isSupported(request)
                        ? new ApiException(
                                ErrorCode.UPGRADE_INCOMPLETE,
                                "this request needs release 0." + request.getProtocolVersion()
                                        + ".0 on every member, but the cluster has protocol_version="
                                        + cluster.getProtocolVersion())
                        : createError(HostReply.Reason.UNAVAILABLE, subject);
            });
        }
        return client.sendRequest(shard, request).thenApply(reply -> {
            if (reply instanceof HostReply.Failure(HostReply.Reason reason)) {
                throw createError(reason, subject);
            }
            return reply;
        });
    }

    private boolean isSupported(HostRequest request) {
        return request.getProtocolVersion() <= cluster.getProtocolVersion();
    }

    public static ApiException createRoomError(HostReply.Reason reason, String roomId) {
        return createError(reason, describeRoom(roomId));
    }

    private static String describeRoom(String roomId) {
        if (RoomIds.isPartition(roomId)) {
            return "a partition of the show";
        }
        return (RoomIds.isShow(roomId) ? "show_id=" : "room_id=") + ApiException.truncateValue(roomId);
    }

    private static ApiException createAbsenceError(ErrorCode code, String subject) {
        return new ApiException(code, subject + " does not exist");
    }

    private static ApiException createError(HostReply.Reason reason, String subject) {
        return switch (reason) {
            case ROOM_NOT_FOUND -> createAbsenceError(ErrorCode.ROOM_NOT_FOUND, subject);
            case QUESTION_NOT_FOUND ->
                new ApiException(ErrorCode.QUESTION_NOT_FOUND, "this question was never opened in " + subject);
            case BODY_DIFFERS ->
                new ApiException(
                        ErrorCode.BODY_DIFFERS, "this question of " + subject + " was opened with a different body");
            case PREVIOUS_QUESTION_OPEN ->
                new ApiException(
                        ErrorCode.PREVIOUS_QUESTION_OPEN, "the previous question of " + subject + " has no ruling yet");
            case QUESTION_OUT_OF_ORDER ->
                new ApiException(ErrorCode.QUESTION_OUT_OF_ORDER, "question must be last_question + 1 of " + subject);
            case CURSOR_OUT_OF_RANGE ->
                new ApiException(
                        ErrorCode.INVALID_FIELD,
                        "after must be a cursor returned by " + subject + ", but is past its end");
            case READ_ONLY ->
                new ApiException(
                        ErrorCode.ROOM_READ_ONLY,
                        subject
                                + " predates a restore or a recovery, and can only be read, judged, closed and deleted");
            case RESTORE_INCOMPLETE ->
                new ApiException(
                        ErrorCode.RESTORE_INCOMPLETE,
                        "the restore of " + subject
                                + " has not finished; retry once `fairbuzz restore` has run to its end");
            case NOT_IN_BACKUP ->
                new ApiException(
                        ErrorCode.NOT_IN_BACKUP,
                        "the restored backup does not hold this data of " + subject
                                + ", which may have been written after the backup");
            case DATA_MAY_BE_LOST ->
                new ApiException(
                        ErrorCode.DATA_MAY_BE_LOST,
                        "the cluster does not hold this data of " + subject
                                + ", which may have been lost with the disks that `fairbuzz recover` gave up");
            case ROOM_CLOSED ->
                new ApiException(ErrorCode.ROOM_CLOSED, subject + " is closed, and its outcomes are final");
            case JOIN_CODE_NOT_FOUND ->
                new ApiException(ErrorCode.JOIN_CODE_NOT_FOUND, "the join code of " + subject + " does not exist");
            case ROOM_LOCKED -> new ApiException(ErrorCode.ROOM_LOCKED, "the host has locked " + subject);
            case ROOM_FULL -> new ApiException(ErrorCode.ROOM_FULL, subject + " has the max_players of its join code");
            case NAME_TAKEN ->
                new ApiException(ErrorCode.NAME_TAKEN, "name equals or looks like that of another player in the room");
            case PLAYER_BANNED ->
                new ApiException(ErrorCode.PLAYER_BANNED, "the player of this device_key is banned from " + subject);
            case ROOM_DELETED -> new ApiException(ErrorCode.ROOM_DELETED, subject + " was deleted");
            case QUESTION_OPEN ->
                new ApiException(
                        ErrorCode.QUESTION_OPEN,
                        "the last question of " + subject + " is open; wait for its ruling or void it");
            case SHOW_QUESTION ->
                new ApiException(
                        ErrorCode.SHOW_QUESTION,
                        "this question of " + subject + " belongs to a show; use the show's route");
            case SHOW_OPEN ->
                new ApiException(
                        ErrorCode.SHOW_QUESTION,
                        subject
                                + " is closed, but holds answers of a show that is open; close the show, and delete the room again");
            case RULING_UNRELEASED ->
                new ApiException(
                        ErrorCode.RULING_UNRELEASED,
                        "the last ruling of " + subject
                                + " is withheld; release it first, through its show if it has one");
            case PLAYER_NOT_FOUND ->
                new ApiException(
                        ErrorCode.PLAYER_NOT_FOUND,
                        "player_id had neither a seat nor an answer in this question of " + subject);
            case REGRADE_CONFLICT ->
                new ApiException(
                        ErrorCode.REGRADE_CONFLICT,
                        "regrade must be 1 plus the number of regrades in the outcome of this question of " + subject
                                + ", or repeat one with the same answer key");
            case RANKING_INCOMPLETE ->
                new ApiException(
                        ErrorCode.RANKING_INCOMPLETE,
                        "the standings of " + subject + " need the answers of a room that was deleted");
            case TOO_MANY_JUDGEMENTS ->
                new ApiException(
                        ErrorCode.TOO_MANY_JUDGEMENTS,
                        "this question of " + subject + " has the maximum of " + Judgements.MAX_DISQUALIFICATION_COUNT
                                + " disqualifications");
            case UNAVAILABLE ->
                new ApiException(
                        ErrorCode.UNAVAILABLE,
                        "no primary of " + subject + " is reachable; the request is safe to retry");
            case QUESTION_MEMORY_FULL ->
                new ApiException(
                        ErrorCode.OVERLOADED,
                        "the open questions in the shard of " + subject
                                + " would exceed its share of the heap; retry after rulings, or shorten prompt, correct_choices, excluded_players or allowed_players");
            case OVERLOADED ->
                new ApiException(
                        ErrorCode.OVERLOADED,
                        "the request queue of " + subject + " is full; the request is safe to retry");
        };
    }
}
