package io.fairbuzz.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WorkDirectoryTest {
    /** Works in the directory that its argument names until it is stopped. */
    static final class EndlessCommand {
        public static void main(String[] arguments) throws Exception {
            try (WorkDirectory directory = new WorkDirectory(Path.of(arguments[0]))) {
                Files.writeString(directory.path.resolve("store"), "correct choices");
                System.out.write(1);
                System.out.flush();
                while (true) {
                    directory.requireRunningProcess();
                    Thread.sleep(10);
                }
            }
        }
    }

    @Test
    void sigtermDeletesTheDirectory(@TempDir Path directory) throws IOException {
        Process command = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        EndlessCommand.class.getName(),
                        directory.toString())
                .start();
        try {
            assertThat(command.getInputStream().read()).isOne();
            assertThat(directory).isNotEmptyDirectory();

            command.destroy();
            command.onExit().join();

            assertThat(directory).isEmptyDirectory();
        } finally {
            command.destroyForcibly();
        }
    }
}
