package io.fairbuzz.loadtest.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskImageTest {
    @Test
    void restoresTheStateOfTheLastUpdate(@TempDir Path dataDirectory, @TempDir Path imageDirectory) throws IOException {
        Path log = Files.createDirectory(dataDirectory.resolve("shard")).resolve("log");
        Files.writeString(log, "1");
        Files.writeString(dataDirectory.resolve("compacted"), "x");
        DiskImage image = new DiskImage(dataDirectory, imageDirectory);
        image.update();
        Files.writeString(log, "12");
        Files.delete(dataDirectory.resolve("compacted"));
        image.update();
        Files.writeString(log, "123");
        Files.writeString(
                Files.createDirectory(dataDirectory.resolve("snapshot")).resolve("state"), "y");

        image.restore();

        assertThat(log).hasContent("12");
        assertThat(dataDirectory.toFile().list()).containsExactly("shard");
    }

    @Test
    void emptiesNestedDirectories(@TempDir Path directory) throws IOException {
        Files.writeString(Files.createDirectories(directory.resolve("a/b")).resolve("c"), "x");

        DiskImage.emptyDirectory(directory);

        assertThat(directory).isEmptyDirectory();
    }
}
