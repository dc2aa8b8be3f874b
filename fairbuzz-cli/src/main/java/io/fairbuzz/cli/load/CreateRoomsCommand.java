package io.fairbuzz.cli.load;

import io.fairbuzz.loadtest.workload.Workload;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "create-rooms",
        description = "Creates the show or the rooms that all workers share, and prints their IDs.")
final class CreateRoomsCommand implements Callable<Integer> {
    @Mixin
    private final WorkloadOptions options = new WorkloadOptions();

    @Override
    public Integer call() throws IOException {
        Workload workload = options.readWorkload();
        System.out.println(String.join(
                ",", options.readCluster().createSharedRooms(workload, options.getWorkerCount(workload), 0)));
        return 0;
    }
}
