package io.fairbuzz.server.replication.replica;

import com.alipay.sofa.jraft.NodeManager;
import com.alipay.sofa.jraft.util.Utils;
import io.fairbuzz.core.recovery.HistoryReset;
import io.fairbuzz.core.recovery.ReplicaReport;
import io.fairbuzz.core.recovery.Stage;
import io.fairbuzz.protocol.files.DurableFiles;
import io.fairbuzz.server.FatalError;
import io.fairbuzz.server.replication.NodeInventory;
import io.fairbuzz.server.replication.ReplicatedLog;
import io.fairbuzz.server.replication.ReplicatedStateMachine;
import io.fairbuzz.server.replication.ReplicationException;
import io.fairbuzz.server.replication.ReplicationOptions;
import io.fairbuzz.server.replication.ReplicationService;
import io.fairbuzz.server.replication.raft.CopyThrottle;
import io.fairbuzz.server.replication.raft.RaftNode;
import io.fairbuzz.server.replication.raft.RaftRpc;
import io.fairbuzz.server.replication.raft.ReplicationContext;
import io.fairbuzz.server.replication.recovery.RecoveryFile;
import io.fairbuzz.server.replication.recovery.RecoveryMessages;
import io.fairbuzz.server.replication.recovery.RecoveryOverride;
import io.fairbuzz.server.replication.recovery.WatermarkFile;
import io.fairbuzz.server.replication.storage.ReplicaDirectory;
import io.fairbuzz.server.replication.storage.SnapshotDownload;
import io.fairbuzz.server.transport.MessageType;
import io.fairbuzz.server.transport.NodeTransport;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Hosts SOFAJRaft replicas and routes the node transport's Raft traffic to them. */
public final class RaftReplicationService implements ReplicationService {
    // The library reads these properties when its classes are initialized.
    static {
        // Sizes the cached thread pools' idle threads, which would otherwise grow with the machine's cores.
        System.setProperty("jraft.available_processors", "1");
        // These pools have no queue, and a rejected task would stall a replica.
        for (String pool : List.of("internal.closure", "rpc.closure")) {
            System.setProperty("jraft." + pool + ".threadpool.size.max", "4096");
        }
        // The buffer for a snapshot chunk grows by this much at a time, with a copy each time. The default is 1 KB.
        System.setProperty("jraft.byte_buf.size", String.valueOf(SnapshotDownload.CHUNK_BYTES));
    }

    private static final Logger LOG = LoggerFactory.getLogger(RaftReplicationService.class);

    private final ReplicationContext context;
    private final long incarnation = new SecureRandom().nextLong();
    private final Set<Path> retainedDirectories = ConcurrentHashMap.newKeySet();
    private final Map<String, RaftReplica> replicas = new ConcurrentHashMap<>();
    /** Includes the groups that are still starting. */
    private final Set<String> groupIds = ConcurrentHashMap.newKeySet();

    private volatile Supplier<NodeInventory> inventorySource = () -> new NodeInventory(true, 0, Map.of());

    public RaftReplicationService(NodeTransport transport, ReplicationOptions options, MeterRegistry meters) {
        this(transport, options, meters, FatalError::halt);
    }

    RaftReplicationService(
            NodeTransport transport,
            ReplicationOptions options,
            MeterRegistry meters,
            BiConsumer<String, Throwable> onFatalError) {
        context = new ReplicationContext(
                transport,
                options,
                meters,
                Executors.newCachedThreadPool(
                        Thread.ofPlatform().daemon().name("raft-snapshot-", 0).factory()),
                new CopyThrottle(options.snapshotCopyBytesPerSecond()),
                new CopyThrottle(options.snapshotCopyBytesPerSecond()),
                onFatalError);
        // The library refuses to start a node unless some RPC server has registered its address.
        NodeManager.getInstance()
                .addAddress(RaftNode.createPeerId(transport.getLocalNodeId()).getEndpoint());
        transport.registerRequestHandler(MessageType.RAFT, this::handleRaftRequest);
        transport.registerRequestHandler(MessageType.RAFT_SNAPSHOT, this::handleRaftRequest);
        transport.registerRequestHandler(MessageType.RAFT_RECOVERY, this::handleReportRequest);
        transport.registerRequestHandler(
                MessageType.RAFT_OVERRIDE,
                (_, payload) -> CompletableFuture.supplyAsync(() -> inventorySource.get(), context.blockingExecutor())
                        .thenCompose(inventory -> handleOverride(payload, inventory)));
        transport.registerRequestHandler(
                MessageType.RAFT_DISK_CONFIRMATION,
                (_, payload) -> CompletableFuture.supplyAsync(
                        () -> handleDiskConfirmation(payload), context.blockingExecutor()));
        transport.registerRequestHandler(MessageType.RAFT_DIGEST, (_, payload) -> handleDigestRequest(payload));
        transport.addDisconnectListener(
                nodeId -> replicas.values().forEach(replica -> replica.handleDisconnect(nodeId)));
        registerGauge("replicas", "Replicas on this node", _ -> true);
        registerGauge(
                "replicas.leading",
                "Replicas that lead their group",
                replica -> transport.getLocalNodeId().equals(replica.getLeader()));
        registerGauge("replicas.leaderless", "Replicas that know of no leader", replica -> replica.getLeader() == null);
        registerGauge(
                "replicas.recovering", "Replicas that have not caught up since their start", RaftReplica::isRecovering);
        registerGauge(
                "replicas.mismatched",
                "Replicas whose digest differs from that of another member",
                RaftReplica::hasDigestMismatch);
    }

    private void registerGauge(String name, String description, Predicate<RaftReplica> isCounted) {
        Gauge.builder(
                        "fairbuzz.replication." + name,
                        () -> replicas.values().stream().filter(isCounted).count())
                .description(description)
                .register(context.meters());
    }

    @Override
    public ReplicatedLog startGroup(
            String groupId, Path directory, List<String> initialMembers, ReplicatedStateMachine stateMachine) {
        Utils.verifyGroupId(groupId);
        if (!groupIds.add(groupId)) {
            throw new IllegalStateException("groupId=" + groupId + " is already running on this node");
        }
        try {
            Path realDirectory = DurableFiles.createDirectories(directory);
            if (replicas.isEmpty()) {
                context.blockingExecutor()
                        .execute(() ->
                                WatermarkFile.deleteOrphans(context.transport().getLocalNodeId(), realDirectory));
            }
            RaftReplica replica = new RaftReplica(
                    context,
                    groupId,
                    new ReplicaDirectory(realDirectory),
                    List.copyOf(initialMembers),
                    stateMachine,
                    closed -> {
                        if (replicas.remove(groupId, closed)) {
                            groupIds.remove(groupId);
                        }
                    });
            replica.start();
            DurableFiles.sync(realDirectory);
            replicas.put(groupId, replica);
            return replica;
        } catch (IOException | RuntimeException e) {
            String message = "groupId=" + groupId + " cannot start in " + directory + ": " + e.getMessage();
            context.onFatalError().accept(message, e);
            throw new IllegalStateException(message, e);
        }
    }

    private CompletableFuture<byte[]> handleRaftRequest(String fromNodeId, byte[] payload) {
        RaftRpc request = RaftRpc.decode(payload);
        String groupId = request.groupId();
        CompletableFuture<byte[]> response = new CompletableFuture<>();
        getReplica(groupId)
                .handleRequest(
                        fromNodeId,
                        request.message(),
                        message -> response.complete(new RaftRpc(groupId, message).encode()));
        return response;
    }

    private CompletableFuture<byte[]> handleReportRequest(String fromNodeId, byte[] payload) {
        RecoveryMessages.ReportRequest request = RecoveryMessages.ReportRequest.decode(payload);
        // The operator will stop this node, so no leader may make it a member or its successor.
        // A starting replica would also adopt the resets of both histories.
        if (replicas.values().stream().anyMatch(replica -> replica.getExclusionReason() != null)) {
            throw new ReplicationException("the node holds entries that a recovery discarded");
        }
        return getReplica(request.groupId()).createReport(fromNodeId, request).thenApply(RecoveryMessages::encode);
    }

    private CompletableFuture<byte[]> handleDigestRequest(byte[] payload) {
        DivergenceDetector.Request request = RecoveryMessages.decode(payload, DivergenceDetector.Request.class);
        return CompletableFuture.completedFuture(
                RecoveryMessages.encode(getReplica(request.groupId()).findCheckpoint(request.index())));
    }

    private CompletableFuture<byte[]> handleOverride(byte[] payload, NodeInventory inventory) {
        RecoveryOverride.Request request = RecoveryMessages.decode(payload, RecoveryOverride.Request.class);
        RecoveryOverride override = request.override();
        if (override == null || request.version() < RecoveryOverride.VERSION) {
            throw new ReplicationException("this node requires the recover command of a release after 0.5.0");
        }
        if (override.lostNodes().contains(context.transport().getLocalNodeId())) {
            throw new ReplicationException("node " + context.transport().getLocalNodeId() + " is running");
        }
        requireStartedReplicas(inventory);
        Map<String, RecoveryOverride.GroupPlan> plans = request.plans();
        if (plans == null) {
            return createNodeReport(override, inventory).thenApply(RecoveryMessages::encode);
        }
        if (request.incarnation() != incarnation) {
            throw new ReplicationException("the node has restarted since its report");
        }
        return CompletableFuture.allOf(plans.entrySet().stream()
                        .filter(plan -> replicas.containsKey(plan.getKey()))
                        .map(plan -> getReplica(plan.getKey())
                                .getRecovery()
                                .applyPlan(plan.getValue(), override.lostNodes()))
                        .toArray(CompletableFuture[]::new))
                .thenApply(_ -> new byte[0]);
    }

    private byte[] handleDiskConfirmation(byte[] payload) {
        requireStartedReplicas(inventorySource.get());
        return RecoveryMessages.encode(DiskConfirmation.confirmLocalDisk(
                context.transport().getLocalNodeId(),
                () -> replicas.values().stream().map(RaftReplica::getRecovery).toList(),
                this::listUnstartedGroups,
                RecoveryMessages.decode(payload, DiskConfirmation.Request.class)));
    }

    private List<String> listUnstartedGroups() {
        return inventorySource.get().replicasByGroup().entrySet().stream()
                .filter(group -> group.getValue().contains(context.transport().getLocalNodeId())
                        && !replicas.containsKey(group.getKey()))
                .map(Map.Entry::getKey)
                .sorted()
                .toList();
    }

    private void requireStartedReplicas(NodeInventory inventory) {
        if ((replicas.isEmpty() && inventory.hasStoredReplicas()) || replicas.size() < groupIds.size()) {
            throw new ReplicationException("the node has not started its stored replicas yet");
        }
    }

    private CompletableFuture<RecoveryOverride.NodeReport> createNodeReport(
            RecoveryOverride override, NodeInventory inventory) {
        String onlyGroupId = override.groupId();
        Map<String, List<ReplicaReport>> reportsByGroup = new ConcurrentHashMap<>();
        return CompletableFuture.allOf(replicas.entrySet().stream()
                        .filter(replica -> onlyGroupId == null || onlyGroupId.equals(replica.getKey()))
                        .map(replica -> replica.getValue()
                                .getRecovery()
                                .collectAllReports(override.lostNodes())
                                .thenAccept(reports -> reportsByGroup.put(replica.getKey(), reports)))
                        .toArray(CompletableFuture[]::new))
                .thenApply(_ -> new RecoveryOverride.NodeReport(
                        context.transport().getLocalNodeId(), incarnation, reportsByGroup, inventory));
    }

    @Override
    public void setInventorySource(Supplier<NodeInventory> source) {
        inventorySource = source;
    }

    @Override
    public boolean canDeleteReplica(String groupId, Path directory, List<String> hosts) throws IOException {
        List<ReplicaReport> reports = RecoveryMessages.requestReports(
                        context.transport(), hosts, new RecoveryMessages.ReportRequest(groupId, null))
                .join();
        List<HistoryReset> knownResets =
                new RecoveryFile(new ReplicaDirectory(directory).getRecoveryFile()).getResets();
        if (reports.stream().allMatch(report -> knownResets.containsAll(report.resets()))) {
            return reports.stream().anyMatch(report -> report.stage() != Stage.COLLECTING);
        }
        if (retainedDirectories.add(directory)) {
            LOG.warn(
                    "Keeping {}: groupId={} was recovered without it, so it may hold the only copy of some rulings",
                    directory,
                    groupId);
        }
        // A recovering replica adopts the resets if they discarded none of its entries.
        RaftReplica replica = replicas.get(groupId);
        if (replica != null) {
            reports.forEach(report -> replica.getRecovery().getAdmission().addNodeToAsk(report.nodeId()));
        }
        return false;
    }

    @Override
    public boolean hasMissedRecovery(Path directory) {
        return retainedDirectories.contains(directory);
    }

    private RaftReplica getReplica(String groupId) {
        RaftReplica replica = replicas.get(groupId);
        if (replica == null) {
            throw new ReplicationException(
                    "nodeId=" + context.transport().getLocalNodeId() + " has no replica of groupId=" + groupId);
        }
        return replica;
    }

    /** Lets each replica that closes afterwards store a {@code ShutdownToken}. Blocks for up to 3 s. */
    public void prepareShutdown() {
        CompletableFuture.allOf(replicas.values().stream()
                        .map(replica -> replica.getRecovery().prepareShutdown())
                        .toArray(CompletableFuture[]::new))
                .completeOnTimeout(null, 3, TimeUnit.SECONDS)
                .join();
    }

    @Override
    public void close() {
        List.copyOf(replicas.values()).forEach(RaftReplica::close);
    }
}
