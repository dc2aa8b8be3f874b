package io.fairbuzz.cli.cluster;

import io.fairbuzz.client.host.HostApiException;
import io.fairbuzz.client.host.HostClient;
import io.fairbuzz.client.host.HostClientOptions;
import io.fairbuzz.client.host.HostResponse;
import io.fairbuzz.loadtest.faults.Polling;
import io.fairbuzz.protocol.cluster.BackupCheckpoint;
import io.fairbuzz.protocol.cluster.ChangeCheckpoint;
import io.fairbuzz.protocol.cluster.ClusterJson;
import io.fairbuzz.protocol.cluster.ClusterStatus;
import io.fairbuzz.protocol.cluster.ImportProgress;
import io.fairbuzz.protocol.host.FeedPartitions;
import io.fairbuzz.protocol.host.HostJson;
import io.fairbuzz.protocol.host.KeyList;
import io.fairbuzz.protocol.host.KeyRevocation;
import io.fairbuzz.protocol.signing.PublicSigningKey;
import io.fairbuzz.protocol.signing.SigningKeySet;
import io.fairbuzz.server.config.NodeConfig;
import io.fairbuzz.server.transport.TlsFailures;
import java.io.IOException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A blocking client of the operator's routes. */
public final class AdminClient implements AutoCloseable {
    private static final Duration CONTROL_LEADER_TIMEOUT = Duration.ofSeconds(15);

    private final HostClient client;

    public AdminClient(HostClientOptions options) {
        this.client = new HostClient(options);
    }

    public ClusterStatus getStatus() throws IOException {
        return ClusterJson.decodeValue(sendRequest("GET", "/v1/cluster"), ClusterStatus.class);
    }

    /** Waits out an election. Without a control leader, the status is a cached map that may lack shards. */
    public ClusterStatus waitForCurrentStatus() throws IOException, InterruptedException {
        AtomicReference<ClusterStatus> lastStatus = new AtomicReference<>();
        Polling.waitUntil(
                () -> {
                    ClusterStatus status = getStatus();
                    lastStatus.set(status);
                    return status.controlLeader() != null && hasAllShards(status);
                },
                "a leader of the control group",
                CONTROL_LEADER_TIMEOUT);
        return Objects.requireNonNull(lastStatus.get());
    }

    /** A deposed control leader can still report its old map. The feed partitions come from a confirmed one. */
    private boolean hasAllShards(ClusterStatus status) throws IOException {
        return status.shards().stream()
                .map(ClusterStatus.ShardStatus::shard)
                .collect(Collectors.toSet())
                .containsAll(listShardIds());
    }

    /** Returns the shards that can hold rooms, from a confirmed map. */
    public List<Integer> listShardIds() throws IOException {
        return HostJson.decode(sendRequest("GET", "/v1/feeds"), FeedPartitions.class).partitions().stream()
                .map(Integer::valueOf)
                .toList();
    }

    public void setDraining(String nodeId, boolean draining) throws IOException {
        String path = "/v1/cluster/nodes/" + NodeConfig.parseNodeId(nodeId) + "/drain";
        awaitBody(client.sendFenced("/v1/cluster", draining ? "PUT" : "DELETE", path, null));
    }

    public KeyList listKeys() throws IOException {
        return awaitResult(client.listKeys());
    }

    public KeyRevocation revokeKey(String keyId) throws IOException {
        return awaitResult(client.revokeKey(keyId));
    }

    /** Returns the IDs of the cluster's public keys. The first one signs. */
    public List<String> listSigningKeyIds() throws IOException {
        return HostJson.decode(sendRequest("GET", SigningKeySet.PATH), SigningKeySet.class).keys().stream()
                .map(PublicSigningKey::kid)
                .toList();
    }

    public long createCheckpoint(int shard) throws IOException {
        return HostJson.decode(sendRequest("POST", getShardPath(shard) + "/checkpoints"), BackupCheckpoint.class)
                .checkpointId();
    }

    /** Opens a checkpoint of the changes after the log entry {@code afterIndex}, or of all values if that is null. */
    public ChangeCheckpoint openChanges(
            String clusterId, int shard, @Nullable Long afterIndex, @Nullable Long replacedCheckpointId)
            throws IOException {
        String target = getShardPath(shard) + "/changes?cluster_id=" + clusterId
                + (afterIndex == null ? "" : "&after_index=" + afterIndex)
                + (replacedCheckpointId == null ? "" : "&replaces=" + replacedCheckpointId);
        return HostJson.decode(sendRequest("POST", target), ChangeCheckpoint.class);
    }

    /** A null {@code position} ends the shard's continuous backup. */
    public void setArchivedPosition(String clusterId, int shard, @Nullable Long position) throws IOException {
        String target = getShardPath(shard) + "/archived-position?cluster_id=" + clusterId;
        sendRequest(position == null ? "DELETE" : "PUT", position == null ? target : target + "&position=" + position);
    }

    public byte[] exportPage(int shard, long checkpointId, byte[] afterKey) throws IOException {
        return sendRequest(
                "GET",
                getShardPath(shard) + "/backup?after=" + HexFormat.of().formatHex(afterKey) + "&checkpoint_id="
                        + checkpointId);
    }

    public ImportProgress importPage(int shard, String backupId, int index, boolean isLast, byte[] page)
            throws IOException {
        String target =
                getShardPath(shard) + "/backup?backup_id=" + backupId + "&index=" + index + (isLast ? "&last=1" : "");
        return HostJson.decode(sendRequest("POST", target, page), ImportProgress.class);
    }

    @Override
    public void close() {
        client.close();
    }

    private static String getShardPath(int shard) {
        return "/v1/cluster/shards/" + shard;
    }

    private byte[] sendRequest(String method, String target) throws IOException {
        return sendRequest(method, target, null);
    }

    private byte[] sendRequest(String method, String target, byte @Nullable [] body) throws IOException {
        return awaitBody(client.sendWithRetry(method, target, body));
    }

    private static byte[] awaitBody(CompletableFuture<HostResponse> response) throws IOException {
        return awaitResult(response.thenApply(HostResponse::requireSuccess)).body();
    }

    private static <T> T awaitResult(CompletableFuture<T> result) throws IOException {
        try {
            return result.join();
        } catch (CompletionException exception) {
            Throwable cause = Objects.requireNonNullElse(exception.getCause(), exception);
            String certificateProblem = TlsFailures.findCertificateProblem(cause);
            if (certificateProblem != null) {
                throw new IOException(
                        "the server's TLS certificate was refused: " + certificateProblem
                                + ". It must name the URL's host, and a private authority needs --ca-file",
                        cause);
            }
            throw new IOException(
                    cause instanceof HostApiException refusal
                            ? refusal.getProblem().detail()
                            : cause.getMessage(),
                    cause);
        }
    }
}
