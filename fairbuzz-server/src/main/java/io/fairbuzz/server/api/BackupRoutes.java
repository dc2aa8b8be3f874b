package io.fairbuzz.server.api;

import io.fairbuzz.core.archive.BackupPage;
import io.fairbuzz.core.archive.RestoreProgress;
import io.fairbuzz.core.archive.StoredValue;
import io.fairbuzz.core.codec.MalformedDataException;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.protocol.cluster.BackupCheckpoint;
import io.fairbuzz.protocol.cluster.ImportProgress;
import io.fairbuzz.server.api.calls.ShardCalls;
import io.fairbuzz.server.api.http.ApiException;
import io.fairbuzz.server.api.http.ApiRequest;
import io.fairbuzz.server.api.http.ErrorCode;
import io.fairbuzz.server.api.http.RequestDispatcher;
import io.fairbuzz.server.api.http.Responses;
import io.fairbuzz.server.api.http.Route;
import io.fairbuzz.server.api.rooms.RestoredShards;
import io.fairbuzz.server.auth.Scope;
import io.fairbuzz.server.cluster.map.ClusterView;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Exports a checkpoint of a shard page by page, and imports such pages into a restored shard. */
final class BackupRoutes {
    static final String SHARD_PATH = "/v1/cluster/shards/{shard}";
    private static final Pattern HEX_KEY = Pattern.compile("([0-9a-f]{2}){0,256}");
    private static final Pattern BACKUP_ID = Pattern.compile("[0-9a-f]{1,64}");
    private static final String COMMAND_ADVICE = "; use the `fairbuzz` command of this release";

    private final ShardCalls shards;
    private final RestoredShards restoredShards;
    private final ClusterView cluster;

    /** Null if release 0.3.0 or earlier created the cluster. The first page then binds each shard. */
    private final @Nullable String expectedBackupId;

    BackupRoutes(
            ShardCalls shards, RestoredShards restoredShards, ClusterView cluster, @Nullable String expectedBackupId) {
        this.shards = shards;
        this.restoredShards = restoredShards;
        this.cluster = cluster;
        this.expectedBackupId = expectedBackupId;
    }

    List<Route> getRoutes() {
        return List.of(
                new Route(HttpMethod.POST, SHARD_PATH + "/checkpoints", Scope.READ, this::createCheckpoint),
                new Route(HttpMethod.GET, SHARD_PATH + "/backup", Scope.READ, this::exportPage),
                new Route(HttpMethod.POST, SHARD_PATH + "/backup", Scope.OPERATE, this::importPage));
    }

    private CompletableFuture<FullHttpResponse> createCheckpoint(ApiRequest request) {
        int shard = parseShard(request);
        return shards.callShard(shard, new HostRequest.CreateCheckpoint())
                .thenApply(reply -> Responses.createJson(
                        HttpResponseStatus.CREATED,
                        new BackupCheckpoint(((HostReply.CheckpointCreated) reply).checkpointId())));
    }

    private CompletableFuture<FullHttpResponse> exportPage(ApiRequest request) {
        String afterKey = Objects.requireNonNullElse(request.findQueryParameter("after"), "");
        if (!HEX_KEY.matcher(afterKey).matches()) {
            throw ApiException.createFieldError("after", "the last key of the previous page, in hex", afterKey);
        }
        long checkpointId = request.getQueryInteger("checkpoint_id", -1, 0, HostReply.CheckpointCreated.MAX_ID);
        if (checkpointId < 0) {
            throw new ApiException(ErrorCode.INVALID_FIELD, "checkpoint_id is required" + COMMAND_ADVICE);
        }
        int shard = parseShard(request);
        return readCheckpoint(shard, new HostRequest.ExportCheckpoint(checkpointId, afterKey))
                .thenApply(reply -> new BackupPage(cluster.getProtocolVersion(), getValues(request, reply)))
                .thenCompose(page -> shards.createView(request).filterBackup(shard, page))
                .thenApply(page -> Responses.createResponse(
                        HttpResponseStatus.OK, HttpHeaderValues.APPLICATION_OCTET_STREAM, page.encode()));
    }

    private static List<StoredValue> getValues(ApiRequest request, HostReply reply) {
        if (reply instanceof HostReply.ChangedValues(List<StoredValue> changes)) {
            request.requireScope(Scope.OPERATE);
            return changes;
        }
        return ((HostReply.Values) reply).values();
    }

    private CompletableFuture<HostReply> readCheckpoint(int shard, HostRequest.ExportCheckpoint export) {
        return shards.callShard(shard, export)
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                        RequestDispatcher.unwrapFailure(failure) instanceof ApiException refusal
                                        && refusal.getCode() == ErrorCode.UNAVAILABLE
                                ? new ApiException(
                                        ErrorCode.CHECKPOINT_LOST,
                                        "no reachable replica of shard=" + shard + " holds checkpoint_id="
                                                + export.checkpointId())
                                : failure));
    }

    private CompletableFuture<FullHttpResponse> importPage(ApiRequest request) {
        int shard = parseShard(request);
        String backupId = request.findQueryParameter("backup_id");
        int index = (int) request.getQueryInteger("index", 0, 0, Integer.MAX_VALUE - 1);
        boolean isLast = request.getQueryInteger("last", 0, 0, 1) == 1;
        if (backupId == null || !BACKUP_ID.matcher(backupId).matches()) {
            throw new ApiException(ErrorCode.INVALID_FIELD, "backup_id must be 1 to 64 hex digits" + COMMAND_ADVICE);
        }
        BackupPage page = decodePage(request.body());
        if (page.formatVersion() > cluster.getProtocolVersion()) {
            throw new ApiException(
                    ErrorCode.UNAVAILABLE,
                    "this backup needs protocol_version=" + page.formatVersion()
                            + " on every member, but the cluster has protocol_version=" + cluster.getProtocolVersion());
        }
        if (!cluster.isReadOnly(shard)) {
            throw new ApiException(ErrorCode.IMPORT_REFUSED, "shard=" + shard + " was not created with --for-backup");
        }
        if (expectedBackupId != null && !expectedBackupId.equals(backupId)) {
            throw new ApiException(
                    ErrorCode.IMPORT_REFUSED,
                    "shard=" + shard + " holds another backup, or awaits it: --for-backup named the file with SHA-256 "
                            + expectedBackupId + ", but this file has " + backupId);
        }
        return restoredShards
                .importPage(shard, backupId, index, isLast, page.values())
                .thenApply(progress -> {
                    if (progress.phase() != RestoreProgress.Phase.EMPTY
                            && !progress.backupId().equals(backupId)) {
                        throw new ApiException(
                                ErrorCode.IMPORT_REFUSED,
                                "shard=" + shard + " holds another backup; restore this one into a new cluster");
                    }
                    if (index >= progress.pageCount()) {
                        throw new ApiException(
                                ErrorCode.IMPORT_REFUSED,
                                "shard=" + shard + " has imported " + progress.pageCount()
                                        + " pages, and does not expect index=" + index);
                    }
                    return Responses.createJson(
                            HttpResponseStatus.OK,
                            new ImportProgress(
                                    progress.pageCount(), progress.phase() == RestoreProgress.Phase.FINISHED));
                });
    }

    private static BackupPage decodePage(byte[] body) {
        try {
            return BackupPage.decode(body);
        } catch (MalformedDataException exception) {
            throw new ApiException(
                    ErrorCode.INVALID_FIELD, "the body must be a backup page: " + exception.getMessage());
        }
    }

    static int parseShard(ApiRequest request) {
        int shard = request.parseShardId("shard");
        if (shard < 0) {
            throw ApiException.createFieldError("shard", "a shard number", request.getPathParameter("shard"));
        }
        return shard;
    }
}
