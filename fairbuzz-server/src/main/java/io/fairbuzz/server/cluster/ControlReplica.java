package io.fairbuzz.server.cluster;

import io.fairbuzz.core.codec.Sha256;
import io.fairbuzz.core.host.FencingToken;
import io.fairbuzz.core.host.WriteFence;
import io.fairbuzz.core.model.ResetEpochs;
import io.fairbuzz.protocol.cluster.ClusterJson;
import io.fairbuzz.protocol.cluster.ClusterStatus;
import io.fairbuzz.server.cluster.heartbeat.Heartbeat;
import io.fairbuzz.server.cluster.heartbeat.PlayerMove;
import io.fairbuzz.server.cluster.map.Assignment;
import io.fairbuzz.server.cluster.map.ClusterMap;
import io.fairbuzz.server.cluster.map.MapCache;
import io.fairbuzz.server.cluster.map.MapChange;
import io.fairbuzz.server.cluster.map.MapFile;
import io.fairbuzz.server.cluster.map.Member;
import io.fairbuzz.server.cluster.planning.MapPlanner;
import io.fairbuzz.server.cluster.planning.PlacementRequest;
import io.fairbuzz.server.cluster.status.NodeReports;
import io.fairbuzz.server.cluster.status.StatusBuilder;
import io.fairbuzz.server.config.ClusterConfig;
import io.fairbuzz.server.replication.ReplicatedLog;
import io.fairbuzz.server.replication.ReplicatedStateMachine;
import io.fairbuzz.server.replication.ReplicationException;
import io.fairbuzz.server.replication.ReplicationService;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's replica of the control group. While it leads, it runs a {@link MapPlanner} and logs its changes, one at
 * a time. The leader's state, and the package-private instance methods that use it, belong to {@code executor}.
 */
final class ControlReplica implements ReplicatedStateMachine {
    static final String GROUP_ID = "control";
    private static final Logger LOGGER = LoggerFactory.getLogger(ControlReplica.class);
    private static final int MAX_PENDING_DRAIN_COUNT = 4096;
    private static final int WRITE_ID_BYTES = 16;
    private static final int FOUNDING_DELAY_INTERVAL_COUNT = 2;
    /** Marks the write ID of a refused request in the map. */
    private static final String REFUSAL_SUFFIX = ":refused";

    private record PendingDrain(
            String nodeId,
            boolean draining,
            @Nullable String writeId,
            AdminRequest.Reply outcome,
            CompletableFuture<AdminRequest.Reply> reply) {}

    private final ClusterConfig config;
    private final MapCache cache;
    private final Duration foundingDelay;
    private final ScheduledExecutorService executor;
    private final SecureRandom secureRandom = new SecureRandom();
    private final long startNanos = System.nanoTime();
    private final List<PendingDrain> pendingDrains = new ArrayList<>();
    /** Trails the cache while the log is replayed. */
    private volatile ClusterMap appliedMap = ClusterMap.EMPTY;

    private volatile @Nullable ReplicatedLog log;
    private @Nullable MapPlanner planner;
    private WriteFence drainFence = new WriteFence(0);
    private long ledTerm;
    private long proposedVersion;
    private long tickedAtNanos;

    ControlReplica(ClusterConfig config, MapCache cache, Duration foundingDelay, ScheduledExecutorService executor) {
        this.foundingDelay = foundingDelay;
        this.config = config;
        this.cache = cache;
        this.executor = executor;
    }

    ReplicatedLog startGroup(ReplicationService replication, Path directory, List<String> members) {
        ReplicatedLog startedLog = replication.startGroup(GROUP_ID, directory, members, this);
        log = startedLog;
        return startedLog;
    }

    /** Returns false if this replica does not lead, or cannot confirm a map yet. */
    boolean recordHeartbeat(Heartbeat heartbeat) {
        boolean isCurrent = !mayLackChanges(ledTerm);
        if (planner != null) {
            planner.recordHeartbeat(isCurrent ? appliedMap : cache.getMap(), heartbeat);
        }
        return planner != null && isCurrent;
    }

    CompletableFuture<ClusterStatus> buildStatus(String localNodeId, ControlClient client) {
        ClusterMap map = appliedMap;
        return NodeReports.collectReports(
                        map.members.stream().filter(Member::live).toList(),
                        requirePlanner().heartbeats.copyCurrentHeartbeats(),
                        client::probeNode)
                .thenApply(reports -> StatusBuilder.buildStatus(config, map, reports, localNodeId, null));
    }

    List<PlayerMove> takePlayerMoves(String nodeId) {
        return planner == null ? List.of() : planner.players.takeMoves(nodeId);
    }

    PlacementRequest.Reply placeRoom(PlacementRequest request) {
        return new PlacementRequest.Reply(requirePlanner().rooms.placeRoom(appliedMap, request, secureRandom));
    }

    CompletableFuture<Long> confirmVersion() {
        ReplicatedLog startedLog = Objects.requireNonNull(log);
        return startedLog.confirmRead().thenApply(_ -> {
            requireAllChanges(startedLog.getLeaderTerm());
            return appliedMap.version;
        });
    }

    /** Returns a map version that has {@code revocation}, or null after requesting one. */
    @Nullable
    Long revokeKey(AdminRequest.Revocation revocation) {
        ClusterMap map = appliedMap;
        if (map.revokedKeys.containsKey(revocation.keyId())) {
            return map.version;
        }
        requirePlanner().pendingRevocations.putIfAbsent(revocation.keyId(), revocation.secretHash());
        return null;
    }

    FencingToken issueFencingToken() {
        requirePlanner();
        return drainFence.issueToken();
    }

    /** Completes once the request is refused or committed. Requests with one {@code idempotencyKey} take effect once. */
    CompletableFuture<AdminRequest.Reply> setDraining(
            String nodeId, boolean draining, @Nullable FencingToken token, @Nullable String idempotencyKey) {
        if (pendingDrains.size() >= MAX_PENDING_DRAIN_COUNT) {
            throw new ReplicationException("too many drain requests are pending");
        }
        String writeId = idempotencyKey == null
                ? null
                : HexFormat.of()
                        .formatHex(Sha256.hashText(nodeId + " " + draining + " " + idempotencyKey), 0, WRITE_ID_BYTES);
        if (writeId != null && appliedMap.drainWriteIds.contains(writeId)) {
            return CompletableFuture.completedFuture(AdminRequest.Reply.DONE);
        }
        String refusalId = writeId + REFUSAL_SUFFIX;
        if (appliedMap.drainWriteIds.contains(refusalId)
                || requirePlanner().pendingDrainWriteIds.contains(refusalId)) {
            return awaitCommit(
                    nodeId,
                    draining,
                    refusalId,
                    new AdminRequest.Reply(null, null, "an earlier attempt with this idempotency_key was refused"));
        }
        if (!requirePlanner().pendingDrainWriteIds.contains(writeId)) {
            if (!drainFence.admitWrite(Objects.requireNonNullElse(token, issueFencingToken()), nodeId)) {
                // A deposed leader does not know whether its successor has admitted another attempt.
                return confirmVersion().thenApply(_ -> AdminRequest.Reply.STALE);
            }
            String refusal = requirePlanner().requestDraining(appliedMap, nodeId, draining);
            if (refusal != null) {
                AdminRequest.Reply reply = new AdminRequest.Reply(null, null, refusal);
                if (writeId == null) {
                    return CompletableFuture.completedFuture(reply);
                }
                requirePlanner().pendingDrainWriteIds.add(refusalId);
                return awaitCommit(nodeId, draining, refusalId, reply);
            }
            if (writeId != null) {
                requirePlanner().pendingDrainWriteIds.add(writeId);
            }
        }
        return awaitCommit(nodeId, draining, writeId, AdminRequest.Reply.DONE);
    }

    private CompletableFuture<AdminRequest.Reply> awaitCommit(
            String nodeId, boolean draining, @Nullable String writeId, AdminRequest.Reply outcome) {
        PendingDrain drain = new PendingDrain(nodeId, draining, writeId, outcome, new CompletableFuture<>());
        pendingDrains.add(drain);
        return drain.reply.orTimeout(ControlClient.ADMIN_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    }

    @Override
    public void apply(long index, long term, byte[] data) {
        MapChange change = ClusterJson.decodeValue(data, MapChange.class);
        if (change.baseVersion() == appliedMap.version) {
            applyChange(change);
        }
    }

    /** Founders with empty disks can elect a leader before another node's map reaches them. */
    @Override
    public boolean hasLostHistory() {
        return cache.getMap().version > 0 && appliedMap.version == 0;
    }

    @Override
    public void onLeaderStart(long term) {
        executor.execute(() -> {
            LOGGER.info("Leading the control group in term {}", term);
            planner = new MapPlanner(config, new SplittableRandom(secureRandom.nextLong()), InstantSource.system());
            planner.heartbeats.inheritDowntimes(cache.downtimes.getDowntimes(cache.getMap()));
            drainFence = new WriteFence(term);
            ledTerm = term;
            proposedVersion = 0;
            tickedAtNanos = System.nanoTime();
            runTick(planner, term);
        });
    }

    @Override
    public void onLeaderStop() {
        executor.execute(() -> planner = null);
    }

    @Override
    public CompletableFuture<Void> saveSnapshot(Path directory) {
        try {
            MapFile.writeSnapshot(directory, appliedMap);
            return CompletableFuture.completedFuture(null);
        } catch (IOException exception) {
            return CompletableFuture.failedFuture(exception);
        }
    }

    @Override
    public void loadSnapshot(Path directory) throws IOException {
        applyChange(MapFile.readSnapshot(directory));
    }

    private void applyChange(MapChange change) {
        ClusterMap newMap = appliedMap.applyChanges(List.of(change));
        cache.acceptMap(newMap, change);
        if (!change.clusterId().equals(cache.getMap().clusterId)) {
            throw new IllegalStateException("the control log belongs to cluster " + change.clusterId()
                    + ", not to cluster " + cache.getMap().clusterId);
        }
        appliedMap = newMap;
    }

    private void runTick(MapPlanner termPlanner, long term) {
        if (planner != termPlanner) {
            return;
        }
        long nowNanos = System.nanoTime();
        termPlanner.heartbeats.advanceClock(TimeUnit.NANOSECONDS.toMillis(nowNanos - tickedAtNanos));
        tickedAtNanos = nowNanos;
        ClusterMap map = appliedMap;
        completeDrains(map);
        try {
            // The leadership can start before startGroup has returned the log.
            MapChange change = log != null && map.version >= proposedVersion ? planChange(termPlanner, map) : null;
            if (change != null) {
                logChange(map, change);
                Objects.requireNonNull(log).append(term, ClusterJson.encodeValue(change));
                proposedVersion = change.version();
            }
        } catch (RuntimeException exception) {
            // Planning edits only a copy. Halting would stop each successor too, and their shards with them.
            LOGGER.error("Failed to plan the change after map version {}", map.version, exception);
        }
        // Planning is linear in the member count, so the interval grows with it: 1 ms for each member.
        long intervalMillis = Math.clamp(map.members.size(), map.shardIdsForNewRooms.isEmpty() ? 50 : 250, 1000);

        executor.schedule(() -> runTick(termPlanner, term), intervalMillis, TimeUnit.MILLISECONDS);
    }

    private @Nullable MapChange planChange(MapPlanner termPlanner, ClusterMap map) {
        if (!mayLackChanges(ledTerm)) {
            return map.version > 0 || hasFoundingDelayElapsed() ? termPlanner.planChange(map) : null;
        }
        // Without an epoch, no operator has ruled out that a newer map has moved the group to other nodes.
        long epoch = ResetEpochs.getEpoch(ledTerm);
        return epoch == 0 ? null : termPlanner.planEpochStart(map, cache.getMap(), epoch);
    }

    /** The nodes of an existing cluster send heartbeats to its seeds. */
    private boolean hasFoundingDelayElapsed() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos)
                >= Math.max(
                        foundingDelay.toMillis(),
                        FOUNDING_DELAY_INTERVAL_COUNT * Heartbeat.computeIntervalMillis(config, ClusterMap.EMPTY));
    }

    /** Returns whether empty disks, or a recovery before {@code term}, may have lost changes that other nodes have received. */
    private boolean mayLackChanges(long term) {
        return hasLostHistory()
                || (ResetEpochs.getEpoch(term) > ResetEpochs.getEpoch(appliedMap.version)
                        && cache.getMap().version > 0);
    }

    private void requireAllChanges(long term) {
        if (mayLackChanges(term)) {
            throw new ReplicationException(
                    "the control group has lost map changes, and awaits `fairbuzz recover` or the newest map");
        }
    }

    private void completeDrains(ClusterMap map) {
        for (PendingDrain drain : pendingDrains) {
            Member member = map.findMember(drain.nodeId);
            if (drain.writeId != null
                    ? map.drainWriteIds.contains(drain.writeId)
                    : member == null || member.draining() == drain.draining) {
                drain.reply.complete(drain.outcome);
            }
        }
        pendingDrains.removeIf(drain -> drain.reply.isDone());
    }

    private MapPlanner requirePlanner() {
        if (planner == null) {
            throw new ReplicationException("this node does not lead the control group");
        }
        requireAllChanges(ledTerm);
        return planner;
    }

    private static void logChange(ClusterMap map, MapChange change) {
        for (Member member : change.members()) {
            LOGGER.info(
                    "Map {}: node {} at {}, live={}, draining={}",
                    change.version(),
                    member.nodeId(),
                    member.peerAddress(),
                    member.live(),
                    member.draining());
        }
        for (Assignment assignment : change.assignments()) {
            if (!assignment.getHosts().equals(map.getHosts(assignment.shard()))) {
                LOGGER.info(
                        "Map {}: {} has replicas {}, target {}",
                        change.version(),
                        Assignment.describeGroup(assignment.shard()),
                        assignment.replicas(),
                        assignment.getTarget());
            }
        }
        change.removedNodeIds().forEach(nodeId -> LOGGER.info("Map {}: node {} removed", change.version(), nodeId));
    }
}
