package io.fairbuzz.simulation;

import io.fairbuzz.core.model.RoomIds;
import io.fairbuzz.core.model.ShowDefinition;
import java.util.ArrayList;
import java.util.List;

/** A show of 2 to 4 visible rooms, some of which share a player ID, or a huge game with as many partitions. */
final class SimulatedShow implements Game {
    private static final String SHARED_PLAYER_ID = "twice";

    private final List<SimulatedRoom> rooms = new ArrayList<>();
    private final ShowRecorder recorder;
    private final ShowHost host;

    SimulatedShow(Cluster cluster, FaultInjector injector) {
        Simulator simulator = cluster.simulator;
        boolean hidesRooms = simulator.drawBoolean(0.4);
        int rootShard = simulator.random.nextInt(cluster.membersByShard.size());
        String showId = RoomIds.createShowId(rootShard, simulator.random);
        var settings = simulator.drawElement(RoomRecorder.SETTINGS);
        List<RoomRecorder> recorders = new ArrayList<>();
        for (int remaining = simulator.random.nextInt(2, 5); remaining > 0; remaining--) {
            recorders.add(new RoomRecorder(
                    cluster,
                    injector.faults,
                    settings,
                    hidesRooms ? RoomIds::createPartitionId : RoomIds::createRoomId));
        }
        var show = new ShowDefinition(
                showId, recorders.stream().map(room -> room.id).toList(), hidesRooms ? 40 : 0);
        for (RoomRecorder room : recorders) {
            boolean sharesPlayer = !hidesRooms && simulator.drawBoolean(0.5);
            String prefix = "p" + rooms.size();
            rooms.add(SimulatedRoom.drawPlayers(
                    room,
                    injector,
                    index -> sharesPlayer && index == 0
                            ? SHARED_PLAYER_ID
                            : createPlayerId(show, room.id, prefix + (char) ('a' + index))));
        }
        simulator.incrementCounter(hidesRooms ? "show.huge_game" : "show.visible_rooms");
        recorder = new ShowRecorder(cluster, show, rootShard, recorders);
        host = new ShowHost(cluster, injector, recorder, rooms);
        Callbacks.runConcurrently(rooms, SimulatedRoom::createRoom, host::createShow);
    }

    @Override
    public List<SimulatedRoom> getRooms() {
        return rooms;
    }

    @Override
    public boolean isFinished() {
        return host.isFinished();
    }

    @Override
    public void checkHistory() {
        recorder.checkHistory();
    }

    /** In a huge game, a player's ID determines the partition. */
    private static String createPlayerId(ShowDefinition show, String roomId, String prefix) {
        int suffix = 0;
        while (show.isPartitioned() && !show.selectPartition(prefix + suffix).equals(roomId)) {
            suffix++;
        }
        return prefix + suffix;
    }
}
