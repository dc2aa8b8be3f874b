package io.fairbuzz.server.cluster;

import io.fairbuzz.server.cluster.map.Assignment;
import io.fairbuzz.server.cluster.map.ClusterMap;
import io.fairbuzz.server.config.ClusterConfig;
import io.fairbuzz.server.config.HostPort;
import io.fairbuzz.server.config.Seed;
import io.fairbuzz.server.transport.MessageType;
import io.fairbuzz.server.transport.NodeTransport;
import java.util.List;
import java.util.stream.Stream;

/**
 * Tells founders outside the control group that the cluster exists. No node needs to contact them otherwise, so with empty
 * disks they would form another. See journal/bugs/second-founding.md.
 */
final class FounderNotifier {
    private FounderNotifier() {}

    /** Sends {@code heartbeat} to them if this node is a control member, and no available founder is one. Does not block. */
    static void notifyFounders(ClusterConfig config, ClusterMap map, NodeTransport transport, byte[] heartbeat) {
        List<String> controlNodeIds = map.getHosts(Assignment.CONTROL_GROUP);
        if (!controlNodeIds.contains(transport.getLocalNodeId())
                || config.founders().stream()
                        .anyMatch(nodeId -> controlNodeIds.contains(nodeId) && map.isAvailable(nodeId))) {
            return;
        }
        for (String nodeId : config.founders()) {
            if (map.findMember(nodeId) == null) {
                // A timeout of a request to a node ID would count as a fault of the cluster, for as long as the machine
                // is gone.
                for (HostPort address : listAddresses(config, map, nodeId)) {
                    transport.requestAddress(
                            address.toUnresolvedAddress(), MessageType.CONTROL, heartbeat, ControlClient.ADMIN_TIMEOUT);
                }
            } else if (!controlNodeIds.contains(nodeId)) {
                transport.request(nodeId, MessageType.CONTROL, heartbeat, ControlClient.ADMIN_TIMEOUT);
            }
        }
    }

    private static List<HostPort> listAddresses(ClusterConfig config, ClusterMap map, String nodeId) {
        return Stream.concat(
                        Stream.ofNullable(map.founderAddresses.get(nodeId)),
                        config.seeds().stream()
                                .filter(seed -> seed.nodeId().equals(nodeId))
                                .map(Seed::peerAddress))
                .distinct()
                .toList();
    }
}
