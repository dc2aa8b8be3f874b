package io.fairbuzz.loadtest.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.loadtest.generator.ThreadPriorities;
import io.fairbuzz.protocol.cluster.ClusterManifest.NodeEntry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class NodeProcessTest {
    @Test
    @EnabledOnOs(OS.LINUX)
    void restartKeepsTheNiceValue(@TempDir Path directory) throws Exception {
        List<String> command = List.of("sleep", "30");
        long firstPid = new ProcessBuilder(command).start().pid();
        ThreadPriorities.setNiceValue(firstPid, 19, _ -> true);
        NodeProcess node = new NodeProcess(
                new NodeEntry(
                        "n1",
                        firstPid,
                        "http://n1.test",
                        directory.resolve("data").toString(),
                        command),
                _ -> {});
        try {
            node.kill();
            node.restart();

            assertThat(node.getPid()).isNotEqualTo(firstPid);
            Polling.waitUntil(
                    () -> NodeProcess.readNiceValue(node.getPid()) == 19, "nice value 19", Duration.ofSeconds(10));
        } finally {
            node.kill();
        }
    }
}
