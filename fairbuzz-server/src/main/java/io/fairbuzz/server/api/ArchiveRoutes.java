package io.fairbuzz.server.api;

import io.fairbuzz.core.archive.ChangeJournal;
import io.fairbuzz.core.archive.ChangePosition;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.protocol.cluster.ChangeCheckpoint;
import io.fairbuzz.server.api.calls.ShardCalls;
import io.fairbuzz.server.api.http.ApiException;
import io.fairbuzz.server.api.http.ApiRequest;
import io.fairbuzz.server.api.http.ErrorCode;
import io.fairbuzz.server.api.http.Responses;
import io.fairbuzz.server.api.http.Route;
import io.fairbuzz.server.auth.Scope;
import io.fairbuzz.server.cluster.map.ClusterView;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Serves a continuous backup. {@link BackupRoutes} exports the pages of its checkpoints. */
final class ArchiveRoutes {
    private static final String POSITION_PATH = BackupRoutes.SHARD_PATH + "/archived-position";
    private static final long MAX_NUMBER = 1L << 53;

    private final ShardCalls shards;
    private final ClusterView cluster;

    ArchiveRoutes(ShardCalls shards, ClusterView cluster) {
        this.shards = shards;
        this.cluster = cluster;
    }

    List<Route> getRoutes() {
        return List.of(
                new Route(HttpMethod.POST, BackupRoutes.SHARD_PATH + "/changes", Scope.OPERATE, this::openChanges),
                new Route(
                        HttpMethod.PUT,
                        POSITION_PATH,
                        Scope.OPERATE,
                        request -> markArchived(request, request.getQueryInteger("position", 0, 0, MAX_NUMBER))),
                new Route(
                        HttpMethod.DELETE,
                        POSITION_PATH,
                        Scope.OPERATE,
                        request -> markArchived(request, ChangeJournal.NOT_ARCHIVED)));
    }

    private CompletableFuture<FullHttpResponse> openChanges(ApiRequest request) {
        HostRequest open = new HostRequest.OpenChanges(
                request.getQueryInteger("after_index", HostRequest.OpenChanges.ALL_VALUES, 0, MAX_NUMBER),
                request.getQueryInteger("replaces", HostReply.Changes.NO_CHECKPOINT, 0, MAX_NUMBER));
        return callShard(request, open)
                .thenApply(reply ->
                        Responses.createJson(HttpResponseStatus.OK, describeChanges((HostReply.Changes) reply)));
    }

    private ChangeCheckpoint describeChanges(HostReply.Changes changes) {
        ChangePosition position = changes.position();
        return new ChangeCheckpoint(
                changes.checkpointId() == HostReply.Changes.NO_CHECKPOINT ? null : changes.checkpointId(),
                changes.complete(),
                position.epoch(),
                position.index(),
                position.lastShowIndex(),
                position.feedPosition(),
                position.archivedPosition() == ChangeJournal.NOT_ARCHIVED ? null : position.archivedPosition(),
                cluster.getShardIds().stream().filter(cluster::isPermanent).toList());
    }

    private CompletableFuture<FullHttpResponse> markArchived(ApiRequest request, long position) {
        return callShard(request, new HostRequest.MarkArchived(position)).thenApply(_ -> Responses.createNoContent());
    }

    /** A restored cluster has the original's shard IDs, and often its URL and keys, so each request names its cluster. */
    private CompletableFuture<HostReply> callShard(ApiRequest request, HostRequest command) {
        String clusterId = cluster.getClusterId();
        String expectedId = request.findQueryParameter("cluster_id");
        if (clusterId.isEmpty()) {
            throw new ApiException(ErrorCode.UNAVAILABLE, "this node has not joined its cluster yet");
        }
        if (!clusterId.equals(expectedId)) {
            throw new ApiException(
                    ErrorCode.INVALID_FIELD,
                    "cluster_id must be " + clusterId + ", the ID of this cluster, but is "
                            + ApiException.truncateValue(String.valueOf(expectedId))
                            + "; a new or restored cluster needs a new archive");
        }
        return shards.callShard(BackupRoutes.parseShard(request), command);
    }
}
