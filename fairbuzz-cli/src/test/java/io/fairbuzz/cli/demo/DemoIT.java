package io.fairbuzz.cli.demo;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.cli.launcher.JavaCommand;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DemoIT {
    @Test
    void keepsEveryPromiseAndRemovesItsData(@TempDir Path outputDirectory, @TempDir Path temporaryDirectory)
            throws Exception {
        Path outputFile = outputDirectory.resolve("output.txt");
        List<String> command =
                JavaCommand.buildCommand(List.of(), List.of("-Djava.io.tmpdir=" + temporaryDirectory), List.of("demo"));
        Process demo = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile())
                .start();
        try {
            assertThat(demo.waitFor(Duration.ofMinutes(3)))
                    .as("the demo exited")
                    .isTrue();
        } finally {
            demo.destroy();
        }

        String output = Files.readString(outputFile, UTF_8);
        assertThat(demo.exitValue()).as(output).isZero();
        assertThat(output)
                .contains(
                        "eli-mobile (900 ms link) beats",
                        "(15 ms link), whose packet came first",
                        "Killed the primary",
                        "Every promise held");
        assertThat(temporaryDirectory).isDirectoryNotContaining("glob:**/fairbuzz-demo*");
    }
}
