package io.fairbuzz.cli.quiz;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.cli.launcher.LocalCluster;
import io.fairbuzz.cli.launcher.LocalClusterOptions;
import io.fairbuzz.cli.storage.ReleasedLauncher;
import io.fairbuzz.protocol.cluster.ClusterManifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Runs a program of release 0.4.0 with the Java clients of 0.4.0, 0.5.0 and this release. .ci/run passes the earlier launchers. */
@Tag("slow")
@Timeout(180)
@EnabledIfEnvironmentVariable(named = "FAIRBUZZ_PREVIOUS_BIN", matches = ".+")
@EnabledIfEnvironmentVariable(named = "FAIRBUZZ_0_5_BIN", matches = ".+")
class JavaClientsUpgradeIT {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void clientsOfEachReleasePlayAQuestion() throws Exception {
        try (var cluster = LocalCluster.start(LocalClusterOptions.of(directory.resolve("cluster"), 1))) {
            for (String classPath : List.of(
                    findClassPath("FAIRBUZZ_PREVIOUS_BIN"),
                    findClassPath("FAIRBUZZ_0_5_BIN"),
                    System.getProperty("java.class.path"))) {

                assertThat(playQuestion(classPath, cluster.getManifest()))
                        .as(classPath)
                        .contains("host: ana", "player: ana", "answer: ranked", "feed: ana");
            }
        }
    }

    private static String findClassPath(String launcherVariable) throws IOException {
        return ReleasedLauncher.findLibraryDirectory(launcherVariable) + "/*";
    }

    private List<String> playQuestion(String classPath, ClusterManifest manifest) throws Exception {
        Path outputFile = directory.resolve("output");
        Process program = new ProcessBuilder(
                        System.getProperty("java.home") + "/bin/java",
                        "-cp",
                        classPath,
                        Path.of(getClass()
                                        .getResource("/earlier-clients/PlayQuestion.java")
                                        .toURI())
                                .toString(),
                        manifest.nodes().getFirst().httpUrl(),
                        manifest.apiKey())
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile())
                .start();
        try {
            int exitCode = program.waitFor();
            assertThat(exitCode).as(Files.readString(outputFile)).isZero();
            return Files.readAllLines(outputFile);
        } finally {
            program.destroyForcibly();
        }
    }
}
