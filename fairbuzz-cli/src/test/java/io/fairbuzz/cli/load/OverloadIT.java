package io.fairbuzz.cli.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import io.fairbuzz.cli.Main;
import io.fairbuzz.cli.launcher.CpuList;
import io.fairbuzz.protocol.host.HostJson;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class OverloadIT {
    @Test
    void overloadWithSlowReadersAndAJoinStormCostsTimeButNoAnswer(@TempDir Path outputDirectory) throws IOException {
        List<Integer> cpus = CpuList.readAllowedCpus();
        assumeTrue(cpus.size() >= 4, "needs 1 CPU for the nodes and 3 for the generator");
        int exitCode = Main.createCommandLine()
                .execute(
                        "load",
                        "--workload=../workloads/overload.json",
                        "--nodes=3",
                        "--server-cpus=" + cpus.getFirst(),
                        "--output=" + outputDirectory);
        JsonNode report =
                HostJson.MAPPER.readTree(outputDirectory.resolve("report.json").toFile());
        assertThat(exitCode).as("%s", report.path("examples")).isZero();
        assertThat(report.path("rulings").asInt()).isEqualTo(240 * 5);
        assertThat(report.path("eligible_answers").asInt()).isGreaterThan(65_000);
        assertThat(report.at("/prompt_lag_ms/p99").asDouble())
                .as("the p99 prompt lag, which shows that the nodes were overloaded")
                .isGreaterThan(1000);
    }
}
