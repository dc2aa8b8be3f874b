package io.fairbuzz.server.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;

/** Directory operations that the JDK lacks. */
public final class Directories {
    private Directories() {}

    public static List<Path> listFiles(Path directory) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.sorted().toList();
        }
    }

    /** Does nothing if {@code directory} does not exist. */
    public static void deleteRecursively(Path directory) throws IOException {
        FileUtils.deleteDirectory(directory.toFile());
    }
}
