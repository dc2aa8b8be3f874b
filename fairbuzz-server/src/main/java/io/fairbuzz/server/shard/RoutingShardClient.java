package io.fairbuzz.server.shard;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.host.RequestDescriptor;
import io.fairbuzz.server.cluster.map.ClusterView;
import io.fairbuzz.server.transport.MessageType;
import io.fairbuzz.server.transport.NodeTransport;
import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes host requests to a replica that can answer them, on this node or another.  */
public final class RoutingShardClient implements ShardClient, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RoutingShardClient.class);
    private static final int WIRE_VERSION = 1;
    private static final HostReply UNAVAILABLE = new HostReply.Failure(HostReply.Reason.UNAVAILABLE);

    /** Longer than an election. */
    private static final long RETRY_TIMEOUT_MILLIS = 3000;

    private static final long ATTEMPT_TIMEOUT_MILLIS = 1200;

    /** A long poll is repeated in parts, so that a paused replica cannot hold it to its end. */
    private static final int MAX_POLL_MILLIS = 2000;

    /** Bounds the replies that can precede a heartbeat from one node. Further long polls use the bulk connection. */
    private static final int MAX_PRIORITY_POLLS_PER_NODE = 8;

    private static final long CATCH_UP_TIMEOUT_MILLIS = 500;

    private static final Executor RETRY_DELAY =
            CompletableFuture.delayedExecutor(25, TimeUnit.MILLISECONDS, Runnable::run);

    private final NodeTransport transport;
    private final ClusterView cluster;
    private final ShardHost host;
    private final RequestServer server = new RequestServer();

    /** For each shard, the node that last answered a command, or that answered a query after another had failed. */
    private final Map<Integer, String> responsiveNodes = new ConcurrentHashMap<>();

    private final Map<String, Semaphore> priorityPollPermits = new ConcurrentHashMap<>();

    /** Also serves other nodes' requests to the replicas of {@code host}. */
    public RoutingShardClient(NodeTransport transport, ClusterView cluster, ShardHost host) {
        this.transport = transport;
        this.cluster = cluster;
        this.host = host;
        host.setShardClient(this);
        transport.registerRequestHandler(MessageType.HOST_REQUEST, (_, payload) -> serveRemoteRequest(payload));
        transport.registerRequestHandler(MessageType.HOST_READ, (_, payload) -> serveRemoteRequest(payload));
    }

    @Override
    public CompletableFuture<HostReply> sendRequest(int shard, HostRequest request) {
        Call call = new Call(shard, request);
        call.tryAllReplicas();
        return call.result;
    }

    @Override
    public CompletableFuture<HostReply> readLocalRuling(int shard, HostRequest.GetRuling request) {
        return server.serveLocalRuling(host.findReplica(shard), request)
                .handle((reply, failure) -> failure == null ? reply.orElse(UNAVAILABLE) : UNAVAILABLE);
    }

    @Override
    public CompletableFuture<Boolean> hasLocalJoinCode(int shard, String code) {
        return server.hasLocalJoinCode(host.findReplica(shard), code).exceptionally(_ -> false);
    }

    @Override
    public CompletableFuture<Void> catchUpLocalReplicas() {
        return host.catchUpReplicas()
                .orTimeout(CATCH_UP_TIMEOUT_MILLIS + host.getCatchUpDelayMillis(), TimeUnit.MILLISECONDS)
                .exceptionally(_ -> null);
    }

    @Override
    public void close() {
        server.close();
    }

    private CompletableFuture<byte[]> serveRemoteRequest(byte[] payload) {
        BinaryReader reader = new BinaryReader(payload).requireVersion("a host request", WIRE_VERSION);
        return server.serveRequest(host.findReplica(reader.readInt()), HostRequest.read(reader))
                .thenApply(reply ->
                        new BinaryWriter().writeOptional(reply.orElse(null)).toByteArray());
    }

    private CompletableFuture<Optional<HostReply>> sendToNode(
            String nodeId, int shard, HostRequest request, long timeoutMillis) {
        if (nodeId.equals(transport.getLocalNodeId())) {
            return server.serveRequest(host.findReplica(shard), request)
                    .copy()
                    .orTimeout(timeoutMillis, TimeUnit.MILLISECONDS);
        }
        if (request instanceof HostRequest.GetRuling read
                && read.waitMillis() > 0
                && read.limit() <= MAX_SMALL_ITEM_COUNT) {
            Semaphore permits =
                    priorityPollPermits.computeIfAbsent(nodeId, _ -> new Semaphore(MAX_PRIORITY_POLLS_PER_NODE));
            if (permits.tryAcquire()) {
                return sendRemoteRequest(nodeId, MessageType.HOST_REQUEST, shard, request, timeoutMillis)
                        .whenComplete((_, _) -> permits.release());
            }
        }
        MessageType type =
                RequestDescriptor.of(request).cost().isBulk() ? MessageType.HOST_READ : MessageType.HOST_REQUEST;
        return sendRemoteRequest(nodeId, type, shard, request, timeoutMillis);
    }

    private CompletableFuture<Optional<HostReply>> sendRemoteRequest(
            String nodeId, MessageType type, int shard, HostRequest request, long timeoutMillis) {
        byte[] payload = new BinaryWriter()
                .writeByte(WIRE_VERSION)
                .writeNumber(shard)
                .writeValue(request)
                .toByteArray();
        return transport
                .request(nodeId, type, payload, Duration.ofMillis(timeoutMillis))
                .thenApply(bytes -> Optional.ofNullable(new BinaryReader(bytes).readOptional(HostReply::read)));
    }

    /**
     * Replaces with {@link #UNAVAILABLE} a reply that an earlier attempt of the same call may have caused: "it existed
     * before", or "this request had no effect". Only the host's own retry may be told so.
     */
    static HostReply maskAmbiguousReply(HostRequest request, HostReply reply) {
        return switch (reply) {
            case HostReply.FencingTokenStale _
            when request instanceof HostRequest.Fenced fenced && fenced.idempotencyKey() == null -> UNAVAILABLE;
            case HostReply.Created created
            when created.retry() && !request.unwrapCommand().listOpenings().isEmpty() -> UNAVAILABLE;
            case HostReply.Judged judged when judged.retry() -> UNAVAILABLE;
            case HostReply.Replies bulk ->
                new HostReply.Replies(bulk.replies().stream()
                        .map(element -> maskAmbiguousReply(request, element))
                        .toList());
            default -> reply;
        };
    }

    /**
     * One request with its retries. Attempts are sequential, except that an overdue command stays pending while the other
     * replicas are tried: its node may be paused, or may be a primary whose disks are slow.
     */
    private final class Call {
        final CompletableFuture<HostReply> result = new CompletableFuture<>();

        private final int shard;
        private final HostRequest request;
        private final long startedAt = System.nanoTime();
        private final Set<String> pendingNodeIds = ConcurrentHashMap.newKeySet();
        private volatile boolean mayHaveTakenEffect;

        Call(int shard, HostRequest request) {
            this.shard = shard;
            this.request = request;
        }

        void tryAllReplicas() {
            Set<String> nodeIds = new LinkedHashSet<>();
            HostedReplica local = host.findReplica(shard);
            if (local != null) {
                // A follower learns of a commit only with the next heartbeat, and a read would end its deferral.
                boolean prefersLeader = RequestDescriptor.of(request).needsPrimary()
                        || request.waitMillis() > 0
                        || local.hasDeferredEntries();
                Optional.ofNullable(prefersLeader ? local.getLog().getLeader() : transport.getLocalNodeId())
                        .ifPresent(nodeIds::add);
            }
            Optional.ofNullable(responsiveNodes.get(shard)).ifPresent(nodeIds::add);
            nodeIds.addAll(cluster.getReplicas(shard));
            nodeIds.removeAll(pendingNodeIds);
            tryNextReplica(nodeIds.iterator());
        }

        private void tryNextReplica(Iterator<String> nodeIds) {
            if (result.isDone()) {
                return;
            }
            long remainingWaitMillis = request.waitMillis() - getElapsedMillis();
            if (remainingWaitMillis < -RETRY_TIMEOUT_MILLIS) {
                result.complete(UNAVAILABLE);
                return;
            }
            if (!nodeIds.hasNext()) {
                RETRY_DELAY.execute(this::tryAllReplicas);
                return;
            }
            String nodeId = nodeIds.next();
            startAttempt(nodeId, request.withWaitMillis(Math.clamp(remainingWaitMillis, 0, MAX_POLL_MILLIS)))
                    .whenComplete((reply, failure) -> {
                        if (failure != null || reply.equals(Optional.of(UNAVAILABLE))) {
                            LOG.debug("Node {} did not answer a request to shard {}", nodeId, shard, failure);
                            mayHaveTakenEffect = true;
                            tryNextReplica(nodeIds);
                        } else if (reply.isEmpty()) {
                            tryNextReplica(nodeIds);
                        } else if (reply.get().isWaitingForRuling() && remainingWaitMillis > MAX_POLL_MILLIS) {
                            tryAllReplicas();
                        } else {
                            finishCall(nodeId, reply.get());
                        }
                    });
        }

        private CompletableFuture<Optional<HostReply>> startAttempt(String nodeId, HostRequest attempt) {
            if (!RequestDescriptor.of(attempt).needsPrimary()) {
                return sendToNode(nodeId, shard, attempt, attempt.waitMillis() + ATTEMPT_TIMEOUT_MILLIS);
            }
            CompletableFuture<Optional<HostReply>> command =
                    sendToNode(nodeId, shard, attempt, RETRY_TIMEOUT_MILLIS + ATTEMPT_TIMEOUT_MILLIS);
            return command.copy()
                    .orTimeout(ATTEMPT_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                    .whenComplete((_, failure) -> {
                        if (failure instanceof TimeoutException) {
                            awaitOverdueCommand(nodeId, command);
                        }
                    });
        }

        private void awaitOverdueCommand(String nodeId, CompletableFuture<Optional<HostReply>> command) {
            pendingNodeIds.add(nodeId);
            command.whenComplete((reply, failure) -> {
                if (failure == null && reply.isPresent() && !reply.get().equals(UNAVAILABLE)) {
                    finishCall(nodeId, reply.get());
                }
                pendingNodeIds.remove(nodeId);
            });
        }

        private void finishCall(String nodeId, HostReply reply) {
            if (RequestDescriptor.of(request).needsPrimary() || mayHaveTakenEffect) {
                responsiveNodes.put(shard, nodeId);
            }
            result.complete(mayHaveTakenEffect ? maskAmbiguousReply(request, reply) : reply);
        }

        private long getElapsedMillis() {
            return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startedAt);
        }
    }
}
