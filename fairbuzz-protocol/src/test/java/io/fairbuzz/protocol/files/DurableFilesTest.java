package io.fairbuzz.protocol.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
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
