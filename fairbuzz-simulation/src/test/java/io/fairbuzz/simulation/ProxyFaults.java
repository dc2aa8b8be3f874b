package io.fairbuzz.simulation;

import io.fairbuzz.loadtest.check.ServiceFaults;
import java.util.List;

/** Stalls or resets client connections. What is no {@link ServiceFaults service fault} is recorded as link delay. */
final class ProxyFaults {
    private ProxyFaults() {}

    static void injectFault(Fault fault, Simulator simulator) {
        double probability = simulator.drawElement(List.of(0.2, 0.5, 1.0, 1.0));
        for (Node node : fault.nodes()) {
            List<ClientSocket> sockets =
                    node.process.sockets.stream().map(socket -> socket.client).toList();
            List<ClientSocket> hitSockets = sockets.stream()
                    .filter(_ -> simulator.drawBoolean(probability))
                    .toList();
            long hitCount = countWorkingConnections(hitSockets);
            double share = hitCount < ServiceFaults.MIN_CONNECTION_COUNT
                    ? 0
                    : (double) hitCount / countWorkingConnections(sockets);
            simulator.traceEvent(() -> fault.kind() + " hits " + hitSockets + " with share=" + share);
            if (fault.kind() == Fault.Kind.RESET_CLIENTS) {
                hitSockets.forEach(socket -> resetSocket(socket, fault, share));
            } else if (probability == 1) {
                node.clientsBlockedUntil = Math.max(node.clientsBlockedUntil, fault.endedAt());
                hitSockets.forEach(socket -> stallSocket(socket, fault, share, false));
            } else {
                hitSockets.forEach(socket -> stallSocket(socket, fault, share, !socket.isJoined()));
            }
        }
    }

    private static long countWorkingConnections(List<ClientSocket> sockets) {
        return sockets.stream()
                .filter(socket -> socket.isJoined() && socket.player.isResponsive())
                .count();
    }

    private static void resetSocket(ClientSocket socket, Fault fault, double share) {
        if (socket.isOpen() && !ServiceFaults.includesReset(share)) {
            socket.player.record.recordProxyReset(fault.startedAt(), socket.player.link.kind.maxRoundTripMicros);
        }
        socket.reset();
    }

    /** {@code isReplacement} is true if a partial stall hits a connection that is still being set up. */
    private static void stallSocket(ClientSocket socket, Fault fault, double share, boolean isReplacement) {
        if (socket.isOpen()
                && (isReplacement || !ServiceFaults.includesStall(share, fault.endedAt() - fault.startedAt()))) {
            socket.player.recordProxyStall(fault.startedAt(), fault.endedAt() + ClientSocket.MAX_RETRANSMIT_MICROS);
        }
        socket.stalledUntil = Math.max(socket.stalledUntil, fault.endedAt());
    }
}
