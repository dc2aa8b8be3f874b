package io.fairbuzz.protocol.files;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.CopyOption;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** File operations whose results survive a power loss. */
public final class DurableFiles {
    /** Writes a file's content into the existing, empty {@code temporaryFile}. */
    @FunctionalInterface
    public interface ContentWriter {
        void writeContent(Path temporaryFile) throws IOException;
    }

    private static final String TEMPORARY_PREFIX = ".fairbuzz-";

    private DurableFiles() {}

    /** Creates or replaces {@code file} atomically, with mode 0600. */
    public static void replaceFile(Path file, byte[] content) throws IOException {
        writeAndRename(file, temporaryFile -> Files.write(temporaryFile, content), StandardCopyOption.ATOMIC_MOVE);
    }

    /** Creates {@code file}, which must not exist, with mode 0600. It appears only once it is complete, and SIGTERM leaves no part of it. */
    public static void createFile(Path file, ContentWriter writer) throws IOException {
        writeAndRename(file, temporaryFile -> {
            temporaryFile.toFile().deleteOnExit();
            writer.writeContent(temporaryFile);
        });
    }

    private static void writeAndRename(Path file, ContentWriter writer, CopyOption... options) throws IOException {
        Path directory = file.toAbsolutePath().resolveSibling("");
        Path temporaryFile = Files.createTempFile(directory, TEMPORARY_PREFIX, ".tmp");
        try {
            writer.writeContent(temporaryFile);
            sync(temporaryFile);
            Files.move(temporaryFile, file, options);
            sync(directory);
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
    }

    /** Deletes what a crash during {@link #replaceFile} or {@link #createFile} left in {@code directory}. */
    public static void deleteTemporaryFiles(Path directory) throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, TEMPORARY_PREFIX + "*")) {
            for (Path file : files) {
                Files.delete(file);
            }
        }
    }

    /** Fsyncs a file or a directory. */
    public static void sync(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }

    /** Also fsyncs every ancestor that this process may have created. Returns the real path. */
    public static Path createDirectories(Path directory) throws IOException {
        Path realPath = Files.createDirectories(directory).toRealPath();
        for (Path parent = realPath.getParent();
                parent != null && Files.isWritable(parent) && Files.isReadable(parent);
                parent = parent.getParent()) {
            sync(parent);
        }
        return realPath;
    }
}
