package io.fairbuzz.cli.load;

import io.fairbuzz.loadtest.workload.Population;
import io.fairbuzz.loadtest.workload.Workload;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "create-rooms", description = "Creates the rooms that all workers share, and prints their IDs.")
final class CreateRoomsCommand implements Callable<Integer> {
    @Mixin
    private final WorkloadOptions options = new WorkloadOptions();

    @Override
    public Integer call() throws IOException {
        Workload workload = options.readWorkload();
        int roomCount = new Population(workload, options.getWorkerCount(workload)).getSharedRoomCount();
        System.out.println(String.join(",", options.readCluster().createRooms(roomCount)));
        return 0;
    }
}
