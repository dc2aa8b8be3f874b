package io.fairbuzz.server.storage;

import io.fairbuzz.protocol.files.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;

/** Directory operations that the JDK lacks. */
public final class Directories {
    private static final String PENDING_DELETION_NAME = "pending-deletion";

    private Directories() {}

    public static List<Path> listFiles(Path directory) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.sorted().toList();
        }
    }

    /** Omits hidden files: those of a file manager, and the temporary ones of {@link DurableFiles}. */
    public static List<Path> listVisibleFiles(Path directory) throws IOException {
        return listFiles(directory).stream()
                .filter(file -> !file.getFileName().toString().startsWith("."))
                .toList();
    }

    /**
     * Like {@link #deleteRecursively}, but a crash leaves {@code directory} whole or absent. {@link #finishDeletion} removes the rest.
     * Calls for one parent directory must not overlap.
     */
    public static void deleteAtomically(Path directory) throws IOException {
        Path parent = Objects.requireNonNull(directory.toAbsolutePath().getParent());
        finishDeletion(parent);
        if (Files.exists(directory)) {
            Path target =
                    Files.createDirectory(parent.resolve(PENDING_DELETION_NAME)).resolve(directory.getFileName());
            Files.move(directory, target, StandardCopyOption.ATOMIC_MOVE);
            DurableFiles.sync(parent);
            finishDeletion(parent);
        }
    }

    /** Completes an interrupted {@link #deleteAtomically} of an entry of {@code parent}. */
    public static void finishDeletion(Path parent) throws IOException {
        deleteRecursively(parent.resolve(PENDING_DELETION_NAME));
    }

    /** Does nothing if {@code directory} does not exist. */
    public static void deleteRecursively(Path directory) throws IOException {
        FileUtils.deleteDirectory(directory.toFile());
    }
}
