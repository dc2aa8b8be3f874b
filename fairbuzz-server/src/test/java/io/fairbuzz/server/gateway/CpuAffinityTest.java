package io.fairbuzz.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class CpuAffinityTest {
    @Test
    void pinsOnlyTheCallingThreadAndOnlyWithOneLoopForEachCpu() throws Exception {
        int[] cpus = CpuAffinity.readAllowedCpus();
        try (ExecutorService loop = Executors.newSingleThreadExecutor()) {
            loop.execute(() -> CpuAffinity.pinCurrentThread(0, cpus.length + 1));
            assertThat(loop.submit(CpuAffinity::readAllowedCpus).get()).isEqualTo(cpus);
            loop.execute(() -> CpuAffinity.pinCurrentThread(cpus.length - 1, cpus.length));
            assertThat(loop.submit(() -> Files.readAllLines(Path.of("/proc/thread-self/status")))
                            .get())
                    .contains("Cpus_allowed_list:\t" + cpus[cpus.length - 1]);
        }
        assertThat(CpuAffinity.readAllowedCpus()).isEqualTo(cpus);
    }
}
