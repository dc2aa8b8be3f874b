package io.fairbuzz.loadtest.faults;

import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** An incrementally updated copy of a node's data directory. */
public final class DiskImage {
    private record FileVersion(boolean isDirectory, long size, FileTime modifiedAt) {}

    private final Path dataDirectory;
    private final Path imageDirectory;
    private final Map<Path, FileVersion> copiedVersions = new HashMap<>();

    DiskImage(Path dataDirectory, Path imageDirectory) {
        this.dataDirectory = dataDirectory;
        this.imageDirectory = imageDirectory;
    }

    /** Copies what changed since the last call. The image is crash-consistent only if no process writes meanwhile. */
    void update() throws IOException {
        NavigableMap<Path, FileVersion> versions = listFiles(dataDirectory);
        for (Path path : listFiles(imageDirectory).descendingKeySet()) {
            if (!versions.containsKey(path)) {
                Files.delete(imageDirectory.resolve(path));
                copiedVersions.remove(path);
            }
        }
        for (Map.Entry<Path, FileVersion> entry : versions.entrySet()) {
            Path path = entry.getKey();
            if (entry.getValue().isDirectory()) {
                Files.createDirectories(imageDirectory.resolve(path));
            } else if (!entry.getValue().equals(copiedVersions.put(path, entry.getValue()))) {
                try {
                    Files.copy(
                            dataDirectory.resolve(path),
                            imageDirectory.resolve(path),
                            StandardCopyOption.REPLACE_EXISTING);
                } catch (NoSuchFileException deletedSinceListing) {
                    copiedVersions.remove(path);
                }
            }
        }
    }

    /** Replaces the contents of the data directory with this image. The node must be down. */
    public void restore() throws IOException {
        new DiskImage(/* dataDirectory= */ imageDirectory, /* imageDirectory= */ dataDirectory).update();
    }

    /** Deletes everything inside {@code directory}. */
    public static void emptyDirectory(Path directory) throws IOException {
        for (Path path : listFiles(directory).tailMap(Path.of(""), false).descendingKeySet()) {
            Files.delete(directory.resolve(path));
        }
    }

    /** Lists {@code root} and its descendants by relative path. A directory sorts before its contents. */
    private static NavigableMap<Path, FileVersion> listFiles(Path root) throws IOException {
        NavigableMap<Path, FileVersion> versions = new TreeMap<>();
        Files.walkFileTree(root, new SimpleFileVisitor<Path>() {
            @Override
            public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes) {
                return visitFile(directory, attributes);
            }

            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
                versions.put(
                        root.relativize(file),
                        new FileVersion(attributes.isDirectory(), attributes.size(), attributes.lastModifiedTime()));
                return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFileFailed(Path file, IOException failure) throws IOException {
                if (failure instanceof NoSuchFileException) {
                    return FileVisitResult.CONTINUE;
                }
                throw failure;
            }
        });
        return versions;
    }
}
