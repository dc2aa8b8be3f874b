package io.fairbuzz.simulation;

import java.util.ArrayList;
import java.util.List;

/** 1 to 3 rooms, each with a host of its own. */
final class SeparateRooms implements Game {
    private final List<SimulatedRoom> rooms = new ArrayList<>();

    SeparateRooms(Cluster cluster, FaultInjector injector) {
        for (int remaining = cluster.simulator.random.nextInt(1, 4); remaining > 0; remaining--) {
            SimulatedRoom room = SimulatedRoom.drawRoom(cluster, injector, rooms.size());
            room.createRoom(room.host()::startQuestions);
            rooms.add(room);
        }
    }

    @Override
    public List<SimulatedRoom> getRooms() {
        return rooms;
    }

    @Override
    public boolean isFinished() {
        return rooms.stream().allMatch(room -> room.host().isFinished());
    }
}
