package io.fairbuzz.server.cluster;

import io.fairbuzz.core.host.FencingToken;
import io.fairbuzz.protocol.cluster.ClusterJson;
import io.fairbuzz.protocol.cluster.ClusterStatus;
import io.fairbuzz.server.cluster.AdminRequest.Action;
import io.fairbuzz.server.cluster.heartbeat.Heartbeat;
import io.fairbuzz.server.cluster.heartbeat.HeartbeatTable;
import io.fairbuzz.server.cluster.heartbeat.PlayerMove;
import io.fairbuzz.server.cluster.heartbeat.RoomUpdate;
import io.fairbuzz.server.cluster.map.Assignment;
import io.fairbuzz.server.cluster.map.ClusterMap;
import io.fairbuzz.server.cluster.map.MapCache;
import io.fairbuzz.server.cluster.map.MapCodec;
import io.fairbuzz.server.cluster.map.Member;
import io.fairbuzz.server.cluster.planning.PlacementRequest;
import io.fairbuzz.server.cluster.status.NodeReports;
import io.fairbuzz.server.cluster.status.StatusBuilder;
import io.fairbuzz.server.config.ClusterConfig;
import io.fairbuzz.server.config.HostPort;
import io.fairbuzz.server.config.Seed;
import io.fairbuzz.server.replication.ReplicationException;
import io.fairbuzz.server.transport.MessageType;
import io.fairbuzz.server.transport.NodeTransport;
import io.fairbuzz.server.transport.TransportException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the control leader and sends this node's heartbeats and operator requests to it. Thread-safe. */
public final class ControlClient implements ClusterAdmin {
    static final Duration ADMIN_TIMEOUT = Duration.ofSeconds(5);

    private static final Logger LOGGER = LoggerFactory.getLogger(ControlClient.class);

    private static final Duration PLACEMENT_TIMEOUT = Duration.ofSeconds(1);

    private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(3);
    private static final long CONFIRMATION_ATTEMPT_TIMEOUT_MILLIS = 1000;
    private static final Executor CONFIRMATION_RETRY_DELAY =
            CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS);

    private final ClusterConfig config;
    private final NodeTransport transport;
    private final MapCache cache;
    /** A node that is said to lead, or to have a newer map. It is contacted once. */
    private final AtomicReference<@Nullable String> suggestedContact = new AtomicReference<>();
    /** A node that has a map while this node has none. The next heartbeat also goes to it. */
    private final AtomicReference<@Nullable String> firstMapHolder = new AtomicReference<>();
    /** The node that recorded the last heartbeat, if any did. */
    private volatile @Nullable String leader;

    /** When a control leader last confirmed the cached map. */
    private volatile @Nullable Long confirmedAtNanos;

    private volatile String lastRefusal = "";
    private volatile Consumer<PlayerMove> moveListener = _ -> {};
    private volatile Runnable heartbeatTrigger = () -> {};

    /** By room ID. Each heartbeat empties it, whether or not it is delivered. */
    private final Map<String, RoomUpdate> roomUpdates = new ConcurrentHashMap<>();
    // Owned by the one thread that sends heartbeats.
    private @Nullable String lastLeader;
    private long failureCount;

    public ControlClient(ClusterConfig config, NodeTransport transport, MapCache cache) {
        this.config = config;
        this.transport = transport;
        this.cache = cache;
    }

    @Nullable
    String getLeader() {
        return leader;
    }

    void setMoveListener(Consumer<PlayerMove> listener) {
        moveListener = listener;
    }

    /** {@code trigger} must cause a heartbeat soon, and must not block. */
    void setHeartbeatTrigger(Runnable trigger) {
        heartbeatTrigger = trigger;
    }

    List<RoomUpdate> takeRoomUpdates() {
        return roomUpdates.keySet().stream()
                .map(roomUpdates::remove)
                .filter(Objects::nonNull)
                .toList();
    }

    /** Founders with empty disks elect a leader of their own, which ends the search that follows a suggestion. */
    void fetchFirstMap(String nodeId) {
        firstMapHolder.set(nodeId);
        heartbeatTrigger.run();
    }

    void suggestContact(String nodeId) {
        suggestedContact.set(nodeId);
    }

    /**
     * Sends {@code heartbeat} to the leader or, if none is known, to a bounded set of nodes that may lead or have a
     * newer map. Blocks until the leader has recorded it (true), or every contact has replied or timed out (false).
     */
    boolean sendHeartbeat(Heartbeat heartbeat) {
        String knownLeader = leader;
        Duration timeout = Duration.ofMillis(3 * Heartbeat.computeIntervalMillis(config, cache.getMap()));
        byte[] payload = ClusterJson.encodeValue(heartbeat);
        CompletableFuture<@Nullable String> recorder = new CompletableFuture<>();
        List<CompletableFuture<?>> exchanges = new ArrayList<>();
        // A search opens connections to all control members. After one failure, the leader may only have been busy.
        Set<String> contacts = new LinkedHashSet<>(
                lastLeader != null && failureCount < 2 ? Set.of(lastLeader) : selectContacts(heartbeat));
        String mapHolder = firstMapHolder.getAndSet(null);
        if (mapHolder != null) {
            contacts.add(mapHolder);
        }
        for (String nodeId : contacts) {
            exchanges.add(transport
                    .request(nodeId, MessageType.CONTROL, payload, timeout)
                    // A reply may hold a whole map, which is too much work for a transport thread.
                    .thenAcceptAsync(reply -> handleReply(nodeId, reply, recorder))
                    .whenComplete((_, failure) -> logRefusal(nodeId, failure)));
        }
        CompletableFuture.allOf(exchanges.toArray(CompletableFuture<?>[]::new))
                .whenComplete((_, _) -> recorder.complete(null));
        String newLeader = recorder.join();
        if (!Objects.equals(newLeader, knownLeader)) {
            LOGGER.info("Control leader: {}", newLeader == null ? "not reachable" : newLeader);
        }
        leader = newLeader;
        failureCount = newLeader == null ? failureCount + 1 : 0;
        String suggested = suggestedContact.get();
        if (newLeader != null) {
            long nowNanos = System.nanoTime();
            confirmedAtNanos = nowNanos;
            cache.downtimes.recordConfirmedMap(
                    cache.getMap(), TimeUnit.NANOSECONDS.toMillis(nowNanos), timeout.toMillis());
            lastLeader = newLeader;
            suggestedContact.set(null);
        } else if (suggested != null) {
            lastLeader = suggested;
        }
        FounderNotifier.notifyFounders(config, cache.getMap(), transport, payload);
        return newLeader != null;
    }

    /** Returns the current heartbeat of {@code nodeId}. */
    CompletableFuture<Heartbeat> probeNode(String nodeId) {
        return sendRequest(nodeId, MessageType.ADMIN, new AdminRequest(Action.PROBE, nodeId), AdminRequest.Reply.class)
                .thenApply(reply -> Objects.requireNonNull(reply.heartbeat()));
    }

    /** Returns the record that the node at {@code address} has of itself. */
    CompletableFuture<Member> probeAddress(HostPort address) {
        byte[] request = ClusterJson.encodeValue(new AdminRequest(Action.PROBE, transport.getLocalNodeId()));
        return transport
                .requestAddress(address.toUnresolvedAddress(), MessageType.ADMIN, request, ADMIN_TIMEOUT)
                .thenApplyAsync(reply -> Objects.requireNonNull(ClusterJson.decodeValue(reply, AdminRequest.Reply.class)
                                .heartbeat())
                        .member());
    }

    @Override
    public CompletableFuture<ClusterStatus> getStatus() {
        return requestStatus(leader).exceptionallyComposeAsync(_ -> {
            ClusterMap map = cache.getMap();
            return NodeReports.collectReports(map.members, new HeartbeatTable(), this::probeNode)
                    .thenCompose(reports -> {
                        // The heartbeats take several timeouts to find the successor of a silent leader.
                        Assignment control = map.findAssignment(Assignment.CONTROL_GROUP);
                        return requestStatus(
                                        control == null
                                                ? null
                                                : reports.heartbeats().findLeader(control))
                                .exceptionallyAsync(
                                        _ -> StatusBuilder.buildStatus(config, map, reports, null, findMapAgeMillis()));
                    });
        });
    }

    private CompletableFuture<ClusterStatus> requestStatus(@Nullable String nodeId) {
        long timeoutMillis =
                NodeReports.PROBE_TIMEOUT.toMillis() + Heartbeat.computeIntervalMillis(config, cache.getMap());
        return sendRequest(nodeId, MessageType.CLUSTER_STATUS, Map.of(), ClusterStatus.class)
                .orTimeout(timeoutMillis, TimeUnit.MILLISECONDS);
    }

    private @Nullable Long findMapAgeMillis() {
        Long sinceNanos = confirmedAtNanos;
        return sinceNanos == null ? null : TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - sinceNanos);
    }

    @Override
    public CompletableFuture<Boolean> setDraining(
            String nodeId, boolean draining, @Nullable FencingToken token, @Nullable String idempotencyKey) {
        if (leader != null && cache.findMember(nodeId) == null) {
            return CompletableFuture.failedFuture(new NoSuchElementException("no member has node_id " + nodeId));
        }
        return sendRequest(
                        leader,
                        MessageType.ADMIN,
                        new AdminRequest(draining ? Action.DRAIN : Action.CANCEL_DRAIN, nodeId, token, idempotencyKey),
                        AdminRequest.Reply.class)
                .thenApply(reply -> {
                    if (reply.refusal() != null) {
                        throw new IllegalStateException(reply.refusal());
                    }
                    return !reply.stale();
                });
    }

    @Override
    public CompletableFuture<List<String>> revokeKey(String keyId, String secretHash) {
        var request = new AdminRequest(
                Action.REVOKE_KEY,
                transport.getLocalNodeId(),
                null,
                null,
                new AdminRequest.Revocation(keyId, secretHash));
        long deadlineNanos = System.nanoTime() + CONFIRMATION_TIMEOUT.toNanos();
        return retryUntilDeadline(
                        _ -> sendRequest(leader, MessageType.ADMIN, request, AdminRequest.Reply.class)
                                .thenAccept(reply -> Objects.requireNonNull(
                                        reply.mapVersion(), "the revocation is not committed yet")),
                        0,
                        deadlineNanos)
                .thenCompose(_ -> confirmMap())
                .thenCompose(_ -> refreshMaps(cache.getMap().members));
    }

    /** Returns the IDs of the {@code members} whose map may lack a change that was committed before this call. */
    private CompletableFuture<List<String>> refreshMaps(List<Member> members) {
        Set<String> unconfirmedIds =
                new ConcurrentSkipListSet<>(members.stream().map(Member::nodeId).toList());
        return CompletableFuture.allOf(members.stream()
                        .map(Member::nodeId)
                        .map(nodeId -> sendRequest(
                                        nodeId,
                                        MessageType.ADMIN,
                                        new AdminRequest(Action.REFRESH_MAP, nodeId),
                                        AdminRequest.Reply.class)
                                .orTimeout(CONFIRMATION_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                                .thenRun(() -> unconfirmedIds.remove(nodeId)))
                        .toArray(CompletableFuture<?>[]::new))
                .handle((_, _) -> List.copyOf(unconfirmedIds));
    }

    @Override
    public CompletableFuture<FencingToken> getFencingToken() {
        return sendRequest(
                leader,
                MessageType.ADMIN,
                new AdminRequest(Action.ISSUE_FENCING_TOKEN, transport.getLocalNodeId()),
                FencingToken.class);
    }

    @Override
    public CompletableFuture<Void> confirmMap() {
        long deadlineNanos = System.nanoTime() + CONFIRMATION_TIMEOUT.toNanos();
        return retryUntilDeadline(this::requestCommittedVersion, 0, deadlineNanos)
                .thenCompose(version -> retryUntilDeadline(_ -> checkCachedVersion(version), 0, deadlineNanos));
    }

    /** Any control member can answer, so later attempts do not depend on the heartbeats' search for a new leader. */
    private CompletableFuture<Long> requestCommittedVersion(int attemptIndex) {
        List<String> nodeIds = Stream.concat(
                        Stream.ofNullable(leader), cache.getMap().getHosts(Assignment.CONTROL_GROUP).stream())
                .distinct()
                .toList();
        return sendRequest(
                        nodeIds.isEmpty() ? null : nodeIds.get(attemptIndex % nodeIds.size()),
                        MessageType.ADMIN,
                        new AdminRequest(Action.CONFIRM_VERSION, transport.getLocalNodeId()),
                        AdminRequest.Reply.class)
                .orTimeout(CONFIRMATION_ATTEMPT_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                .thenApply(reply -> Objects.requireNonNull(reply.mapVersion()));
    }

    private CompletableFuture<Void> checkCachedVersion(long version) {
        if (cache.getMap().version >= version) {
            return CompletableFuture.completedFuture(null);
        }
        heartbeatTrigger.run();
        return CompletableFuture.failedFuture(
                new ReplicationException("the cached map is older than version " + version));
    }

    private static <T> CompletableFuture<T> retryUntilDeadline(
            IntFunction<CompletableFuture<T>> attempt, int attemptIndex, long deadlineNanos) {
        return attempt.apply(attemptIndex)
                .exceptionallyComposeAsync(
                        failure -> System.nanoTime() - deadlineNanos > 0
                                ? CompletableFuture.failedFuture(failure)
                                : retryUntilDeadline(attempt, attemptIndex + 1, deadlineNanos),
                        CONFIRMATION_RETRY_DELAY);
    }

    @Override
    public CompletableFuture<String> placeRoom(int expectedPlayerCount, List<Integer> preferredShardIds) {
        ClusterMap map = cache.getMap();
        return sendRequest(
                        leader,
                        MessageType.ROOM_PLACEMENT,
                        new PlacementRequest(
                                expectedPlayerCount, map.nextShardId, takeRoomUpdates(), preferredShardIds),
                        PlacementRequest.Reply.class)
                .orTimeout(PLACEMENT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .thenApply(PlacementRequest.Reply::roomId);
    }

    @Override
    public void reportRoom(RoomUpdate update) {
        roomUpdates.merge(update.roomId(), update, RoomUpdate::addUpdate);
    }

    private <T> CompletableFuture<T> sendRequest(
            @Nullable String nodeId, MessageType type, Object request, Class<T> replyType) {
        if (nodeId == null) {
            return CompletableFuture.failedFuture(
                    new ReplicationException("the control group has no reachable leader"));
        }
        return transport
                .request(nodeId, type, ClusterJson.encodeValue(request), ADMIN_TIMEOUT)
                .thenApplyAsync(reply -> ClusterJson.decodeValue(reply, replyType));
    }

    private void handleReply(String nodeId, byte[] payload, CompletableFuture<@Nullable String> recorder) {
        Heartbeat.Reply reply = ClusterJson.decodeValue(payload, Heartbeat.Reply.class);
        if (reply.mapVersion() > cache.getMap().version) {
            cache.acceptChanges(
                    reply.changes().stream().map(MapCodec::decodeChange).toList());
        }
        if (reply.moves() != null) {
            reply.moves().forEach(moveListener);
        }
        if (nodeId.equals(reply.controlLeader())) {
            recorder.complete(nodeId);
        } else if (reply.controlLeader() != null) {
            suggestContact(reply.controlLeader());
        }
    }

    /**
     * Selects the control members, the seeds and the peers of this node's replicas. The peers matter without a control
     * quorum: one that has lost its disk learns from this heartbeat where to fetch the map.
     */
    private Set<String> selectContacts(Heartbeat heartbeat) {
        ClusterMap map = cache.getMap();
        Set<String> contacts = new LinkedHashSet<>(map.getHosts(Assignment.CONTROL_GROUP));
        config.seeds().stream().map(Seed::nodeId).forEach(contacts::add);
        heartbeat.replicas().forEach(report -> contacts.addAll(map.getHosts(report.shard())));
        String suggested = suggestedContact.getAndSet(null);
        if (suggested != null) {
            contacts.add(suggested);
        }
        return contacts;
    }

    private void logRefusal(String nodeId, @Nullable Throwable failure) {
        if (failure != null
                && failure.getCause() instanceof TransportException cause
                && cause.getReason() == TransportException.Reason.HANDLER_FAILED
                && !lastRefusal.equals(cause.getMessage())) {
            lastRefusal = String.valueOf(cause.getMessage());
            LOGGER.error("Node {} refused this node's heartbeat: {}", nodeId, lastRefusal);
        }
    }
}
