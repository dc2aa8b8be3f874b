package io.fairbuzz.server.cluster;

import io.fairbuzz.protocol.cluster.ClusterJson;
import io.fairbuzz.server.cluster.heartbeat.Heartbeat;
import io.fairbuzz.server.cluster.map.Assignment;
import io.fairbuzz.server.cluster.map.ClusterMap;
import io.fairbuzz.server.cluster.map.MapCache;
import io.fairbuzz.server.cluster.map.MapChange;
import io.fairbuzz.server.cluster.map.MapCodec;
import io.fairbuzz.server.cluster.map.Member;
import io.fairbuzz.server.cluster.planning.PlacementRequest;
import io.fairbuzz.server.replication.ReplicatedLog;
import io.fairbuzz.server.replication.ReplicationException;
import io.fairbuzz.server.transport.MessageType;
import io.fairbuzz.server.transport.NodeTransport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers the heartbeats and admin requests of other nodes, on the control executor. Every node runs one. */
final class ControlServer {
    private static final int MAX_QUEUED_REQUEST_COUNT = 8192;

    private record VersionRange(long baseVersion, long version) {}

    private final Map<VersionRange, byte[]> encodedChanges = new HashMap<>();
    private final Semaphore queueSlots = new Semaphore(MAX_QUEUED_REQUEST_COUNT);
    private final NodeTransport transport;
    private final MapCache cache;
    private final PeerAddresses addresses;
    private final ControlClient client;
    private final LocalReplicas replicas;
    private final Executor executor;

    ControlServer(
            NodeTransport transport,
            MapCache cache,
            PeerAddresses addresses,
            ControlClient client,
            LocalReplicas replicas,
            Executor executor) {
        this.transport = transport;
        this.cache = cache;
        this.addresses = addresses;
        this.client = client;
        this.replicas = replicas;
        this.executor = executor;
    }

    void registerHandlers(Supplier<Heartbeat> localHeartbeat) {
        registerHandler(
                MessageType.CONTROL,
                Heartbeat.class,
                heartbeat -> CompletableFuture.completedFuture(handleHeartbeat(heartbeat)));
        registerHandler(
                MessageType.CLUSTER_STATUS,
                Object.class,
                _ -> requireControlReplica().buildStatus(transport.getLocalNodeId(), client));
        registerHandler(
                MessageType.ROOM_PLACEMENT,
                PlacementRequest.class,
                request -> CompletableFuture.completedFuture(
                        requireControlReplica().placeRoom(request)));
        registerHandler(MessageType.ADMIN, AdminRequest.class, request -> switch (request.action()) {
            case PROBE -> CompletableFuture.completedFuture(new AdminRequest.Reply(localHeartbeat.get(), null, null));
            case CONFIRM_VERSION ->
                requireControlReplica()
                        .confirmVersion()
                        .thenApply(version -> new AdminRequest.Reply(null, version, null));
            case DRAIN ->
                requireControlReplica()
                        .setDraining(request.nodeId(), true, request.fencingToken(), request.idempotencyKey());
            case CANCEL_DRAIN ->
                requireControlReplica()
                        .setDraining(request.nodeId(), false, request.fencingToken(), request.idempotencyKey());
            case REVOKE_KEY ->
                CompletableFuture.completedFuture(new AdminRequest.Reply(
                        null, requireControlReplica().revokeKey(Objects.requireNonNull(request.revocation())), null));
            case REFRESH_MAP -> client.confirmMap().thenApplyAsync(_ -> storeMap(), Thread::startVirtualThread);
            case ISSUE_FENCING_TOKEN ->
                CompletableFuture.completedFuture(requireControlReplica().issueFencingToken());
        });
    }

    /** A restarted node serves requests with its stored map, so a revocation counts as confirmed only once that has it. */
    private AdminRequest.Reply storeMap() {
        try {
            replicas.storeMapIfRelevant(cache.getMap());
            return AdminRequest.Reply.DONE;
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private <T> void registerHandler(
            MessageType type, Class<T> requestType, Function<T, CompletableFuture<?>> handler) {
        transport.registerRequestHandler(type, (fromNodeId, payload) -> {
            if (!queueSlots.tryAcquire()) {
                throw new RejectedExecutionException(MAX_QUEUED_REQUEST_COUNT + " control requests are queued");
            }
            return CompletableFuture.completedFuture(payload)
                    .thenComposeAsync(
                            bytes -> {
                                queueSlots.release();
                                return handler.apply(ClusterJson.decodeValue(bytes, requestType))
                                        .thenApply(ClusterJson::encodeValue);
                            },
                            executor);
        });
    }

    Heartbeat.Reply handleHeartbeat(Heartbeat heartbeat) {
        if (replicas.findExclusionReason() != null) {
            // This node's map may be of another history, and have a higher version than the cluster's.
            return new Heartbeat.Reply(null, heartbeat.mapVersion(), List.of(), List.of());
        }
        ClusterMap map = cache.getMap();
        Member sender = heartbeat.member();

        if (heartbeat.mapVersion() > map.version) {
            addresses.reportAddress(sender.nodeId(), sender.peerAddress());
            client.suggestContact(sender.nodeId());
            if (map.version == 0) {
                client.fetchFirstMap(sender.nodeId());
            }
        }
        ControlReplica control = replicas.findControlReplica();
        String leader =
                control != null && control.recordHeartbeat(heartbeat) ? transport.getLocalNodeId() : findOtherLeader();
        // A process that has already recovered has lost its ID, unless this node's map is the older one.
        boolean isNewProcess = sender.live() && (!heartbeat.ready() || heartbeat.mapVersion() > map.version);
        addresses.recordHeartbeatAddress(
                sender.nodeId(), sender.peerAddress(), leader == null && isNewProcess, System.nanoTime());
        List<MapChange> changes = cache.getChangesAfter(heartbeat.mapVersion());
        long newVersion =
                changes.isEmpty() ? heartbeat.mapVersion() : changes.getLast().version();
        return new Heartbeat.Reply(
                leader,
                newVersion,
                changes.stream().map(this::encodeChange).toList(),
                control == null ? List.of() : control.takePlayerMoves(sender.nodeId()));
    }

    /** Every node asks for the same changes, so each is encoded once. */
    private byte[] encodeChange(MapChange change) {
        if (encodedChanges.size() > 2 * MapCache.MAX_RECENT_CHANGE_COUNT) {
            encodedChanges.clear();
        }
        return encodedChanges.computeIfAbsent(
                new VersionRange(change.baseVersion(), change.version()), _ -> MapCodec.encodeChange(change));
    }

    private @Nullable String findOtherLeader() {
        ReplicatedLog log = replicas.getLogs().get(Assignment.CONTROL_GROUP);
        String leader = log != null ? log.getLeader() : client.getLeader();
        return transport.getLocalNodeId().equals(leader) ? null : leader;
    }

    private ControlReplica requireControlReplica() {
        ControlReplica control = replicas.findControlReplica();
        if (control == null) {
            throw new ReplicationException("node " + transport.getLocalNodeId() + " is not in the control group");
        }
        return control;
    }
}
