package io.fairbuzz.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.server.replication.replica.TestGroup;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Several processes of node n2 advertise one name. */
class SupersededProcessTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(20);
    private static final CertificateAuthority AUTHORITY = CertificateAuthority.generate();

    private record TestProcess(
            NettyNodeTransport transport,
            InetSocketAddress address,
            Map<String, InetSocketAddress> resolvedAddresses,
            Map<String, InetSocketAddress> seedAddresses,
            CompletableFuture<String> fatalError) {}

    @TempDir
    Path directory;

    private final List<TestProcess> processes = new ArrayList<>();
    private volatile Executor writeExecutor = Runnable::run;

    @AfterEach
    void closeProcesses() {
        processes.forEach(process -> process.transport.close());
    }

    @ParameterizedTest
    @ValueSource(longs = {2_000, 0})
    void predecessorIsRefusedAndExitsWhateverTheClocks(long successorStartSeconds) throws IOException {
        TestProcess peer = startProcess("n1", "n1", 1_000);
        TestProcess first = startProcess("n2", "first", 1_000);
        connectProcesses(peer, first);
        waitForReport(first, "n1");

        takeOverNode(peer, startProcess("n2", "second", successorStartSeconds));

        assertRefusedAndExits(first, "n1");
    }

    @Test
    void refusalOutlastsThePeersRestart() throws IOException {
        TestProcess peer = startProcess("n1", "n1", 1_000);
        TestProcess first = startProcess("n2", "first", 1_000);
        connectProcesses(peer, first);
        waitForReport(first, "n1");
        takeOverNode(peer, startProcess("n2", "second", 2_000));

        peer.transport.close();
        TestProcess restartedPeer = startProcess("n1", "n1", 3_000);
        connectProcesses(restartedPeer, first);

        assertThat(isAnswered(restartedPeer, "n2", MessageType.RAFT)).isFalse();
        assertRefusedAndExits(first, "n1");
    }

    @Test
    void nodeWithAnEmptyDiskLearnsTheRefusalFromAnother() throws IOException {
        TestProcess peer = startProcess("n1", "n1", 1_000);
        TestProcess first = startProcess("n2", "first", 1_000);
        connectProcesses(peer, first);
        waitForReport(first, "n1");
        takeOverNode(peer, startProcess("n2", "second", 2_000));

        TestProcess emptiedPeer = startProcess("n3", "n3", 3_000);
        connectProcesses(emptiedPeer, peer);
        connectProcesses(emptiedPeer, first);
        waitForReport(emptiedPeer, "n1");

        assertRefusedAndExits(first, "n3");
    }

    @Test
    void restartedFormerMachineDoesNotEvictTheProcessThatTheNameLeadsTo() throws IOException {
        TestProcess peer = startProcess("n1", "n1", 1_000);
        TestProcess current = startProcess("n2", "current", 1_000);
        connectProcesses(peer, current);
        waitForReport(current, "n1");

        TestProcess former = startProcess("n2", "former", 2_000);
        former.resolvedAddresses.put("n1", peer.address);

        for (int attemptIndex = 0; attemptIndex < 3; attemptIndex++) {
            assertThat(isAnswered(former, "n1", MessageType.RAFT_RECOVERY)).isFalse();
        }
        waitForReport(current, "n1");
        waitForReport(peer, "n2");
        assertThat(current.fatalError).isNotDone();
    }

    @Test
    void formerMachineAtASeedsAddressGivesNoReportToANodeWithAnEmptyDisk() throws IOException {
        TestProcess current = startProcess("n2", "current", 1_000);
        TestProcess former = startProcess("n2", "former", 2_000);
        former.transport.registerRequestHandler(
                MessageType.RAFT_RECOVERY, (_, _) -> CompletableFuture.completedFuture(new byte[] {9}));
        TestProcess peer = startProcess("n1", "n1", 3_000);
        connectProcesses(peer, current);
        peer.seedAddresses.put("n2", former.address);
        former.resolvedAddresses.put("n1", peer.address);

        TestGroup.waitUntil("the current process reports", () -> {
            byte[] report = peer.transport
                    .request("n2", MessageType.RAFT_RECOVERY, new byte[] {1}, TIMEOUT)
                    .exceptionally(_ -> null)
                    .join();
            assertThat(report).isNotEqualTo(new byte[] {9});
            return report != null;
        });

        assertThat(isAnswered(former, "n1", MessageType.RAFT_RECOVERY)).isFalse();
        assertThat(current.fatalError).isNotDone();
    }

    @Test
    @Tag("slow")
    void processAtASeedsAddressCountsIfNothingAnswersAtTheAdvertisedOne() throws IOException {
        TestProcess peer = startProcess("n1", "n1", 1_000);
        TestProcess seed = startProcess("n2", "n2", 1_000);
        peer.seedAddresses.put("n2", seed.address);
        seed.resolvedAddresses.put("n1", peer.address);

        assertThat(isAnswered(peer, "n2", MessageType.RAFT)).isFalse();
        TestGroup.retryUntilSuccess(
                "n2 answers",
                () -> peer.transport
                        .request("n2", MessageType.RAFT, new byte[1], TIMEOUT)
                        .thenRun(() -> {}));
    }

    @Test
    void duplicateThatOnceAdvertisedTheSameAddressSupersedesNobody() throws IOException {
        TestProcess peer = startProcess("n1", "n1", 1_000);
        TestProcess current = startProcess("n2", "current", 1_000);
        connectProcesses(peer, current);
        waitForReport(current, "n1");
        startProcess("n2", "duplicate", 2_000).transport.close();

        TestProcess duplicate = startProcess("n2", "n2:2", "duplicate", 3_000);
        duplicate.resolvedAddresses.put("n1", peer.address);
        TestGroup.waitUntil(
                "n1 accepts the duplicate's connection",
                () -> duplicate
                        .transport
                        .request("n1", MessageType.CONTROL, new byte[1], TIMEOUT)
                        .handle((_, failure) -> failure.getMessage().contains("no handler"))
                        .join());

        waitForReport(current, "n1");
        assertThat(current.fatalError).isNotDone();
    }

    @Test
    void peerThatCannotDialAProcessReportsOnceAnotherHasReachedIt() throws IOException {
        TestProcess requester = startProcess("n2", "n2", 1_000);
        TestProcess oneWayPeer = startProcess("n3", "n3", 1_000);
        requester.resolvedAddresses.put("n3", oneWayPeer.address);
        assertThat(isAnswered(requester, "n3", MessageType.RAFT)).isFalse();
        assertThat(isAnswered(requester, "n3", MessageType.RAFT)).isFalse();

        connectProcesses(startProcess("n1", "n1", 1_000), requester);
        waitForReport(requester, "n1");

        waitForReport(requester, "n3");
    }

    @Test
    void reportWaitsUntilTheGenerationIsStored() throws IOException {
        Queue<Runnable> writes = new ConcurrentLinkedQueue<>();
        writeExecutor = writes::add;
        TestProcess peer = startProcess("n1", "n1", 1_000);
        TestProcess requester = startProcess("n2", "n2", 1_000);
        connectProcesses(peer, requester);

        TestGroup.waitUntil("a Raft request is answered", () -> isAnswered(requester, "n1", MessageType.RAFT));
        assertThat(isAnswered(requester, "n1", MessageType.RAFT_RECOVERY)).isFalse();

        writes.forEach(Runnable::run);
        waitForReport(requester, "n1");
    }

    @Test
    void requestThatWasQueuedBeforeTheTakeoverIsNotAcknowledged() throws IOException {
        TestProcess peer = startProcess("n1", "n1", 1_000);
        TestProcess first = startProcess("n2", "first", 1_000);
        connectProcesses(peer, first);
        waitForReport(first, "n1");
        CompletableFuture<byte[]> acknowledgement = new CompletableFuture<>();
        AtomicBoolean isQueued = new AtomicBoolean();
        peer.transport.registerRequestHandler(MessageType.RAFT_SNAPSHOT, (_, _) -> {
            isQueued.set(true);
            return acknowledgement;
        });
        CompletableFuture<byte[]> response =
                first.transport.request("n1", MessageType.RAFT_SNAPSHOT, new byte[1], TIMEOUT);
        TestGroup.waitUntil("the request is queued", isQueued::get);

        TestProcess second = startProcess("n2", "second", 2_000);
        connectProcesses(peer, second);
        // Reaches the successor, and leaves the connections with the predecessor open.
        peer.transport.requestAddress(second.address, MessageType.CONTROL, new byte[1], TIMEOUT);
        waitForReport(second, "n1");
        acknowledgement.complete(new byte[1]);

        assertThat(response).failsWithin(TIMEOUT.multipliedBy(2));
    }

    /** The name now leads to {@code successor}. Setting the cluster ID makes the peer dial again, as does the silence of a frozen machine. */
    private void takeOverNode(TestProcess peer, TestProcess successor) {
        connectProcesses(peer, successor);
        peer.transport.setClusterId("");
        waitForReport(successor, "n1");
    }

    private static void assertRefusedAndExits(TestProcess process, String peerNodeId) {
        TestGroup.waitUntil("the process exits", () -> {
            assertThat(isAnswered(process, peerNodeId, MessageType.RAFT)).isFalse();
            return process.fatalError.isDone();
        });
        assertThat(process.fatalError.join()).contains("a later process has taken over n2@n2:1");
    }

    private static void connectProcesses(TestProcess first, TestProcess second) {
        first.resolvedAddresses.put(second.transport.getLocalNodeId(), second.address);
        second.resolvedAddresses.put(first.transport.getLocalNodeId(), first.address);
    }

    private static void waitForReport(TestProcess process, String nodeId) {
        TestGroup.waitUntil(nodeId + " reports", () -> isAnswered(process, nodeId, MessageType.RAFT_RECOVERY));
    }

    private static boolean isAnswered(TestProcess process, String nodeId, MessageType type) {
        return process.transport
                .request(nodeId, type, new byte[1], TIMEOUT)
                .handle((_, failure) -> failure == null)
                .join();
    }

    private TestProcess startProcess(String nodeId, String diskName, long startSeconds) throws IOException {
        return startProcess(nodeId, nodeId + ":1", diskName, startSeconds);
    }

    private TestProcess startProcess(String nodeId, String advertisedAddress, String diskName, long startSeconds)
            throws IOException {
        Map<String, InetSocketAddress> resolvedAddresses = new ConcurrentHashMap<>();
        CompletableFuture<String> fatalError = new CompletableFuture<>();
        Map<String, InetSocketAddress> seedAddresses = new ConcurrentHashMap<>();
        AtomicInteger dialCount = new AtomicInteger();
        AddressResolver resolver = new AddressResolver() {
            @Override
            public InetSocketAddress findAddress(String peerId) {
                return dialCount.getAndIncrement() % 2 == 0 && seedAddresses.containsKey(peerId)
                        ? seedAddresses.get(peerId)
                        : resolvedAddresses.get(peerId);
            }

            @Override
            public InetSocketAddress findAdvertisedAddress(String peerId, String advertisedAddress) {
                return resolvedAddresses.get(peerId);
            }

            @Override
            public boolean hasAddress(String peerId) {
                return resolvedAddresses.containsKey(peerId) || seedAddresses.containsKey(peerId);
            }
        };
        NettyNodeTransport transport =
                new NettyNodeTransport(AUTHORITY.issue(nodeId), resolver, null, new SimpleMeterRegistry());
        transport.setProcessCheck(advertisedAddress, (_, _) -> true);
        transport.setGenerations(new ProcessGenerations(
                Files.createDirectories(directory.resolve(diskName)),
                ProcessGenerations.formatKey(nodeId, advertisedAddress),
                Instant.ofEpochSecond(startSeconds),
                writeExecutor,
                (message, _) -> fatalError.complete(message)));
        for (MessageType type : List.of(MessageType.RAFT, MessageType.RAFT_RECOVERY)) {
            transport.registerRequestHandler(type, (_, payload) -> CompletableFuture.completedFuture(payload));
        }
        TestProcess process = new TestProcess(
                transport,
                transport.listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0)),
                resolvedAddresses,
                seedAddresses,
                fatalError);
        processes.add(process);
        return process;
    }
}
