package io.fairbuzz.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.cli.launcher.LocalCluster;
import io.fairbuzz.cli.launcher.LocalClusterOptions;
import io.fairbuzz.client.host.HostClient;
import io.fairbuzz.protocol.host.RoomSettings;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** Delays every fsync of every node through a preloaded library, which needs a C compiler. */
@Tag("slow")
@EnabledOnOs(OS.LINUX)
class SlowDiskIT extends ClusterFixture {
    private static final String LIBRARY_SOURCE = """
            #include <sys/syscall.h>
            #include <unistd.h>
            int fsync(int descriptor) {
                if (access("%s", F_OK) == 0) usleep(1300000);
                return syscall(SYS_fsync, descriptor);
            }
            int fdatasync(int descriptor) { return fsync(descriptor); }
            """;

    /** Blocks only the appends to Raft log segments. */
    private static final String HUNG_LOG_LIBRARY_SOURCE = """
            #include <stdio.h>
            #include <string.h>
            #include <sys/syscall.h>
            #include <unistd.h>
            int fdatasync(int descriptor) {
                char link[64], path[4096] = {0};
                sprintf(link, "/proc/self/fd/%d", descriptor);
                readlink(link, path, sizeof path - 1);
                while (strstr(path, ".log1") && access("%s", F_OK) == 0) sleep(1);
                return syscall(SYS_fdatasync, descriptor);
            }
            """;

    private final List<Process> processes = new ArrayList<>();

    @AfterEach
    void stopProcesses() {
        processes.stream()
                .filter(Process::isAlive)
                .forEach(process -> process.destroyForcibly().onExit().join());
    }

    @Test
    void confirmsWritesReportsTheRiskAndElectsALeader() throws Exception {
        Path trigger = directory.resolve("delay-fsync");
        startNodesWithLibrary(LIBRARY_SOURCE.replace("%s", trigger.toString()));
        try (HostClient host = new HostClient(getClientOptions())) {
            for (int nodeIndex = 0; nodeIndex < 3; nodeIndex++) {
                String target =
                        "/v1/rooms/" + host.createRoom(RoomSettings.DEFAULT).join() + "/questions/1";
                Files.writeString(trigger, "");

                assertThat(host.sendOnce(nodeIndex, "PUT", target, "{\"prompt\":\"x\"}".getBytes(UTF_8))
                                .join()
                                .status())
                        .isEqualTo(201);
            }
        }
        waitForStatus(
                "three slow disks",
                status -> status.risks().stream()
                                .filter(risk -> risk.contains("durable write"))
                                .count()
                        == 3);

        processes.getFirst().destroyForcibly().onExit().join();
        waitForStatus(
                "new leaders",
                status -> status.questionsCanRun()
                        && !status.cached()
                        && status.shards().stream().noneMatch(shard -> "n1".equals(shard.leader())));
    }

    @Test
    void hungLogWriteStopsTheNode() throws Exception {
        Path trigger = directory.resolve("block-fdatasync");
        startNodesWithLibrary(HUNG_LOG_LIBRARY_SOURCE.replace("%s", trigger.toString()));
        Files.writeString(trigger, "");

        try (HostClient host = new HostClient(getClientOptions())) {
            host.createRoom(RoomSettings.DEFAULT);
            assertThat(processes.getFirst().waitFor(Duration.ofSeconds(90)))
                    .as("n1 has exited")
                    .isTrue();
        }

        assertThat(processes.getFirst().exitValue()).isEqualTo(70);
        assertThat(directory.resolve("n1.log")).content().containsPattern("a log write in .* has not returned");
    }

    private void startNodesWithLibrary(String source) throws Exception {
        String library = directory.resolve("delay.so").toString();
        Path sourceFile = Files.writeString(directory.resolve("delay.c"), source);
        assertThat(new ProcessBuilder("cc", "-shared", "-fPIC", "-o", library, sourceFile.toString())
                        .start()
                        .waitFor())
                .isZero();
        cluster = LocalCluster.start(LocalClusterOptions.of(directory, 3));
        for (var node : cluster.getManifest().nodes()) {
            cluster.stopNode(node.nodeId());
            ProcessBuilder builder = new ProcessBuilder(node.command()).redirectErrorStream(true);
            builder.environment().put("LD_PRELOAD", library);
            processes.add(builder.redirectOutput(
                            directory.resolve(node.nodeId() + ".log").toFile())
                    .start());
        }
        waitUntilHealthy(3);
        // The handover of the control group is an election, which takes many seconds on these disks.
        waitForStatus(
                "the preferred control leader",
                status -> status.controlMembers().getFirst().equals(status.controlLeader()));
    }
}
