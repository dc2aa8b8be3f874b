package io.fairbuzz.server.shard;

import io.fairbuzz.core.codec.NodeProtocol;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.server.cluster.ClusterView;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the {@link io.fairbuzz.core.archive.RosterMigration} of the shards that this node leads, and notes its end on each replica. */
public final class RosterMigrator implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(RosterMigrator.class);
    private static final long POLL_INTERVAL_SECONDS = 2;
    /** Bounds the migration's share of a shard's log. */
    private static final int MAX_PAGES_PER_POLL = 32;

    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("roster-migrator").daemon().factory());
    private final ShardHost host;
    private final ClusterView cluster;
    private final ShardClient client;
    private final String localNodeId;

    public RosterMigrator(ShardHost host, ClusterView cluster, ShardClient client, String localNodeId) {
        this.host = host;
        this.cluster = cluster;
        this.client = client;
        this.localNodeId = localNodeId;
        executor.scheduleWithFixedDelay(
                () -> cluster.getShardIds().forEach(this::pollReplica),
                POLL_INTERVAL_SECONDS,
                POLL_INTERVAL_SECONDS,
                TimeUnit.SECONDS);
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }

    private void pollReplica(int shard) {
        HostedReplica hosted = host.findReplica(shard);
        if (hosted == null || cluster.getProtocolVersion() < NodeProtocol.VERSION_3) {
            return;
        }
        try {
            for (int pageCount = 0; pageCount < MAX_PAGES_PER_POLL && !hosted.migrated; pageCount++) {
                // The replicas of a restored shard have imported the same roster.
                if (hosted.readOnly || hosted.archive.getRosterMigration().isFinished()) {
                    hosted.migrated = true;
                } else if (!localNodeId.equals(hosted.environment.findLeader())
                        || client.sendRequest(shard, new HostRequest.MigrateRoster())
                                        .join()
                                instanceof HostReply.Failure) {
                    return;
                }
            }
        } catch (RuntimeException exception) {
            LOGGER.warn("The roster migration of shard {} will be retried: {}", shard, exception.toString());
        }
    }
}
