package io.fairbuzz.simulation;

import io.fairbuzz.client.player.Connection;
import io.fairbuzz.loadtest.check.ServiceFaults;
import io.fairbuzz.protocol.player.CloseCodes;
import java.util.List;

/** Stalls or resets client connections. What is no {@link ServiceFaults service fault} is recorded as link delay. */
final class ProxyFaults {
    /** The presumed 40 s, less one connection attempt. */
    private static final long MAX_PRESUMED_OUTAGE_MICROS = 32_000_000;

    private ProxyFaults() {}

    static void injectFault(Fault fault, Simulator simulator) {
        double probability = simulator.drawElement(List.of(0.2, 0.5, 1.0, 1.0));
        ProxyStall.Direction direction = simulator.drawElement(List.of(ProxyStall.Direction.values()));
        if (fault.kind() == Fault.Kind.STALL_CLIENTS) {
            simulator.incrementCounter("stall." + direction);
        }
        int closeCode = simulator.drawBoolean(0.7) ? Connection.ABNORMAL_CLOSURE : CloseCodes.GOING_AWAY;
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
            simulator.traceEvent(
                    () -> fault.kind() + " hits " + hitSockets + " with share=" + share + " direction=" + direction);
            if (fault.kind() == Fault.Kind.RESET_CLIENTS) {
                hitSockets.forEach(socket -> resetSocket(socket, fault, share, closeCode));
            } else if (probability == 1) {
                node.proxyStall.extendStall(direction, fault.endedAt());
                recordLongStallOfLastClient(node.cluster, fault);
            } else {
                hitSockets.forEach(socket -> stallSocket(socket, fault, direction));
            }
        }
    }

    /** The silence of the only client may be its departure, so an outage is presumed for a limited time. A longer one is link delay. */
    private static void recordLongStallOfLastClient(Cluster cluster, Fault fault) {
        List<PlayerRecorder> players = cluster.nodes.stream()
                .flatMap(node -> node.process.sockets.stream())
                .map(socket -> socket.client.player)
                .distinct()
                .toList();
        if (players.size() == 1 && fault.endedAt() - fault.startedAt() > MAX_PRESUMED_OUTAGE_MICROS) {
            players.getFirst()
                    .recordProxyStall(fault.startedAt(), fault.endedAt() + ClientSocket.MAX_RETRANSMIT_MICROS);
        }
    }

    private static long countWorkingConnections(List<ClientSocket> sockets) {
        return sockets.stream()
                .filter(socket -> socket.isJoined() && socket.player.isResponsive())
                .count();
    }

    private static void resetSocket(ClientSocket socket, Fault fault, double share, int closeCode) {
        if (socket.isOpen() && !ServiceFaults.includesReset(share)) {
            socket.player.record.recordProxyReset(fault.startedAt(), socket.player.link.kind.maxRoundTripMicros);
        }
        socket.reset(closeCode);
    }

    /** A partial stall is link delay for a connection that is still being set up, and if it holds a standby and its main connection. */
    private static void stallSocket(ClientSocket socket, Fault fault, ProxyStall.Direction direction) {
        socket.stall.extendStall(direction, fault.endedAt());
        boolean isJoining = socket.isOpen() && !socket.isJoined() && !socket.standby;
        List<ClientSocket> joined =
                socket.player.sockets.stream().filter(ClientSocket::isJoined).toList();
        boolean holdsEveryPath = socket.isJoined()
                && joined.stream().anyMatch(other -> other.standby)
                && joined.stream().allMatch(other -> other.stall.isActive(fault.startedAt()));
        if (isJoining || holdsEveryPath) {
            socket.player.recordProxyStall(fault.startedAt(), fault.endedAt() + ClientSocket.MAX_RETRANSMIT_MICROS);
        }
    }
}
