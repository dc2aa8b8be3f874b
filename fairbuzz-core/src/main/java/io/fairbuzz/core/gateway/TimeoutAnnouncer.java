package io.fairbuzz.core.gateway;

import io.fairbuzz.core.codec.NodeProtocol;
import io.fairbuzz.core.stream.GatewayPacket.ExtendedTimeouts;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Tells every replica of a shard that this gateway's clients dial later than usual. Followers are told too, because this
 * node may be the primary whose freeze makes one of them wait for those clients. Uses service time.
 */
final class TimeoutAnnouncer {
    private static final long INTERVAL_MICROS = 5_000_000;
    private static final ExtendedTimeouts NO_EXTENSION = new ExtendedTimeouts(0, 0);

    private final ShardNetwork network;
    private final int shard;
    private final StreamSender sender;
    private long nextCheckAt = Long.MIN_VALUE;
    private long checkedEpoch;
    private ExtendedTimeouts checkedTimeouts = NO_EXTENSION;

    TimeoutAnnouncer(ShardNetwork network, int shard, StreamSender sender) {
        this.network = network;
        this.shard = shard;
        this.sender = sender;
    }

    /** A {@code large} gateway may extend the timeouts of further connections after this call. */
    void sendDueAnnouncement(
            boolean large, ExtendedTimeouts timeouts, Collection<PlayerSession> sessions, long serviceTime) {
        boolean changed = large != sender.extendingTimeouts
                || timeouts.pingExtensionMicros() > checkedTimeouts.pingExtensionMicros()
                || timeouts.soleConnectionExtensionMicros() > checkedTimeouts.soleConnectionExtensionMicros()
                || sender.getEpoch() != checkedEpoch;
        if ((!changed && serviceTime < nextCheckAt) || network.getProtocolVersion() < NodeProtocol.VERSION_6) {
            return;
        }
        nextCheckAt = serviceTime + INTERVAL_MICROS;
        checkedEpoch = sender.getEpoch();
        checkedTimeouts = timeouts;
        sender.extendingTimeouts = large;
        if (large || !timeouts.equals(NO_EXTENSION) || sessions.stream().anyMatch(PlayerSession::hasExtendedTimeouts)) {
            Set<String> nodeIds = new LinkedHashSet<>(network.getReplicas(shard));
            String primary = sender.getPrimary();
            if (primary != null) {
                nodeIds.add(primary); // The cached shard map may lack it.
            }
            nodeIds.forEach(nodeId -> network.sendPacket(nodeId, shard, timeouts));
        }
    }
}
