package io.fairbuzz.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.fairbuzz.cli.launcher.LocalCluster;
import io.fairbuzz.cli.launcher.LocalClusterOptions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Starts a node again after its temporary directory has become unusable. */
@Tag("slow")
class TemporaryDirectoryIT extends ClusterFixture {
    private static final String REMEDY = "FAIRBUZZ_NODE_JAVA_OPTIONS=-Djava.io.tmpdir=DIR";

    private Path temporaryDirectory;
    private Path outputFile;
    private List<String> nodeCommand;

    @BeforeEach
    void startAndStopNode() throws Exception {
        temporaryDirectory = Files.createDirectory(directory.resolve("temporary"));
        outputFile = directory.resolve("output.log");
        cluster = LocalCluster.start(
                LocalClusterOptions.of(directory, 1).withJvmOptions(List.of("-Djava.io.tmpdir=" + temporaryDirectory)));
        nodeCommand = cluster.getManifest().nodes().getFirst().command();
        cluster.killNode("n1");
    }

    @Test
    void namesTheRemedyForANoexecMount() throws Exception {
        List<String> mountCommand = List.of(
                "unshare",
                "--map-root-user",
                "--mount",
                "sh",
                "-c",
                "mount -t tmpfs -o noexec none \"$0\" && exec \"$@\"",
                temporaryDirectory.toString());
        assumeTrue(runProcess(mountCommand, List.of("true")) == 0, "mount namespaces are unavailable");
        assertThat(runProcess(mountCommand, nodeCommand)).isEqualTo(1);
        assertThat(outputFile).content().contains(temporaryDirectory + " is mounted with noexec", REMEDY);
    }

    @Test
    void namesTheRemedyForADirectoryThatIsNotWritable() throws Exception {
        Files.move(temporaryDirectory, directory.resolve("moved"));
        Files.createFile(temporaryDirectory);
        assertThat(runProcess(List.of(), nodeCommand)).isEqualTo(1);
        assertThat(outputFile).content().contains(temporaryDirectory + " is not writable", REMEDY);
    }

    private int runProcess(List<String> prefix, List<String> command) throws Exception {
        Process process = new ProcessBuilder(
                        Stream.concat(prefix.stream(), command.stream()).toList())
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile())
                .start();
        try {
            return process.waitFor();
        } finally {
            process.destroyForcibly();
        }
    }
}
