package io.fairbuzz.server.api;

import io.fairbuzz.server.api.calls.SchedulingShardClient;
import io.fairbuzz.server.api.calls.ShardCalls;
import io.fairbuzz.server.api.http.AuditLog;
import io.fairbuzz.server.api.http.BulkScheduler;
import io.fairbuzz.server.api.http.HttpConnection;
import io.fairbuzz.server.api.http.NodeHealth;
import io.fairbuzz.server.api.http.ReadThrottle;
import io.fairbuzz.server.api.http.RequestBody;
import io.fairbuzz.server.api.http.RequestDispatcher;
import io.fairbuzz.server.api.http.Route;
import io.fairbuzz.server.api.http.Router;
import io.fairbuzz.server.api.rooms.EndpointSelector;
import io.fairbuzz.server.api.rooms.RestoredShards;
import io.fairbuzz.server.api.rooms.RoomClaims;
import io.fairbuzz.server.api.rooms.RoomPlacer;
import io.fairbuzz.server.api.rooms.TokenIssuer;
import io.fairbuzz.server.api.show.ShowCreator;
import io.fairbuzz.server.api.show.ShowResults;
import io.fairbuzz.server.api.show.ShowService;
import io.fairbuzz.server.auth.ClientSecurity;
import io.fairbuzz.server.cluster.ClusterAdmin;
import io.fairbuzz.server.cluster.map.ClusterView;
import io.fairbuzz.server.memory.ConnectionBudget;
import io.fairbuzz.server.memory.MemoryLimits;
import io.fairbuzz.server.memory.RatePacer;
import io.fairbuzz.server.shard.ShardClient;
import io.fairbuzz.server.transport.NodeTransport;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.timeout.IdleStateHandler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Everything that a node serves over HTTP, apart from the players' WebSocket. */
public final class HostApi implements AutoCloseable {
    private static final int IDLE_TIMEOUT_SECONDS = 75;
    private static final long UPLOAD_BYTES_PER_SECOND = 128L << 20;
    private static final int MAX_WORKER_COUNT = 4;

    private final ExecutorService workers;
    private final RatePacer uploadPacer = new RatePacer(UPLOAD_BYTES_PER_SECOND);
    private final AuditLog auditLog = new AuditLog();
    private final List<Route> routes = new ArrayList<>();
    private final HttpConnection.Services connectionServices;

    /** {@code defaultRetentionSeconds} is 0 to keep rooms for ever. A non-null {@code backupId} names the only backup that may be restored. */
    public HostApi(
            ShardClient shardClient,
            ClusterView cluster,
            ClusterAdmin admin,
            NodeTransport transport,
            ClientSecurity security,
            PrometheusMeterRegistry registry,
            NodeHealth health,
            int defaultRetentionSeconds,
            @Nullable String backupId) {
        this(
                shardClient,
                cluster,
                admin,
                transport,
                security,
                registry,
                health,
                defaultRetentionSeconds,
                backupId,
                MemoryLimits.DEFAULT);
    }

    HostApi(
            ShardClient shardClient,
            ClusterView cluster,
            ClusterAdmin admin,
            NodeTransport transport,
            ClientSecurity security,
            PrometheusMeterRegistry registry,
            NodeHealth health,
            int defaultRetentionSeconds,
            @Nullable String backupId,
            MemoryLimits limits) {
        int workerCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, MAX_WORKER_COUNT);
        // RequestDispatcher's limits bound the queue. Only a task that follows close() is discarded.
        workers = new ThreadPoolExecutor(
                workerCount,
                workerCount,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().name("api-worker-", 0).daemon().factory(),
                new ThreadPoolExecutor.DiscardPolicy());
        BulkScheduler bulkScheduler = new BulkScheduler(workers, 3, 1_000, limits.bulkAllocationBytesPerSecond());
        BulkScheduler questionScheduler = new BulkScheduler(workers, 16, 10_000, Long.MAX_VALUE);
        ShardCalls shards = new ShardCalls(
                new SchedulingShardClient(
                        shardClient, bulkScheduler, questionScheduler, limits.createPageBudget(), workers),
                cluster,
                admin);
        routes.addAll(new QuestionRoutes(shards, workers).getRoutes());
        RestoredShards restoredShards = new RestoredShards(shards, cluster, workers);
        RoomPlacer placer = new RoomPlacer(cluster, admin, workers);
        routes.addAll(
                new RoomRoutes(shards, restoredShards, cluster, placer, defaultRetentionSeconds, workers).getRoutes());
        routes.addAll(new PlayerRoutes(shards, cluster, placer, security, workers).getRoutes());
        routes.addAll(new JudgementRoutes(shards, workers).getRoutes());
        routes.addAll(new StandingsRoutes(shards, workers).getRoutes());
        routes.addAll(new WaitRoutes(shards, workers).getRoutes());
        routes.addAll(new CertificateRoutes(shards, security, workers).getRoutes());
        routes.addAll(new BulkOpeningRoutes(shards, workers).getRoutes());
        routes.addAll(new ReleaseRoutes(shards, workers).getRoutes());
        Announcements announcements = new Announcements(shards, workers);
        routes.addAll(new MediaRoutes(shards, announcements, workers).getRoutes());
        routes.addAll(new MessageRoutes(shards, announcements).getRoutes());
        TokenIssuer tokens = new TokenIssuer(placer, new EndpointSelector(cluster), security);
        routes.addAll(new JoinRoutes(shards, tokens, workers).getRoutes());
        ShowCreator showCreator =
                new ShowCreator(shards, new RoomClaims(shards, restoredShards, cluster), placer, workers);
        ShowService shows = new ShowService(shards, placer, tokens, workers);
        routes.addAll(
                new ShowRoutes(shards, cluster, showCreator, shows, announcements, defaultRetentionSeconds, workers)
                        .getRoutes());
        routes.addAll(
                new ShowQuestionRoutes(shards, shows, new ShowResults(shards, workers), security, workers).getRoutes());
        routes.addAll(new FeedRoutes(shards, cluster, workers).getRoutes());
        routes.addAll(new OperatorRoutes(
                        transport.getLocalNodeId(),
                        shardClient,
                        cluster,
                        admin,
                        restoredShards,
                        registry,
                        health,
                        workers)
                .getRoutes());
        routes.addAll(new BackupRoutes(shards, restoredShards, cluster, backupId).getRoutes());
        routes.addAll(new ArchiveRoutes(shards, cluster).getRoutes());
        routes.addAll(new KeyRoutes(security, cluster, admin, workers).getRoutes());
        security.setRevocationSource(cluster::getRevokedKeys);
        routes.addAll(new PageRoutes(cluster::getProtocolVersion, workers).getRoutes());
        Gauge.builder("fairbuzz.ready", () -> health.isReady().getAsBoolean() ? 1 : 0)
                .description("1 if the node is ready, else 0")
                .register(registry);
        security.registerMeters(registry);
        connectionServices = new HttpConnection.Services(
                new Router(routes, security, cluster::hasMap),
                new RequestDispatcher(workers, bulkScheduler, transport::isClaimedByOtherCluster, registry),
                auditLog,
                new RequestBody.Budget(limits.requestBodyBytes(), new AtomicLong()),
                new ConnectionBudget("anonymous_responses", limits.anonymousResponseBytes(), registry),
                new ConnectionBudget("host_responses", limits.hostResponseBytes(), registry));
    }

    /** Appends the handlers of one connection to a {@code pipeline} that ends with an {@code HttpServerCodec}. */
    public void configurePipeline(ChannelPipeline pipeline) {
        pipeline.addLast(
                new FlushConsolidationHandler(FlushConsolidationHandler.DEFAULT_EXPLICIT_FLUSH_AFTER_FLUSHES, true),
                new IdleStateHandler(0, IDLE_TIMEOUT_SECONDS, 0),
                new ReadThrottle(uploadPacer),
                new HttpConnection(connectionServices));
    }

    /** Sends the lines of the audit trail to {@code output} instead of the node's log. */
    public void setAuditOutput(Consumer<String> output) {
        auditLog.setOutput(output);
    }

    List<Route> getRoutes() {
        return List.copyOf(routes);
    }

    @Override
    public void close() {
        workers.shutdown();
        auditLog.close();
    }
}
