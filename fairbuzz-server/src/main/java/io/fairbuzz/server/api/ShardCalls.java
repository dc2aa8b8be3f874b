package io.fairbuzz.server.api;

import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.model.RoomIds;
import io.fairbuzz.server.cluster.ClusterAdmin;
import io.fairbuzz.server.cluster.ClusterView;
import io.fairbuzz.server.shard.ShardClient;
import java.util.concurrent.CompletableFuture;

/** Sends requests to shards. A {@link HostReply.Failure} fails the returned future with an {@link ApiException}. */
final class ShardCalls {
    private final ShardClient client;
    private final ClusterView cluster;
    private final ClusterAdmin admin;

    ShardCalls(ShardClient client, ClusterView cluster, ClusterAdmin admin) {
        this.client = client;
        this.cluster = cluster;
        this.admin = admin;
    }

    CompletableFuture<HostReply> callRoom(String roomId, HostRequest request) {
        return callShard(RoomIds.parseShard(roomId), request, ErrorCode.ROOM_NOT_FOUND, describeRoom(roomId));
    }

    /** {@code shard} is negative if {@code partitionId} is malformed. */
    CompletableFuture<HostReply> callFeed(String partitionId, int shard, HostRequest request) {
        return callShard(
                shard, request, ErrorCode.FEED_NOT_FOUND, "feed id=" + ApiException.truncateValue(partitionId));
    }

    CompletableFuture<HostReply> callBackup(int shard, HostRequest request) {
        return callShard(shard, request, ErrorCode.FEED_NOT_FOUND, "shard=" + shard);
    }

    /** A node's own store cannot prove a negative, so everything but a ruling is a 503. */
    CompletableFuture<HostReply> readLocalRuling(HostRequest.GetRuling request) {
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

    private CompletableFuture<HostReply> callShard(
            int shard, HostRequest request, ErrorCode absentCode, String subject) {
        if (shard < 0) {
            throw createAbsenceError(absentCode, subject);
        }
        if (cluster.getReplicas(shard).isEmpty()) {
            if (cluster.isReadOnly(shard)) {
                throw createError(HostReply.Reason.NOT_IN_BACKUP, subject);
            }
            // The cached map may be stale, so only the control leader can tell that the shard does not exist.
            return admin.confirmMap().handle((_, failure) -> {
                boolean isAbsent = failure == null && cluster.getReplicas(shard).isEmpty();
                throw isAbsent
                        ? createAbsenceError(absentCode, subject)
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

    private static String describeRoom(String roomId) {
        return "room_id=" + ApiException.truncateValue(roomId);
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
                        "after must be a cursor returned by " + subject + ", but is past its last ruling");
            case READ_ONLY ->
                new ApiException(ErrorCode.ROOM_READ_ONLY, subject + " was restored from a backup and is read-only");
            case NOT_IN_BACKUP ->
                new ApiException(
                        ErrorCode.NOT_IN_BACKUP,
                        "the restored backup does not hold this data of " + subject
                                + ", which may have been written after the backup");
            case UNAVAILABLE ->
                new ApiException(
                        ErrorCode.UNAVAILABLE,
                        "no primary of " + subject + " is reachable; the request is safe to retry");
            case OVERLOADED ->
                new ApiException(
                        ErrorCode.OVERLOADED,
                        "the request queue of " + subject + " is full; the request is safe to retry");
        };
    }
}
