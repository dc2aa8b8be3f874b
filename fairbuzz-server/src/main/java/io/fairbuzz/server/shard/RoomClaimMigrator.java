package io.fairbuzz.server.shard;

import io.fairbuzz.core.archive.RoomClaim;
import io.fairbuzz.core.archive.RoomStore;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.model.RoomIds;
import io.fairbuzz.server.cluster.map.ClusterView;
import java.util.ArrayList;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the idempotency keys that a release before 0.4.0 stored only in the first writable shard to the shards of their rooms, where
 * they outlast its recovery. That shard's leader does so once, and a successor starts an unfinished pass again.
 */
public final class RoomClaimMigrator implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(RoomClaimMigrator.class);
    private static final long POLL_INTERVAL_MILLIS = 250;
    private static final int PAGE_SIZE = 128;

    /** The key of the claim that records a finished pass. */
    private static final String COMPLETION_KEY_HASH = "00";

    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("claim-migrator").daemon().factory());
    private final ClusterView cluster;
    private final ShardClient client;

    private String afterKeyHash = "";
    private boolean finished;

    public RoomClaimMigrator(ClusterView cluster, ShardClient client) {
        this.cluster = cluster;
        this.client = client;
    }

    public void startPolling(ShardHost host, String localNodeId) {
        executor.scheduleWithFixedDelay(
                () -> pollFirstShard(host, localNodeId),
                POLL_INTERVAL_MILLIS,
                POLL_INTERVAL_MILLIS,
                TimeUnit.MILLISECONDS);
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }

    private void pollFirstShard(ShardHost host, String localNodeId) {
        if (finished) {
            return;
        }
        int shard = cluster.getShardIds().stream()
                .filter(id -> !cluster.isReadOnly(id))
                .findFirst()
                .orElse(-1);
        HostedReplica hosted = host.findReplica(shard);
        try {
            if (hosted != null && localNodeId.equals(hosted.getLog().getLeader())) {
                hosted.getLog()
                        .confirmRead()
                        .thenRunAsync(() -> {}, hosted.thread)
                        .orTimeout(10, TimeUnit.SECONDS)
                        .join();
                finished = !copyNextPage(shard, hosted.archive.getRooms());
            }
        } catch (RuntimeException exception) {
            LOGGER.debug("The migration of the idempotency keys will be retried: {}", exception.toString());
        }
    }

    /** Blocks, and returns false once no claim of {@code rooms}, the store of {@code firstShard}, remains. Throws if a shard refuses. */
    public boolean copyNextPage(int firstShard, RoomStore rooms) {
        if (rooms.findClaim(COMPLETION_KEY_HASH) != null) {
            return false;
        }
        SequencedMap<String, RoomClaim> claims = rooms.listClaims(afterKeyHash, PAGE_SIZE);
        if (claims.isEmpty()) {
            storeClaim(firstShard, COMPLETION_KEY_HASH, new RoomClaim("", COMPLETION_KEY_HASH))
                    .join();
            return false;
        }
        List<CompletableFuture<Void>> writes = new ArrayList<>();
        claims.forEach((keyHash, claim) -> {
            int roomShard = RoomIds.parseShard(claim.roomId());
            if (RoomClaim.isIdempotencyKeyHash(keyHash)
                    && roomShard > firstShard
                    && !cluster.getReplicas(roomShard).isEmpty()) {
                writes.add(storeClaim(roomShard, keyHash, claim));
            }
        });
        CompletableFuture.allOf(writes.toArray(CompletableFuture<?>[]::new)).join();
        afterKeyHash = claims.sequencedKeySet().getLast();
        return true;
    }

    private CompletableFuture<Void> storeClaim(int shard, String keyHash, RoomClaim claim) {
        return client.sendRequest(shard, new HostRequest.ClaimRoomId(keyHash, claim))
                .thenAccept(reply -> {
                    if (!(reply instanceof HostReply.Claimed)) {
                        throw new IllegalStateException("shard=" + shard + " refused a claim: " + reply);
                    }
                });
    }
}
