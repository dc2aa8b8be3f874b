package io.fairbuzz.simulation;

import io.fairbuzz.client.player.Connection;
import io.fairbuzz.loadtest.check.ServiceFaults;
import io.fairbuzz.protocol.player.CloseCodes;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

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
        Set<PlayerRecorder> partlyStalledPlayers = new LinkedHashSet<>();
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
                hitSockets.stream()
                        .filter(ClientSocket::isJoined)
                        .forEach(socket -> partlyStalledPlayers.add(socket.player));
            }
        }
        partlyStalledPlayers.forEach(player -> recordStallOfEveryPath(player, fault));
    }

    /** The silence of the only client may be its departure, so an outage is presumed for a limited time. A longer one is link delay. */
    private static void recordLongStallOfLastClient(Cluster cluster, Fault fault) {
        List<PlayerRecorder> players = cluster.nodes.stream()
                .flatMap(node -> node.process.sockets.stream())
                .map(socket -> socket.client.player)
                .distinct()
                .toList();
        if (players.size() == 1 && fault.endedAt() - fault.startedAt() > MAX_PRESUMED_OUTAGE_MICROS) {
            recordLinkDelay(players.getFirst(), fault);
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

    /** A partial stall is link delay for a connection that is still being set up. */
    private static void stallSocket(ClientSocket socket, Fault fault, ProxyStall.Direction direction) {
        socket.stall.extendStall(direction, fault.endedAt());
        if (socket.isOpen() && !socket.isJoined() && !socket.standby) {
            recordLinkDelay(socket.player, fault);
        }
    }

    /** A stall of a standby and its main connection is link delay, unless it holds enough main connections for an alarm. */
    private static void recordStallOfEveryPath(PlayerRecorder player, Fault fault) {
        List<ClientSocket> joined =
                player.sockets.stream().filter(ClientSocket::isJoined).toList();
        if (joined.stream().anyMatch(socket -> socket.standby)
                && joined.stream().allMatch(socket -> socket.stall.isActive(fault.startedAt()))
                && joined.stream().noneMatch(socket -> !socket.standby && expectsAlarm(socket.node, fault))) {
            recordLinkDelay(player, fault);
        }
    }

    private static boolean expectsAlarm(Node node, Fault fault) {
        return node.process.sockets.stream()
                        .map(socket -> socket.client)
                        .filter(socket -> socket.isJoined()
                                && !socket.standby
                                && socket.player.isResponsive()
                                && socket.stall.isActive(fault.startedAt()))
                        .map(socket -> socket.player)
                        .distinct()
                        .count()
                >= ServiceFaults.MIN_CONNECTION_COUNT;
    }

    private static void recordLinkDelay(PlayerRecorder player, Fault fault) {
        player.recordProxyStall(fault.startedAt(), fault.endedAt() + ClientSocket.MAX_RETRANSMIT_MICROS);
    }
}
