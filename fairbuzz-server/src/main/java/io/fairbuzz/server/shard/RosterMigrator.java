package io.fairbuzz.server.shard;

import io.fairbuzz.core.archive.RosterMerge;
import io.fairbuzz.core.archive.RosterPage;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.server.cluster.map.ClusterView;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the pages of this node's replicas for their {@link RosterMerge}, and notes its end on each replica. */
public final class RosterMigrator implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(RosterMigrator.class);
    private static final long POLL_INTERVAL_SECONDS = 2;
    private static final long APPLY_TIMEOUT_SECONDS = 10;
    /** Bounds the migration's share of a shard's log. */
    private static final int MAX_PAGES_PER_POLL = 32;

    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("roster-migrator").daemon().factory());
    private final ShardHost host;
    private final ClusterView cluster;
    private final ShardClient client;
    private final String localNodeId;

    /** By shard, the key of the last logged entry. */
    private final Map<Integer, byte[]> afterKeys = new HashMap<>();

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
        if (hosted == null) {
            afterKeys.remove(shard);
            return;
        }
        try {
            for (int pageCount = 0; pageCount < MAX_PAGES_PER_POLL && !hosted.migrated; pageCount++) {
                if (hosted.archive.getRosterMerge().isFinished()) {
                    hosted.migrated = true;
                } else if (!logNextPage(shard, hosted)) {
                    return;
                }
            }
        } catch (RuntimeException exception) {
            LOGGER.warn("The roster migration of shard {} will be retried: {}", shard, exception.toString());
        }
    }

    /** Returns whether a page was committed and applied here. */
    private boolean logNextPage(int shard, HostedReplica hosted) {
        List<String> replicaNodeIds = cluster.getReplicas(shard);
        if (hosted.getLog().isRecovering()
                || hosted.environment.findLeader() == null
                || !replicaNodeIds.contains(localNodeId)) {
            return false;
        }
        RosterPage page = hosted.archive
                .getRosterMerge()
                .readNextPage(afterKeys.getOrDefault(shard, new byte[0]), localNodeId, replicaNodeIds);
        if (page == null
                || client.sendRequest(shard, new HostRequest.MergeRoster(page)).join() instanceof HostReply.Failure) {
            return false;
        }
        if (!page.entries().isEmpty()) {
            afterKeys.put(shard, page.entries().getLast().key());
        }
        hosted.getLog()
                .confirmRead()
                .thenRunAsync(() -> {}, hosted.thread)
                .orTimeout(APPLY_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .join();
        return true;
    }
}
