package io.fairbuzz.server.replication.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import io.fairbuzz.server.replication.ReplicatedLog;
import io.fairbuzz.server.replication.ReplicationOptions;
import io.fairbuzz.server.replication.ReplicationService;
import io.fairbuzz.server.replication.raft.RaftRpc;
import io.fairbuzz.server.replication.recovery.RecoveryOverride;
import io.fairbuzz.server.replication.recovery.WatermarkFile;
import io.fairbuzz.server.transport.CertificateAuthority;
import io.fairbuzz.server.transport.MessageType;
import io.fairbuzz.server.transport.NettyNodeTransport;
import io.fairbuzz.server.transport.NodeTransport;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;

/** One Raft group in this process, on real sockets and directories. */
public final class TestGroup implements AutoCloseable {
    public static final Duration TIMEOUT = Duration.ofSeconds(30);

    private static final CertificateAuthority AUTHORITY = CertificateAuthority.generate();

    public record Replica(
            NodeTransport transport,
            ReplicatedLog log,
            RecordingStateMachine stateMachine,
            ReplicationService service) {
        public String getNodeId() {
            return transport.getLocalNodeId();
        }
    }

    final List<String> fatalErrors = new CopyOnWriteArrayList<>();

    /** Takes a Raft request and its receiver's node ID, and returns the response, or null to send the request. */
    public volatile BiFunction<String, Message, CompletableFuture<Message>> interceptor;

    /** No connection can be opened between this node and another. */
    volatile String isolatedNodeId;

    private final Path root;
    private final ReplicationOptions options;
    private final Map<String, InetSocketAddress> addresses = new ConcurrentHashMap<>();
    private final Map<String, Replica> replicas = new ConcurrentHashMap<>();
    private List<String> expectedErrorTexts = List.of();

    public TestGroup(Path root, ReplicationOptions options) {
        this.root = root;
        this.options = options;
    }

    public static void waitUntil(String description, BooleanSupplier condition) {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        while (!condition.getAsBoolean()) {
            assertThat(deadlineNanos - System.nanoTime())
                    .as("time left until " + description)
                    .isPositive();
            LockSupport.parkNanos(2_000_000);
        }
    }

    public Path getDirectory(String nodeId) {
        return root.resolve(nodeId);
    }

    public Replica getReplica(String nodeId) {
        return replicas.get(nodeId);
    }

    public void startNodes(List<String> members) {
        members.forEach(nodeId -> startNode(nodeId, members));
    }

    public void startNode(String nodeId, List<String> initialMembers) {
        MeterRegistry meters = new SimpleMeterRegistry();
        NettyNodeTransport transport = new NettyNodeTransport(
                AUTHORITY.issue(nodeId),
                peerId -> nodeId.equals(isolatedNodeId) || peerId.equals(isolatedNodeId) ? null : addresses.get(peerId),
                null,
                meters);
        try {
            RaftReplicationService service = new RaftReplicationService(
                    interceptRequests(transport),
                    options,
                    meters,
                    (message, cause) -> fatalErrors.add(message + ": " + cause));
            RecordingStateMachine stateMachine = new RecordingStateMachine();
            addresses.put(nodeId, transport.listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0)));
            ReplicatedLog log = service.startGroup("test", getDirectory(nodeId), initialMembers, stateMachine);
            replicas.put(nodeId, new Replica(transport, log, stateMachine, service));
        } catch (IOException | RuntimeException e) {
            transport.close();
            throw new IllegalStateException(e);
        }
    }

    private NodeTransport interceptRequests(NodeTransport transport) {
        return (NodeTransport) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {NodeTransport.class}, (_, method, arguments) -> {
                    var current = interceptor;
                    if (current != null
                            && method.getName().equals("request")
                            && (arguments[1] == MessageType.RAFT || arguments[1] == MessageType.RAFT_SNAPSHOT)) {
                        RaftRpc rpc = RaftRpc.decode((byte[]) arguments[2]);
                        CompletableFuture<Message> response = current.apply((String) arguments[0], rpc.message());
                        if (response != null) {
                            return response.thenApply(message -> new RaftRpc(rpc.groupId(), message).encode())
                                    .orTimeout(((Duration) arguments[3]).toMillis(), TimeUnit.MILLISECONDS);
                        }
                    }
                    return method.invoke(transport, arguments);
                });
    }

    /** Closes the sockets first, so that the node hands nothing over. */
    public void killNodes(String... nodeIds) {
        List<Replica> killed = Stream.of(nodeIds).map(replicas::remove).toList();
        killed.forEach(replica -> replica.transport.close());
        killed.forEach(replica -> replica.log.close());
    }

    /** Stops the node as SIGTERM does. */
    void stopNode(String nodeId) {
        Replica replica = replicas.remove(nodeId);
        ((RaftReplicationService) replica.service).prepareShutdown();
        replica.log.close();
        replica.transport.close();
    }

    /** Has the effect of a reboot on a stopped node. */
    void deleteWatermark(String nodeId) throws IOException {
        Files.delete(WatermarkFile.findPath(nodeId, getDirectory(nodeId)));
    }

    /** Waits longer than replicas with current disks need to elect a leader. */
    void assertUnavailable(String... nodeIds) throws InterruptedException {
        Thread.sleep(7L * options.electionTimeoutMillis());
        assertThat(findLeader()).isEmpty();
        for (String nodeId : nodeIds) {
            assertThat(getReplica(nodeId).log().isRecovering()).isTrue();
            assertThat(getReplica(nodeId).log().confirmRead()).isCompletedExceptionally();
        }
    }

    List<DiskConfirmation.Outcome> confirmDisks(String... nodeIds) {
        return confirmDisks(List.of(), nodeIds);
    }

    List<DiskConfirmation.Outcome> confirmDisks(List<String> stoppedNodes, String... nodeIds) {
        return DiskConfirmation.confirmDisks(
                getReplica(nodeIds[0]).transport,
                Stream.of(nodeIds).map(addresses::get).toList(),
                stoppedNodes);
    }

    /** Makes {@code targetName} a copy of the directory {@code sourceName}, or removes it if there is no source. */
    void replaceDirectory(String targetName, String sourceName) throws IOException {
        FileUtils.deleteDirectory(getDirectory(targetName).toFile());
        if (Files.exists(getDirectory(sourceName))) {
            FileUtils.copyDirectory(
                    getDirectory(sourceName).toFile(), getDirectory(targetName).toFile());
        }
    }

    Optional<Replica> findLeader() {
        return replicas.values().stream()
                .filter(replica -> replica.stateMachine.leaderTerm > 0)
                .findAny();
    }

    public Replica waitForLeader() {
        List<Replica> found = new ArrayList<>();
        waitUntil("a leader is elected", () -> findLeader().map(found::add).orElse(false));
        return found.getFirst();
    }

    /** Commits {@code entry} exactly once, appending it again if a leadership ends without it. */
    public void commitEntry(String entry) {
        Set<Long> attemptedTerms = new HashSet<>(Set.of(0L));
        waitUntil("the entry commits", () -> {
            Replica leader = waitForLeader();
            long term = leader.stateMachine.leaderTerm;
            boolean committed = leader.stateMachine.getEntries().contains(entry);
            if (!committed && attemptedTerms.add(term)) {
                leader.log.append(term, entry.getBytes(StandardCharsets.UTF_8));
            }
            return committed;
        });
    }

    /** Returns the entries of {@code nodeId} after a confirmed read. */
    public List<String> readEntries(String nodeId) {
        Replica replica = getReplica(nodeId);
        retryUntilSuccess(nodeId + " confirms a read", replica.log::confirmRead);
        return replica.stateMachine.getEntries();
    }

    void changeMembers(List<String> members) {
        retryUntilSuccess(
                "the members are " + members, () -> waitForLeader().log.changeMembers(members));
    }

    List<String> declareLost(String receiverNodeId, String... lostNodes) {
        return recoverGroup(List.of(receiverNodeId), lostNodes);
    }

    List<String> recoverGroup(List<String> peers, String... lostNodes) {
        return describeOutcomes(applyOverride(peers, lostNodes));
    }

    /** Like {@link #recoverGroup}, with {@code --disks-may-be-old}. */
    List<String> recoverWithOldDisks(List<String> peers, String... lostNodes) {
        return describeOutcomes(sendOverride(peers, new RecoveryOverride(List.of(lostNodes), null, true)));
    }

    private static List<String> describeOutcomes(List<RecoveryOverride.Outcome> outcomes) {
        return outcomes.stream()
                .map(outcome -> outcome.groupId() + ": " + outcome.description())
                .toList();
    }

    List<RecoveryOverride.Outcome> applyOverride(List<String> peers, String... lostNodes) {
        return sendOverride(peers, new RecoveryOverride(List.of(lostNodes), null, false));
    }

    private List<RecoveryOverride.Outcome> sendOverride(List<String> peers, RecoveryOverride override) {
        try {
            return override.recoverGroups(
                    getReplica(peers.getFirst()).transport,
                    peers.stream().map(addresses::get).toList());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static void retryUntilSuccess(String description, Supplier<CompletableFuture<Void>> operation) {
        waitUntil(
                description,
                () -> operation
                        .get()
                        .orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                        .handle((_, error) -> error == null)
                        .join());
    }

    /** Every fatal error up to {@link #close} must contain one of {@code texts}. */
    void expectFatalErrors(String... texts) {
        expectedErrorTexts = List.of(texts);
    }

    @Override
    public void close() {
        killNodes(replicas.keySet().toArray(String[]::new));
        assertThat(fatalErrors).allMatch(message -> expectedErrorTexts.stream().anyMatch(message::contains));
    }
}
