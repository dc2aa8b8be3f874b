package io.fairbuzz.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.cli.Main;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterStartCommandTest {
    @Test
    void aPortConflictLeavesTheDirectoryForABackupUninitialized(@TempDir Path directory) throws IOException {
        StringWriter errorOutput = new StringWriter();
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Main.createCommandLine()
                    .setErr(new PrintWriter(errorOutput))
                    .execute(
                            "cluster",
                            "start",
                            "--data-dir=" + directory,
                            "--base-port=" + listener.getLocalPort(),
                            "--for-backup=src/test/resources/release-0.2.0/backup.zip");
        }

        assertThat(errorOutput.toString()).contains("cannot bind port");
        assertThat(directory).isEmptyDirectory();
    }
}
