package io.fairbuzz.server.cluster;

import io.fairbuzz.server.FatalError;
import io.fairbuzz.server.auth.SecurityReport;
import io.fairbuzz.server.cluster.heartbeat.Heartbeat;
import io.fairbuzz.server.cluster.heartbeat.Heartbeat.ReplicaReport;
import io.fairbuzz.server.cluster.heartbeat.PlayerMove;
import io.fairbuzz.server.cluster.heartbeat.RoomUpdate;
import io.fairbuzz.server.cluster.map.Assignment;
import io.fairbuzz.server.cluster.map.ClusterMap;
import io.fairbuzz.server.cluster.map.MapCache;
import io.fairbuzz.server.cluster.map.MapFile;
import io.fairbuzz.server.cluster.map.Member;
import io.fairbuzz.server.cluster.map.ZoneDistances;
import io.fairbuzz.server.config.ClusterConfig;
import io.fairbuzz.server.config.NodeConfig;
import io.fairbuzz.server.config.Seed;
import io.fairbuzz.server.replication.ReplicaStatus;
import io.fairbuzz.server.replication.ReplicatedLog;
import io.fairbuzz.server.replication.ReplicationService;
import io.fairbuzz.server.storage.DiskSpace;
import io.fairbuzz.server.transport.NodeTransport;
import io.fairbuzz.server.transport.ProtocolVersions;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's part in the cluster. One thread exchanges heartbeats for map changes, and another makes the local
 * replicas follow the map, so that a slow disk never delays a heartbeat. Nothing here is on the path of a round.
 */
public final class ClusterAgent implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClusterAgent.class);
    private static final long MAX_RECONCILE_INTERVAL_MILLIS = 2000;
    private static final long HANDOVER_POLL_MILLIS = 100;

    /** Leaves time for the shutdown tokens within 10 s, the default stop timeout of Docker and Podman. */
    private static final Duration BARE_MAJORITY_HANDOVER_TIMEOUT = Duration.ofSeconds(4);

    private static final int RECONNECT_SPREAD_INTERVAL_COUNT = 6;
    private static final Duration WAIT_LOG_INTERVAL = Duration.ofSeconds(10);

    private final NodeConfig node;
    private final ClusterConfig cluster;
    private final MapCache cache;
    private final NodeServices services;
    private final PeerAddresses addresses;
    private final ControlClient client;
    private final NodeTransport transport;
    private final LocalReplicas replicas;
    private final GroupReconciler groups;
    private final FollowerLinkMonitor followerLinks;
    private final ScheduledExecutorService controlExecutor = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("cluster-control").daemon().factory(), new ThreadPoolExecutor.DiscardPolicy());
    private final Thread heartbeatThread =
            Thread.ofPlatform().name("cluster-heartbeat").unstarted(this::runHeartbeats);
    private final Thread reconcileThread =
            Thread.ofPlatform().name("cluster-reconcile").unstarted(this::runReconciler);
    /** The map version after the last heartbeat if the control leader recorded that, otherwise -1. */
    private volatile long currentMapVersion = -1;

    private final CompletableFuture<Void> recovery = new CompletableFuture<>();
    private volatile boolean stopping;
    private volatile boolean closed;

    /** Loads the stored map into {@code cache} and registers the transport handlers. */
    public ClusterAgent(
            NodeConfig node,
            ClusterConfig cluster,
            ClusterIdentity identity,
            MapCache cache,
            PeerAddresses addresses,
            ControlClient client,
            NodeTransport transport,
            ReplicationService replication,
            NodeServices services) {
        this.node = node;
        this.cluster = cluster;
        this.cache = cache;
        this.services = services;
        this.addresses = addresses;
        this.client = client;
        this.transport = transport;
        this.replicas = new LocalReplicas(node, cluster, identity, cache, replication, services, controlExecutor);
        this.groups = new GroupReconciler(node.nodeId(), services, client);
        this.followerLinks = new FollowerLinkMonitor(client::probeNode);
        client.setMoveListener(this::movePlayers);
        client.setHeartbeatTrigger(() -> LockSupport.unpark(heartbeatThread));
        cache.setClusterIdListener(identity::bindCluster);
        cache.acceptChanges(
                Stream.ofNullable(MapFile.findSnapshot(node.dataDirectory())).toList());
        replication.setInventorySource(replicas::readInventory);
        cache.addChangeListener(() -> LockSupport.unpark(reconcileThread));
        new ControlServer(transport, cache, addresses, client, replicas, controlExecutor)
                .registerHandlers(() -> createHeartbeat(List.of()));
    }

    /** Joins the cluster in the background. The transport must be listening. */
    public void joinCluster() {
        heartbeatThread.start();
        controlExecutor.scheduleWithFixedDelay(
                () -> addresses.probeDisputedMembers(client::probeAddress), 0, 1, TimeUnit.SECONDS);
        controlExecutor.scheduleWithFixedDelay(
                this::probeFollowers, 0, FollowerLinkMonitor.PROBE_INTERVAL_SECONDS, TimeUnit.SECONDS);
        controlExecutor.scheduleWithFixedDelay(
                this::probeNextZone, 0, ZoneDistances.PROBE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Returns whether the node has joined and caught up since it started, and is neither draining nor stopping. */
    public boolean isReady() {
        return recovery.isDone() && !isLeaving() && replicas.findExclusionReason() == null;
    }

    /** Returns whether connections to a peer time out and no group's leader is known. */
    public boolean isIsolated() {
        return transport.hasUnresponsivePeer()
                && client.getLeader() == null
                && replicas.getLogs().values().stream().allMatch(log -> log.getLeader() == null);
    }

    /** Returns the seat count of the shards that this node leads. */
    public int countLedSeats() {
        return replicas.getLogs().entrySet().stream()
                .filter(entry -> node.nodeId().equals(entry.getValue().getLeader()))
                .mapToInt(entry -> services.getSeatCount(entry.getKey()))
                .sum();
    }

    /** Blocks until the node has joined and caught up, or {@code timeout} has passed. */
    public void waitForRecovery(Duration timeout) {
        recovery.copy()
                .completeOnTimeout(null, timeout.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }

    /**
     * Announces the shutdown, and blocks until this node leads no group and has no player, no peer can take them over,
     * or {@code timeout} has passed. Its replicas stay assigned to it. If its stop stops a group anyway, the handover is
     * short, because that group needs a shutdown token to resume.
     */
    public void transferLeadershipAndPlayers(Duration timeout) throws InterruptedException {
        stopping = true;
        LockSupport.unpark(heartbeatThread);
        LockSupport.unpark(reconcileThread);
        long startNanos = System.nanoTime();
        while (hasLeadershipOrPlayers()) {
            long timeoutNanos = isInBareMajority(cache.getMap(), node.nodeId())
                    ? Math.min(timeout.toNanos(), BARE_MAJORITY_HANDOVER_TIMEOUT.toNanos())
                    : timeout.toNanos();
            long remainingNanos = timeoutNanos - (System.nanoTime() - startNanos);
            if (remainingNanos <= 0 || !hasReadyPeer(remainingNanos)) {
                return;
            }
            Thread.sleep(HANDOVER_POLL_MILLIS);
        }
    }

    /** Returns whether a group with several replicas has a majority only with {@code nodeId}. */
    static boolean isInBareMajority(ClusterMap map, String nodeId) {
        return map.getAssignments().stream()
                .map(Assignment::replicas)
                .filter(nodeIds -> nodeIds.size() > 1 && nodeIds.contains(nodeId))
                .anyMatch(nodeIds -> nodeIds.stream()
                                .filter(otherId -> !otherId.equals(nodeId) && map.isLive(otherId))
                                .count()
                        == nodeIds.size() / 2);
    }

    /** Stops the agent's threads. The replicas keep running until their owners are closed. */
    @Override
    public void close() {
        closed = true;
        try {
            for (Thread thread : List.of(heartbeatThread, reconcileThread)) {
                LockSupport.unpark(thread);
                thread.join();
            }
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
        controlExecutor.shutdownNow();
    }

    private CompletableFuture<Void> checkSeeds() {
        List<String> seedIds = cluster.seeds().stream().map(Seed::nodeId).toList();
        List<CompletableFuture<Heartbeat>> peerProbes = Stream.concat(
                        seedIds.stream(), cache.getMap().getHosts(Assignment.CONTROL_GROUP).stream())
                .distinct()
                .filter(nodeId -> !nodeId.equals(node.nodeId()))
                .map(client::probeNode)
                .toList();
        SecurityReport security = services.createSecurityReport();
        Consumer<List<String>> haltIfRefused = refusals -> refusals.forEach(refusal -> FatalError.halt(refusal, null));
        return CompletableFuture.allOf(
                SeedCheck.findMajorityRefusals(
                                seedIds.stream().map(client::probeNode).toList(), node.dataDirectory(), security)
                        .thenAccept(haltIfRefused),
                SeedCheck.findStampKeyRefusals(peerProbes, security).thenAccept(haltIfRefused));
    }

    /** The reconciler of a founder without a map starts the first control group, so it must not run while a cluster may exist. */
    private void startReconcilerIfAllowed() {
        if (reconcileThread.getState() == Thread.State.NEW
                && (cache.getMap().version > 0
                        || !cluster.founders().contains(node.nodeId())
                        || SeedCheck.canFoundCluster(cluster, client::probeNode))) {
            reconcileThread.start();
        }
    }

    private void runHeartbeats() {
        CompletableFuture<Void> seedCheck = checkSeeds();
        if (cache.getMap().version == 0) {
            // Asks for an existing map before any founding.
            client.sendHeartbeat(createHeartbeat(List.of()));
        }
        long nextLogNanos = System.nanoTime() + WAIT_LOG_INTERVAL.toNanos();
        while (!closed) {
            String exclusionReason = replicas.findExclusionReason();
            if (exclusionReason != null) {
                // Without heartbeats, the cluster treats this node as down, and assigns it nothing.
                currentMapVersion = -1;
                LOGGER.error("Not ready: {}", exclusionReason);
                LockSupport.parkNanos(WAIT_LOG_INTERVAL.toNanos());
                continue;
            }
            startReconcilerIfAllowed();
            currentMapVersion =
                    client.sendHeartbeat(createHeartbeat(client.takeRoomUpdates())) ? cache.getMap().version : -1;
            LockSupport.unpark(reconcileThread);
            if (!recovery.isDone() && seedCheck.isDone()) {
                String unreadyReason = Readiness.findUnreadyReason(node.nodeId(), cluster, cache.getMap(), replicas);
                if (unreadyReason == null) {
                    // Seeds that started after this node have missed the first check.
                    seedCheck = checkSeeds().thenRun(() -> {
                        recovery.complete(null);
                        LOGGER.info("Node {} has joined the cluster and recovered", node.nodeId());
                        LockSupport.unpark(heartbeatThread);
                    });
                } else if (System.nanoTime() - nextLogNanos > 0) {
                    nextLogNanos = System.nanoTime() + WAIT_LOG_INTERVAL.toNanos();
                    LOGGER.warn("Not ready: {}", unreadyReason);
                }
            }
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(computeHeartbeatIntervalMillis()));
        }
    }

    private long computeHeartbeatIntervalMillis() {
        ClusterMap map = cache.getMap();
        if (currentMapVersion < 0 && recovery.isDone()) {
            // Spreads the TLS handshakes of a large cluster whose nodes have all lost the control leader at once.
            return Math.max(
                    Heartbeat.computeIntervalMillis(cluster, map),
                    ThreadLocalRandom.current()
                            .nextLong(RECONNECT_SPREAD_INTERVAL_COUNT
                                    * Heartbeat.computeMinIntervalMillis(cluster, map)));
        }
        boolean expectsChange = !recovery.isDone()
                || stopping
                || replicas.getLogs().keySet().stream()
                        .map(map::findAssignment)
                        .anyMatch(assignment ->
                                assignment != null && (assignment.move() != null || !assignment.formed()));
        return expectsChange
                ? Heartbeat.computeMinIntervalMillis(cluster, map)
                : Heartbeat.computeIntervalMillis(cluster, map);
    }

    private void runReconciler() {

        try {
            while (!closed) {
                boolean leaving = isLeaving();
                services.setDraining(leaving);
                replicas.reconcileReplicas();
                replicas.deleteObsoleteReplicas(currentMapVersion);
                ClusterMap map = cache.getMap();
                groups.reconcileGroups(map, replicas.getLogs(), map.version == currentMapVersion, leaving);
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(MAX_RECONCILE_INTERVAL_MILLIS));
            }
        } catch (IOException | RuntimeException exception) {
            FatalError.halt("cannot apply the cluster map in " + node.dataDirectory(), exception);
        }
    }

    private void probeFollowers() {
        ClusterMap map = cache.getMap();
        Set<String> followerIds = new HashSet<>();
        replicas.getLogs().forEach((shard, log) -> {
            String leader = log.getLeader();
            if (leader != null && !leader.equals(node.nodeId())) {
                map.getHosts(shard).stream()
                        .filter(nodeId -> !nodeId.equals(leader) && !nodeId.equals(node.nodeId()) && map.isLive(nodeId))
                        .forEach(followerIds::add);
            }
        });
        followerLinks.probeNodes(followerIds);
    }

    private void probeNextZone() {
        Member local = cache.findMember(node.nodeId());
        if (local != null) {
            cache.distances.probeNextZone(local, cache.getMembers(), client::probeNode);
        }
    }

    private void movePlayers(PlayerMove move) {
        if (!isLeaving()) {
            services.movePlayers(move);
        }
    }

    private Heartbeat createHeartbeat(List<RoomUpdate> roomUpdates) {
        List<ReplicaReport> reports = new ArrayList<>();
        replicas.getLogs().forEach((shard, log) -> {
            ReplicaStatus status = log.getStatus();
            reports.add(new ReplicaReport(
                    shard,
                    node.nodeId().equals(status.leader()),
                    status.recovering(),
                    status.term(),
                    status.appliedIndex(),
                    shard == Assignment.CONTROL_GROUP ? 0 : services.getSeatCount(shard),
                    groups.getCompletedMoveVersion(shard),
                    status.disagreeingNodes(),
                    status.leader() == null,
                    status.members().size(),
                    status.lacksWatermark()));
        });
        ClusterMap map = cache.getMap();
        Member member = new Member(
                node.nodeId(), node.clientUrl(), node.peerAdvertise(), node.machine(), node.zone(), !stopping, false);
        return new Heartbeat(
                member,
                ProtocolVersions.SUPPORTED.max(),
                map.version,
                cache.getFirstVersion(),
                recovery.isDone() && !stopping,
                services.getPlayerCount(),
                DiskSpace.measureSpace(node.dataDirectory()),
                reports,
                services.measureLoad(),
                roomUpdates,
                cache.listUncommittedLeases(),
                followerLinks.listUnreachableNodeIds(),
                services.createSecurityReport());
    }

    private boolean isLeaving() {
        Member member = cache.findMember(node.nodeId());
        return stopping || (member != null && member.draining());
    }

    private boolean hasLeadershipOrPlayers() {
        return services.getPlayerCount() > 0
                || replicas.getLogs().values().stream()
                        .map(ReplicatedLog::getLeader)
                        .anyMatch(node.nodeId()::equals);
    }

    /** Returns false when the whole cluster shuts down at once. A silent peer does not delay another's answer. */
    private boolean hasReadyPeer(long timeoutNanos) {
        ClusterMap map = cache.getMap();
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        CompletableFuture<?>[] probes = replicas.getLogs().keySet().stream()
                .flatMap(shard -> map.getHosts(shard).stream())
                .distinct()
                .filter(nodeId -> !nodeId.equals(node.nodeId()))
                .map(nodeId -> client.probeNode(nodeId).thenAccept(heartbeat -> {
                    if (heartbeat.ready()) {
                        result.complete(true);
                    }
                }))
                .toArray(CompletableFuture<?>[]::new);
        CompletableFuture.allOf(probes).whenComplete((_, _) -> result.complete(false));
        return result.completeOnTimeout(false, timeoutNanos, TimeUnit.NANOSECONDS)
                .join();
    }
}
