package io.fairbuzz.cli.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fairbuzz.cli.Main;
import io.fairbuzz.protocol.host.HostJson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class ShowLoadIT {
    private static final Path WORKLOAD_FILE = Path.of("../workloads/show_faults.json");

    @TempDir
    Path outputDirectory;

    @Test
    void showOfRoomsKeepsEveryPromiseUnderFaults() throws IOException {
        playWorkload(WORKLOAD_FILE);
    }

    @Test
    void scheduledHugeGameKeepsEveryPromiseUnderFaults() throws IOException {
        ObjectNode workload = (ObjectNode) HostJson.MAPPER.readTree(WORKLOAD_FILE.toFile());
        workload.put("rooms", 1).putObject("show").put("kind", "one_game").put("scheduled", true);

        playWorkload(Files.write(outputDirectory.resolve("workload.json"), HostJson.encode(workload)));
    }

    private void playWorkload(Path workloadFile) throws IOException {
        int exitCode = Main.createCommandLine()
                .execute("load", "--workload=" + workloadFile, "--workers=2", "--output=" + outputDirectory);

        JsonNode report =
                HostJson.MAPPER.readTree(outputDirectory.resolve("report.json").toFile());
        assertThat(exitCode).as("%s", report.path("examples")).isZero();
        assertThat(report.path("rulings").asInt()).isEqualTo(4);
        assertThat(report.path("faults")).hasSize(4);
        assertThat(report.path("eligible_answers").asInt()).isGreaterThan(400);
        assertThat(report.at("/seal_to_rank_ms/count").asInt()).isPositive();
    }
}
