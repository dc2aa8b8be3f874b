package io.fairbuzz.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.cli.demo.DemoCluster;
import io.fairbuzz.cli.demo.SimulatedRoom;
import io.fairbuzz.cli.launcher.LocalClusterOptions;
import io.fairbuzz.loadtest.faults.Fault;
import io.fairbuzz.loadtest.faults.Fault.Action;
import io.fairbuzz.loadtest.faults.Fault.Target;
import io.fairbuzz.loadtest.faults.Fault.Trigger;
import io.fairbuzz.loadtest.faults.FaultEvent;
import io.fairbuzz.loadtest.faults.FaultInjector;
import io.fairbuzz.loadtest.faults.NodeProcess;
import io.fairbuzz.loadtest.faults.Regions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Shows that injected faults take effect, so that a run with faults cannot pass because none happened. */
@Tag("slow")
@Timeout(240)
class FaultInjectorIT {
    @TempDir
    Path directory;

    private DemoCluster cluster;
    private SimulatedRoom room;
    private NodeProcess gateway;

    @BeforeEach
    void startCluster() throws Exception {
        cluster = DemoCluster.start(LocalClusterOptions.of(directory, 3));
        room = new SimulatedRoom(cluster);
        gateway = cluster.getNodes().getLast();
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource({
        "PAUSE, 200, false",
        "PAUSE, 3000, true",
        "PARTITION, 3000, true",
        "KILL, 0, true",
        "STOP, 0, true",
        "KILL_ALL, 0, true"
    })
    void causesAnElectionUnlessItIsAShortPause(Action action, int durationMs, boolean expectedElection)
            throws Exception {
        try (FaultInjector injector = createInjector(new Fault(1, 0, action, Target.PRIMARY, durationMs, null))) {
            // Leadership returns to the preferred leaders shortly after a start.
            Thread.sleep(Duration.ofSeconds(5));
            long electionCount = countElections();

            startInjector(injector);
            injector.awaitCompletion();
            Thread.sleep(Duration.ofSeconds(1));

            assertThat(countElections() > electionCount).isEqualTo(expectedElection);
        }
    }

    @Test
    void wipesTheDiskOfTheGateway() throws Exception {
        injectDiskLoss(Action.WIPE_DISK);

        assertThat(gateway.getDataDirectory().toFile().list()).doesNotContain("old-marker", "new-marker");
    }

    @Test
    void restoresTheOldDiskOfTheGateway() throws Exception {
        injectDiskLoss(Action.RESTORE_OLD_DISK);

        assertThat(gateway.getDataDirectory().toFile().list())
                .contains("old-marker")
                .doesNotContain("new-marker");
    }

    private void injectDiskLoss(Action action) throws Exception {
        Files.createFile(gateway.getDataDirectory().resolve("old-marker"));
        try (FaultInjector injector =
                createInjector(new Fault(3, 0, action, Target.GATEWAY, 0, Trigger.FIRST_RANKING))) {
            startInjector(injector);
            Thread.sleep(Duration.ofSeconds(3));
            Files.createFile(gateway.getDataDirectory().resolve("new-marker"));
            injector.onFirstRuling(3);

            FaultEvent event = injector.awaitCompletion().getFirst();

            assertThat(event.nodeIds()).containsExactly(gateway.getNodeId());
            assertThat(event.injectedAtMs()).isGreaterThanOrEqualTo(1000);
        }
    }

    private FaultInjector createInjector(Fault fault) throws Exception {
        return FaultInjector.create(
                cluster.launcher().getManifestFile(), null, List.of(fault), Regions.NONE, 1, _ -> {});
    }

    private void startInjector(FaultInjector injector) {
        injector.start(System.nanoTime(), Duration.ofSeconds(1), room.getRoomId(), gateway::getHttpUrl);
    }

    private long countElections() throws Exception {
        long electionCount = 0;
        for (NodeProcess node : cluster.getNodes()) {
            electionCount += Files.readAllLines(node.getLogPath()).stream()
                    .filter(line -> line.contains("is led by this node"))
                    .count();
        }
        return electionCount;
    }
}
