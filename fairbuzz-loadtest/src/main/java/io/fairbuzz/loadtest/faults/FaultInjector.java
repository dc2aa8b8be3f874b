package io.fairbuzz.loadtest.faults;

import io.fairbuzz.loadtest.faults.Fault.Action;
import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a fault schedule against the processes of a local cluster, with one thread for each fault. Any thread may call
 * {@link #onFirstRuling}; one thread calls the other methods.
 */
public final class FaultInjector implements Closeable {
    private static final Duration PRIMARY_POLL_INTERVAL = Duration.ofMillis(100);
    private static final int OLD_DISK_AGE_ROUNDS = 2;

    /** A disk is copied this long before a round starts, so that the copy's pause is outside the burst. */
    private static final Duration DISK_COPY_LEAD_TIME = Duration.ofSeconds(1);

    private final ClusterProcesses cluster;
    private final boolean usesProxies;
    private final PeerNetwork network;
    private final List<Fault> faults;
    private final SplittableRandom random;
    private final Consumer<String> progress;
    private final Path imageRoot;
    private final ExecutorService executor = Executors.newThreadPerTaskExecutor(
            Thread.ofPlatform().name("fault-", 1).daemon().factory());
    private final Map<Integer, CompletableFuture<Long>> firstRulingNanosByRound = new ConcurrentHashMap<>();
    private final List<Future<FaultEvent>> results = new ArrayList<>();

    /** Polled in the background, so that no request lies between a trigger and its fault. */
    private volatile @Nullable NodeProcess lastKnownPrimary;

    private Consumer<ProxyFault> proxyFaultListener = _ -> {};

    /** One element for each disk loss whose node has not been ready since. Guarded by this. */
    private final List<NodeProcess> unrecoveredNodes = new ArrayList<>();

    private FaultInjector(
            ClusterProcesses cluster, List<Fault> faults, Regions regions, long seed, Consumer<String> progress)
            throws IOException {
        this.cluster = cluster;
        this.faults = List.copyOf(faults);
        this.usesProxies =
                !regions.equals(Regions.NONE) || faults.stream().anyMatch(fault -> fault.action() == Action.PARTITION);
        this.network = new PeerNetwork(usesProxies ? cluster.getNodes() : List.of(), regions);
        this.random = new SplittableRandom(seed);
        this.progress = progress;
        this.imageRoot = Files.createTempDirectory("fairbuzz-disk-images");
    }

    /** Prepares the cluster. For a partition or for {@code regions}, this restarts the nodes behind proxies. */
    public static FaultInjector create(
            Path manifestPath,
            @Nullable Path trustedCertificatesFile,
            List<Fault> faults,
            Regions regions,
            long seed,
            Consumer<String> progress)
            throws IOException, InterruptedException {
        ClusterProcesses cluster = new ClusterProcesses(manifestPath, trustedCertificatesFile);
        cluster.waitUntilReady(cluster.getNodes());
        FaultInjector injector = new FaultInjector(cluster, faults, regions, seed, progress);
        if (injector.usesProxies) {
            progress.accept("Restarting the nodes behind TCP proxies, for partitions or regions");
            cluster.restartAll();
        }
        return injector;
    }

    /** {@code listener} applies the faults of the players' connections. Call this before {@link #start}. */
    public void setProxyFaultListener(Consumer<ProxyFault> listener) {
        proxyFaultListener = listener;
    }

    /**
     * Schedules the faults.
     *
     * @param firstRoundNanos the {@link System#nanoTime} at which round 1 starts
     * @param gatewayEndpoint returns, without blocking, the endpoint that most players of the largest room now use
     */
    public void start(
            long firstRoundNanos, Duration roundInterval, String largestRoomId, Supplier<URI> gatewayEndpoint) {
        CompletableFuture<NodeProcess> firstPrimary =
                new CompletableFuture<NodeProcess>().orTimeout(1, TimeUnit.MINUTES);
        executor.submit(() -> {
            while (true) {
                cluster.findPrimary(largestRoomId).ifPresent(primary -> {
                    lastKnownPrimary = primary;
                    firstPrimary.complete(primary);
                });
                Thread.sleep(PRIMARY_POLL_INTERVAL);
            }
        });
        for (Fault fault : faults) {
            long roundStartNanos = firstRoundNanos + (fault.round() - 1) * roundInterval.toNanos();
            NodeProcess randomNode =
                    cluster.getNodes().get(random.nextInt(cluster.getNodes().size()));
            Supplier<NodeProcess> target = () -> switch (fault.target()) {
                case PRIMARY -> Objects.requireNonNullElseGet(lastKnownPrimary, firstPrimary::join);
                case GATEWAY -> cluster.getNodeByEndpoint(gatewayEndpoint.get());
                case ANY -> randomNode;
            };
            results.add(executor.submit(() -> runFault(fault, roundStartNanos, roundInterval, target)));
        }
    }

    /** Reports that a player of the largest room has read the ruling of {@code round}. Later calls do nothing. */
    public void onFirstRuling(int round) {
        getFirstRulingNanos(round).complete(System.nanoTime());
    }

    /**
     * Waits until every fault is undone and every node is ready. Call it after the last round.
     *
     * @throws IOException if a fault could not be injected, or a node exited by itself or did not recover
     */
    public List<FaultEvent> awaitCompletion() throws IOException, InterruptedException {
        for (Fault fault : faults) {
            getFirstRulingNanos(fault.round())
                    .completeExceptionally(new IOException("the largest room got no ruling in that round"));
        }
        List<FaultEvent> events = new ArrayList<>();
        for (int index = 0; index < results.size(); index++) {
            try {
                events.add(results.get(index).get());
            } catch (ExecutionException e) {
                throw new IOException(
                        "the fault of round " + faults.get(index).round() + " failed: " + e.getMessage(), e);
            }
        }
        cluster.waitUntilReady(cluster.getNodes());
        return events;
    }

    /** Returns the CPU time that the killed processes had used. */
    public Duration getKilledCpuTime() {
        return cluster.getNodes().stream().map(NodeProcess::getKilledCpuTime).reduce(Duration.ZERO, Duration::plus);
    }

    /** Restarts the nodes without the proxies, if they use any, so that the cluster can outlive this injector. */
    public void restoreDirectRoutes() throws IOException, InterruptedException {
        if (usesProxies) {
            cluster.getNodes().forEach(node -> node.setCommand(node.getManifestCommand()));
            cluster.restartAll();
        }
    }

    private FaultEvent runFault(Fault fault, long roundStartNanos, Duration roundInterval, Supplier<NodeProcess> target)
            throws IOException, InterruptedException, ExecutionException {
        Map<NodeProcess, DiskImage> images = new HashMap<>();
        if (fault.action() == Action.RESTORE_OLD_DISK) {
            sleepUntil(roundStartNanos - OLD_DISK_AGE_ROUNDS * roundInterval.toNanos() - DISK_COPY_LEAD_TIME.toNanos());
            // The target is not known yet, so every disk is copied.
            for (NodeProcess node : cluster.getNodes()) {
                images.put(node, node.copyDisk(Files.createTempDirectory(imageRoot, "image")));
            }
        }
        long originNanos = fault.trigger() == null
                ? roundStartNanos
                : getFirstRulingNanos(fault.round()).get();
        sleepUntil(originNanos + TimeUnit.MILLISECONDS.toNanos(fault.offsetMs()));

        boolean hitsAllNodes = fault.action() == Action.KILL_ALL
                || (fault.action().isProxyFault() && fault.target() == Fault.Target.ANY);
        List<NodeProcess> nodes = hitsAllNodes ? cluster.getNodes() : selectNodes(fault, target.get());
        for (NodeProcess node : nodes) {
            node.checkNoUnexpectedExit();
        }
        long injectedNanos = System.nanoTime();
        long injectedAtMs = TimeUnit.NANOSECONDS.toMillis(injectedNanos - roundStartNanos);
        if (fault.action().isProxyFault()) {
            proxyFaultListener.accept(new ProxyFault(
                    faults.indexOf(fault),
                    fault,
                    hitsAllNodes ? null : nodes.getFirst().getNodeId()));
        } else if (fault.action() == Action.DRAIN && !cluster.setDraining(nodes.getFirst(), true)) {
            progress.accept("The cluster has too few nodes to drain " + nodes + ", so that node is stopped instead");
            fault = fault.withAction(Action.STOP);
        }
        try {
            for (NodeProcess node : nodes) {
                applyAction(fault.action(), node, images.get(node));
            }
            progress.accept("Fault in round %d at %d ms: %s %s for %d ms"
                    .formatted(fault.round(), injectedAtMs, fault.action().getJsonName(), nodes, fault.durationMs()));
            sleepUntil(injectedNanos + TimeUnit.MILLISECONDS.toNanos(fault.durationMs()));
        } finally {
            for (NodeProcess node : nodes) {
                undoAction(fault.action(), node);
            }
        }
        if (fault.isDiskLoss()) {
            cluster.waitUntilReady(nodes);
            markRecovered(nodes.getFirst());
        }
        return new FaultEvent(fault, nodes.stream().map(NodeProcess::getNodeId).toList(), injectedAtMs);
    }

    private List<NodeProcess> selectNodes(Fault fault, NodeProcess target) {
        List<NodeProcess> nodes = cluster.getNodes();
        String zone = Regions.getZone(nodes.indexOf(target));
        return fault.action() == Action.KILL_REGION
                ? nodes.stream()
                        .filter(node -> Regions.getZone(nodes.indexOf(node)).equals(zone))
                        .toList()
                : List.of(selectNode(fault, target));
    }

    private synchronized NodeProcess selectNode(Fault fault, NodeProcess target) {
        if (!fault.isDiskLoss()) {
            return target;
        }
        unrecoveredNodes.add(
                fault.singleDiskLoss() && !unrecoveredNodes.isEmpty() ? unrecoveredNodes.getFirst() : target);
        return unrecoveredNodes.getLast();
    }

    private synchronized void markRecovered(NodeProcess node) {
        unrecoveredNodes.remove(node);
    }

    private void applyAction(Action action, NodeProcess node, @Nullable DiskImage image)
            throws IOException, InterruptedException {
        switch (action) {
            case PAUSE -> node.pause();
            case PARTITION -> network.isolateNode(node);
            case KILL, KILL_ALL, KILL_REGION -> node.kill();
            case STOP -> node.stop();
            case DRAIN, STALL_CLIENTS, RESET_CLIENTS, STALL_PLAYERS -> {}
            case WIPE_DISK -> {
                node.kill();
                node.wipeDisk();
            }
            case RESTORE_OLD_DISK -> {
                node.kill();
                node.waitUntilExited();
                Objects.requireNonNull(image).restore();
            }
        }
    }

    private void undoAction(Action action, NodeProcess node) throws IOException, InterruptedException {
        switch (action) {
            case PAUSE -> node.resume();
            case PARTITION -> network.reconnectNode(node);
            case KILL, KILL_ALL, KILL_REGION, WIPE_DISK, RESTORE_OLD_DISK, STOP -> node.restart();
            case DRAIN -> cluster.setDraining(node, false);
            case STALL_CLIENTS, RESET_CLIENTS, STALL_PLAYERS -> {}
        }
    }

    private CompletableFuture<Long> getFirstRulingNanos(int round) {
        return firstRulingNanosByRound.computeIfAbsent(round, _ -> new CompletableFuture<>());
    }

    private static void sleepUntil(long deadlineNanos) throws InterruptedException {
        Thread.sleep(Duration.ofNanos(deadlineNanos - System.nanoTime()));
    }

    /** Cancels the faults that have not started, undoes the active ones and stops the proxies. */
    @Override
    public void close() throws IOException {
        executor.shutdownNow();
        executor.close();
        network.close();
        cluster.close();
        DiskImage.emptyDirectory(imageRoot);
        Files.deleteIfExists(imageRoot);
    }
}
