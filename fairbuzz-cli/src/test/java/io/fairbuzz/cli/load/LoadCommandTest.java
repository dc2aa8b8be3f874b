package io.fairbuzz.cli.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.client.player.StandbyMode;
import io.fairbuzz.loadtest.workload.Workload;
import io.fairbuzz.loadtest.workload.WorkloadFile;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoadCommandTest {
    @ParameterizedTest
    @CsvSource({
        "cuvette_62k, OFF, 4",
        "cuvette_62k, ALWAYS, 8",
        "node_loss_30k, OFF, 3",
        "node_loss_30k, ALWAYS, 5",
        "slow_link_failover, ALWAYS, 3"
    })
    void defaultNodeCountHoldsEveryConnectionAlsoWithoutOneFailedNode(
            String name, StandbyMode standbyMode, int expectedCount) throws IOException {
        Workload workload = WorkloadFile.readWorkload(Path.of("../workloads", name + ".json"));
        assertThat(LoadCommand.computeDefaultNodeCount(workload, standbyMode, 20_000))
                .isEqualTo(expectedCount);
    }
}
