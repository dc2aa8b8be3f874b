package io.fairbuzz.server.replication;

import io.fairbuzz.server.transport.MessageType;
import io.fairbuzz.server.transport.NodeTransport;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * An operator's statement that nodes will never return with their data. Replicas stop waiting for them, which loses
 * any entry that only those nodes hold.
 *
 * @param groupId the only group to recover, or null for every group on the receiving node
 */
public record RecoveryOverride(
        List<String> lostNodes, @Nullable String groupId) {
    /** The effect on one replica. */
    public record Outcome(String groupId, boolean succeeded, String description) {}

    /** Sends the override to the node at {@code address}, which returns one outcome for each of its replicas. */
    public CompletableFuture<List<Outcome>> sendTo(NodeTransport transport, InetSocketAddress address) {
        return transport
                .requestAddress(
                        address, MessageType.RAFT_OVERRIDE, RecoveryMessages.encode(this), Duration.ofSeconds(30))
                .thenApply(payload -> List.of(RecoveryMessages.decode(payload, Outcome[].class)));
    }
}
