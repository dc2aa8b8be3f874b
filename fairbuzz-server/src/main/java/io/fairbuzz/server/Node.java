package io.fairbuzz.server;

import io.fairbuzz.protocol.host.HostLimits;
import io.fairbuzz.server.api.HostApi;
import io.fairbuzz.server.api.http.NodeHealth;
import io.fairbuzz.server.auth.ClientSecurity;
import io.fairbuzz.server.auth.ClientSecurityConfig;
import io.fairbuzz.server.cluster.AutomaticDrain;
import io.fairbuzz.server.cluster.ClusterAgent;
import io.fairbuzz.server.cluster.ClusterIdentity;
import io.fairbuzz.server.cluster.ControlClient;
import io.fairbuzz.server.cluster.PeerAddresses;
import io.fairbuzz.server.cluster.PeerPreconnector;
import io.fairbuzz.server.cluster.heartbeat.NodeCapacity;
import io.fairbuzz.server.cluster.map.MapCache;
import io.fairbuzz.server.config.ClusterConfig;
import io.fairbuzz.server.config.ConfigException;
import io.fairbuzz.server.config.HostPort;
import io.fairbuzz.server.config.NodeConfig;
import io.fairbuzz.server.config.Settings;
import io.fairbuzz.server.gateway.ClientPort;
import io.fairbuzz.server.gateway.ClientPortOptions;
import io.fairbuzz.server.gateway.NodeEndpoints;
import io.fairbuzz.server.metrics.LagMeter;
import io.fairbuzz.server.metrics.LogSyncMeter;
import io.fairbuzz.server.metrics.NodeMetrics;
import io.fairbuzz.server.replication.ReplicationOptions;
import io.fairbuzz.server.replication.replica.RaftReplicationService;
import io.fairbuzz.server.shard.RoomClaimMigrator;
import io.fairbuzz.server.shard.RoomEraser;
import io.fairbuzz.server.shard.RosterMigrator;
import io.fairbuzz.server.shard.RoutingShardClient;
import io.fairbuzz.server.shard.ShardHost;
import io.fairbuzz.server.shard.StreamRouter;
import io.fairbuzz.server.storage.RocksStore;
import io.fairbuzz.server.transport.CertificateAuthority;
import io.fairbuzz.server.transport.MessageType;
import io.fairbuzz.server.transport.NettyNodeTransport;
import io.fairbuzz.server.transport.NodeCredentials;
import io.fairbuzz.server.transport.ProcessGenerations;
import io.fairbuzz.server.transport.ProtocolVersions;
import io.fairbuzz.server.warmup.CollectionScheduler;
import io.fairbuzz.server.warmup.NodeWarmUp;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Assembles the components of one node, and closes them in reverse order. */
public final class Node implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Node.class);

    /**
     * The client port opens after recovery, because reconnecting players would take the CPU that recovery needs. If
     * recovery waits for other nodes, it opens after this delay, to serve /healthz and the shards of other nodes.
     */
    private static final Duration MAX_CLIENT_PORT_DELAY = Duration.ofSeconds(6);

    /** Starts that fail this slowly never reach the start limit of {@code deploy/fairbuzz.service}. */
    private static final Duration LISTEN_ADDRESS_TIMEOUT = Duration.ofMinutes(1);

    private final NodeConfig config;
    private final ClusterConfig clusterConfig;
    private final ClientSecurityConfig securityConfig;
    private final ReplicationOptions replicationOptions;
    private final int eventLoopCount;
    private final int shardCount;
    private final int maxConnectionCount;
    private final boolean standbyEnabled;
    private final Duration shutdownTimeout;
    private final @Nullable Path scaleDownFile;
    private final Duration warmUpTimeLimit;
    private final int defaultRetentionSeconds;
    private final @Nullable String backupId;
    private final Duration erasureInterval;
    private final Deque<AutoCloseable> components = new ArrayDeque<>();
    private volatile @Nullable ClusterAgent agent;
    private volatile @Nullable AutomaticDrain automaticDrain;
    private volatile @Nullable NodeWarmUp warmUp;

    private Node(Settings settings) {
        config = NodeConfig.parse(settings);
        clusterConfig = ClusterConfig.parse(settings);
        backupId = settings.findValue("cluster.backup_id", ClusterConfig::parseBackupId)
                .orElse(null);
        securityConfig = ClientSecurityConfig.parse(settings);
        replicationOptions = ReplicationOptions.parse(settings);
        int processorCount = Runtime.getRuntime().availableProcessors();
        eventLoopCount = settings.getInt("client.event_loops", processorCount, 1, 1024);
        shardCount = settings.getInt(
                "node.shard_count",
                NodeCapacity.computeDefaultShardCount(processorCount),
                1,
                NodeCapacity.MAX_SHARD_COUNT);
        maxConnectionCount = settings.getInt(
                "client.max_connections",
                ClientPortOptions.computeDefaultMaxConnectionCount(shardCount * clusterConfig.replicationFactor()),
                1,
                Integer.MAX_VALUE);
        standbyEnabled = settings.getBoolean("client.offer_standby", true);
        shutdownTimeout = Duration.ofMillis(settings.getInt("node.shutdown_timeout_ms", 30_000, 0, 600_000));
        scaleDownFile = settings.findValue("node.scale_down_file", settings::resolvePath)
                .orElse(null);
        warmUpTimeLimit = Duration.ofMillis(settings.getInt("node.warm_up_ms", 6_000, 0, 600_000));
        defaultRetentionSeconds =
                settings.getInt("storage.retention_s", 0, HostLimits.MIN_RETENTION_S, HostLimits.MAX_RETENTION_S);
        erasureInterval = Duration.ofSeconds(settings.getInt("storage.erasure_interval_s", 3_600, 1, 30 * 86_400));
        settings.rejectUnknownKeys();
    }

    /**
     * Returns once both ports are bound; the node may still be joining the cluster.
     *
     * @param peerRoutes addresses to use in place of those that other nodes advertise, by node ID
     * @param beforeJoin takes the node before its replicas spend their shutdown tokens. {@link #close} then waits for this method
     */
    public static Node start(Settings settings, Map<String, HostPort> peerRoutes, Consumer<Node> beforeJoin)
            throws IOException {
        Node node = new Node(settings);
        TemporaryDirectory.requireExecutableFiles();
        Thread.ofPlatform().name("store-library-loader").daemon().start(RocksStore::loadLibrary);
        synchronized (node) {
            try {
                node.startComponents(peerRoutes, beforeJoin);
                return node;
            } catch (IOException | RuntimeException exception) {
                node.closeComponents();
                throw exception;
            }
        }
    }

    /**
     * Drains the node if {@code node.scale_down_file} exists. Then hands leadership and players to other nodes, for at most {@code
     * node.shutdown_timeout_ms}, and stops.
     */
    @Override
    public synchronized void close() {
        if (components.isEmpty()) {
            return;
        }
        LOGGER.info("Stopping node {}", config.nodeId());
        ClusterAgent runningAgent = agent;
        AutomaticDrain drain = automaticDrain;
        automaticDrain = null;
        try {
            if (drain != null) {
                drain.drainIfScaledDown();
            }
            agent = null;
            if (runningAgent != null) {
                runningAgent.transferLeadershipAndPlayers(shutdownTimeout);
            }
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
        closeComponents();
        LOGGER.info("Node {} has stopped", config.nodeId());
    }

    private void startComponents(Map<String, HostPort> peerRoutes, Consumer<Node> beforeJoin) throws IOException {
        InetSocketAddress clientAddress =
                ListenAddresses.waitForAddress("client.listen", config.clientListen(), LISTEN_ADDRESS_TIMEOUT);
        InetSocketAddress peerAddress =
                ListenAddresses.waitForAddress("peer.listen", config.peerListen(), LISTEN_ADDRESS_TIMEOUT);
        ClientSecurity security = addComponent(ClientSecurity.start(securityConfig, clientAddress.getAddress()));
        DataDirectoryLock directoryLock =
                addComponent(DataDirectoryLock.lockDirectory(config.dataDirectory(), config.nodeId()));
        PrometheusMeterRegistry meters =
                addComponent(new NodeMetrics(config.dataDirectory())).getRegistry();

        MapCache cluster = new MapCache(clusterConfig.firstShardId(), clusterConfig.fallbackUrls());
        PeerAddresses addresses = new PeerAddresses(cluster, clusterConfig.seeds(), peerRoutes);
        NodeCredentials credentials = loadCredentials();
        LOGGER.info("{}", credentials.describeTrust());
        ExecutorService generationWriter = addComponent(Executors.newSingleThreadExecutor(
                Thread.ofPlatform().name("generation-writer").daemon().factory()));
        NettyNodeTransport transport =
                addComponent(new NettyNodeTransport(credentials, addresses, config.peerSourceAddress(), meters));
        transport.setProcessCheck(config.peerAdvertise().toString(), addresses);
        transport.setGenerations(new ProcessGenerations(
                config.dataDirectory(),
                ProcessGenerations.formatKey(
                        config.nodeId(), config.peerAdvertise().toString()),
                Instant.now(),
                generationWriter,
                FatalError::halt));
        ClusterIdentity identity =
                new ClusterIdentity(config.dataDirectory(), config.nodeId(), transport::setClusterId);
        if (directoryLock.getFormat() < 2) {
            try {
                identity.migrateFromFormat1();
            } catch (IOException exception) {
                FatalError.halt(
                        "cannot migrate " + config.dataDirectory() + " to stored format 2: " + exception, exception);
            }
            directoryLock.raiseFormat(2);
        }
        // Until the cluster writes a later protocol version, the previous release can still take the directory back.
        directoryLock.raiseFormat(ProtocolVersions.SUPPORTED.min());
        cluster.addChangeListener(() -> directoryLock.raiseFormat(cluster.getProtocolVersion()));
        identity.verifyDirectory();
        ControlClient control = new ControlClient(clusterConfig, transport, cluster);
        RaftReplicationService replication =
                addComponent(new RaftReplicationService(transport, replicationOptions, meters));

        StreamRouter router = new StreamRouter(transport, cluster);
        CompletableFuture<ClientPort> openClientPort = new CompletableFuture<>();
        ShardHost shards = addComponent(new ShardHost(
                config.dataDirectory().resolve("shards"),
                replication,
                router,
                cluster,
                openClientPort::isDone,
                meters));
        boolean restarted = !shards.listStoredShards().isEmpty();
        RoutingShardClient shardClient = addComponent(new RoutingShardClient(transport, cluster, shards));
        addComponent(new PeerPreconnector(
                        config.nodeId(),
                        cluster::getMembers,
                        nodeId -> transport.send(nodeId, MessageType.PRECONNECT, new byte[0])))
                .start();
        addComponent(new RosterMigrator(shards, cluster, shardClient, config.nodeId()));
        addComponent(new RoomClaimMigrator(cluster, shardClient)).startPolling(shards, config.nodeId());
        addComponent(new RoomEraser(shards, cluster, shardClient, erasureInterval, meters));

        NodeHealth health = new NodeHealth(
                this::isReady,
                () -> openClientPort.isDone() && openClientPort.join().isAcceptingJoins(),
                this::isIsolated);
        HostApi hostApi = addComponent(new HostApi(
                shardClient, cluster, control, transport, security, meters, health, defaultRetentionSeconds, backupId));
        ClientPortOptions portOptions = new ClientPortOptions(
                clientAddress,
                eventLoopCount,
                maxConnectionCount,
                security.getTlsContextSupplier(),
                hostApi::configurePipeline,
                meters);

        // Runs after the agent has started its last replica, and before any closes.
        components.push(replication::prepareShutdown);
        ClusterAgent newAgent = addComponent(new ClusterAgent(
                config,
                clusterConfig,
                identity,
                cluster,
                addresses,
                control,
                transport,
                replication,
                new HostedServices(
                        shards,
                        security,
                        openClientPort,
                        this::isReady,
                        new LagMeter(meters),
                        new LogSyncMeter(meters),
                        new NodeCapacity(
                                ClientPortOptions.computeMaxPlayerCount(maxConnectionCount),
                                shardCount,
                                NodeCapacity.computeMaxMoveCount(eventLoopCount, portOptions.tlsContext() != null),
                                standbyEnabled))));
        transport.listen(peerAddress);
        beforeJoin.accept(this);
        newAgent.joinCluster();
        if (scaleDownFile != null) {
            automaticDrain = addComponent(AutomaticDrain.start(config.nodeId(), scaleDownFile, cluster, control));
        }
        newAgent.waitForRecovery(MAX_CLIENT_PORT_DELAY);
        ClientPort clientPort = addComponent(ClientPort.start(
                portOptions, router, security, new NodeEndpoints(cluster, config.nodeId(), standbyEnabled)));
        transport.addDisconnectListener(clientPort::onNodeDisconnected);
        openClientPort.complete(clientPort);
        addComponent(CollectionScheduler.start());
        // A node leads this early only after a full restart. Its seated players are then about to reconnect.
        int returningPlayerCount = newAgent.countLedSeats();
        warmUp = addComponent(NodeWarmUp.start(
                config.dataDirectory().resolve("warm-up"),
                restarted,
                warmUpTimeLimit,
                () -> Math.max(returningPlayerCount, clientPort.getPlayerConnectionCount())));
        agent = newAgent;
        LOGGER.info(
                "Node {} listens on {} for clients and on {} for nodes",
                config.nodeId(),
                config.clientListen(),
                config.peerListen());
    }

    private boolean isReady() {
        ClusterAgent runningAgent = agent;
        NodeWarmUp startedWarmUp = warmUp;
        return runningAgent != null && runningAgent.isReady() && startedWarmUp != null && startedWarmUp.isFinished();
    }

    private boolean isIsolated() {
        ClusterAgent runningAgent = agent;
        return runningAgent != null && runningAgent.isIsolated();
    }

    private NodeCredentials loadCredentials() {
        Path directory = config.peerTlsDirectory();
        try {
            if (!Files.exists(directory.resolve("node.crt"))) {
                return CertificateAuthority.load(directory).issue(config.nodeId());
            }
            NodeCredentials credentials = NodeCredentials.load(directory);
            if (!credentials.getNodeId().equals(config.nodeId())) {
                throw new ConfigException(
                        "node.id", config.nodeId(), "node.crt in " + directory + " names " + credentials.getNodeId());
            }
            return credentials;
        } catch (IOException exception) {
            throw new ConfigException("peer.tls_dir", directory, exception.toString());
        }
    }

    private <T extends AutoCloseable> T addComponent(T component) {
        components.push(component);
        return component;
    }

    private void closeComponents() {
        while (!components.isEmpty()) {
            try {
                components.pop().close();
            } catch (Exception exception) {
                LOGGER.error("Failed to close a component of node {}", config.nodeId(), exception);
            }
        }
    }
}
