package io.fairbuzz.simulation;

import io.fairbuzz.core.host.HostRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/** A room with 1 to 14 players. */
record SimulatedRoom(RoomRecorder recorder, SimulatedHost host, List<SimulatedPlayer> players) {
    /** The player IDs contain {@code roomIndex}, and so differ between the rooms of a run. */
    static SimulatedRoom drawRoom(Cluster cluster, FaultInjector injector, int roomIndex) {
        return drawPlayers(
                new RoomRecorder(cluster, injector.faults, cluster.simulator.drawElement(RoomRecorder.SETTINGS)),
                injector,
                index -> "p" + roomIndex + (char) ('a' + index));
    }

    static SimulatedRoom drawPlayers(RoomRecorder room, FaultInjector injector, IntFunction<String> createPlayerId) {
        Cluster cluster = room.cluster;
        Simulator simulator = cluster.simulator;
        List<Node> gateways =
                simulator.drawBoolean(0.5) ? cluster.nodes : List.of(simulator.drawElement(cluster.nodes));
        List<SimulatedPlayer> players = new ArrayList<>();
        for (int remaining = simulator.random.nextInt(1, 15); remaining > 0; remaining--) {
            PlayerRecorder player = PlayerRecorder.drawPlayer(room, createPlayerId.apply(players.size()));
            room.players.add(player);
            players.add(new SimulatedPlayer(player, simulator.drawElement(gateways), Simulation.FAULT_PHASE_MICROS));
        }
        return new SimulatedRoom(room, new SimulatedHost(room, injector::areFaultsOver), players);
    }

    /** Creates the room, starts its players, and then runs {@code onCreated}. */
    void createRoom(Runnable onCreated) {
        host.sendRequest(new HostRequest.CreateRoom(recorder.id, recorder.settings), _ -> {
            players.forEach(SimulatedPlayer::start);
            onCreated.run();
        });
    }

    boolean arePlayersResponsive() {
        return recorder.players.stream().allMatch(PlayerRecorder::isResponsive);
    }
}
