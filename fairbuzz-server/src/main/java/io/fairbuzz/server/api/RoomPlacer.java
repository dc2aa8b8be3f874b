package io.fairbuzz.server.api;

import io.fairbuzz.server.cluster.ClusterView;
import io.fairbuzz.server.cluster.Member;
import io.fairbuzz.server.transport.MessageType;
import io.fairbuzz.server.transport.NodeTransport;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Assigns new rooms to shards in rotation. All nodes draw from the counter of the first available member, so the shards
 * differ by at most one room whichever nodes the host calls. The counter affects only balance: it is not stored, and a
 * node that cannot reach it uses its own. Thread-safe.
 */
final class RoomPlacer {
    private static final Duration COUNTER_TIMEOUT = Duration.ofSeconds(1);

    private final AtomicLong roomCount = new AtomicLong();
    private final ClusterView cluster;
    private final NodeTransport transport;

    /** Registers the handler of {@link MessageType#ROOM_ORDINAL}. */
    RoomPlacer(ClusterView cluster, NodeTransport transport) {
        this.cluster = cluster;
        this.transport = transport;
        transport.registerRequestHandler(
                MessageType.ROOM_ORDINAL,
                (_, _) -> CompletableFuture.completedFuture(ByteBuffer.allocate(Long.BYTES)
                        .putLong(roomCount.getAndIncrement())
                        .array()));
    }

    CompletableFuture<Integer> selectShard() {
        List<Integer> shards = cluster.getShardIdsForNewRooms();
        if (shards.isEmpty()) {
            throw new ApiException(ErrorCode.UNAVAILABLE, "no shard takes new rooms yet");
        }
        List<Member> members = cluster.getAvailableMembers();
        String counterNodeId = members.isEmpty()
                ? transport.getLocalNodeId()
                : members.getFirst().nodeId();
        return transport
                .request(counterNodeId, MessageType.ROOM_ORDINAL, new byte[0], COUNTER_TIMEOUT)
                .thenApply(reply -> ByteBuffer.wrap(reply).getLong())
                .exceptionally(_ -> transport.getLocalNodeId().hashCode() + roomCount.getAndIncrement())
                .thenApply(ordinal -> shards.get(Math.floorMod(ordinal, shards.size())));
    }
}
