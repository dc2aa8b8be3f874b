package io.fairbuzz.protocol.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

class DurableFilesTest {
    @TempDir
    Path directory;

    @Test
    void onlyReplaceFileOverwrites() throws IOException {
        Path file = Files.writeString(directory.resolve("file"), "first");
        DurableFiles.replaceFile(file, "second".getBytes(UTF_8));
        assertThatThrownBy(() -> DurableFiles.createFile(file, target -> Files.writeString(target, "third")))
                .isInstanceOf(FileAlreadyExistsException.class);

        assertThat(file).hasContent("second");
        assertThat(Files.getPosixFilePermissions(file)).isEqualTo(PosixFilePermissions.fromString("rw-------"));
        assertThat(directory.toFile().list()).containsExactly("file");
    }

    /** Writes part of the file that its argument names, and then waits for its standard input. */
    static final class BlockedWriter {
        public static void main(String[] arguments) throws IOException {
            DurableFiles.createFile(Path.of(arguments[0]), target -> {
                Files.writeString(target, "partial");
                System.out.write(1);
                System.out.flush();
                Files.write(target, System.in.readAllBytes());
            });
        }
    }

    @Test
    void sigtermLeavesNoPartOfACreatedFile() throws IOException {
        Process writer = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        BlockedWriter.class.getName(),
                        directory.resolve("backup").toString())
                .start();
        try {
            assertThat(writer.getInputStream().read()).isOne();
            assertThat(directory).isNotEmptyDirectory();

            // Process.destroy would also close the standard input.
            writer.toHandle().destroy();
            writer.onExit().join();

            assertThat(directory).isEmptyDirectory();
        } finally {
            writer.destroyForcibly();
        }
    }

    @Test
    void updateFileKeepsTheMode() throws IOException {
        Path file = directory.resolve("file");
        DurableFiles.updateFile(file, "first".getBytes(UTF_8));
        assertThat(Files.getPosixFilePermissions(file)).isEqualTo(PosixFilePermissions.fromString("rw-------"));

        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("r--r-----"));
        DurableFiles.updateFile(file, "second".getBytes(UTF_8));
        assertThat(file).hasContent("second");
        assertThat(Files.getPosixFilePermissions(file)).isEqualTo(PosixFilePermissions.fromString("r--r-----"));
    }

    @Test
    @EnabledIfSystemProperty(named = "user.name", matches = "root")
    void rootKeepsTheOwner() throws IOException {
        Path file = Files.writeString(directory.resolve("file"), "first");
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r-----"));
        Files.setAttribute(file, "unix:uid", 1234);
        Files.setAttribute(file, "unix:gid", 5678);

        DurableFiles.updateFile(file, "second".getBytes(UTF_8));
        assertThat(Files.readAttributes(file, "unix:uid,gid")).isEqualTo(Map.of("uid", 1234, "gid", 5678));
        DurableFiles.replaceFile(file, "third".getBytes(UTF_8));
        assertThat(Files.getAttribute(file, "unix:uid")).isEqualTo(1234);
    }

    @Test
    void failedWriteLeavesNoFile() {
        assertThatThrownBy(() -> DurableFiles.createFile(directory.resolve("file"), target -> {
                    Files.writeString(target, "partial");
                    throw new IOException("expected failure");
                }))
                .hasMessage("expected failure");

        assertThat(directory).isEmptyDirectory();
    }
}
