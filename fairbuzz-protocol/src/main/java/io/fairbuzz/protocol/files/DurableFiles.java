package io.fairbuzz.protocol.files;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.CopyOption;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Collections;
import java.util.Set;

/** File operations whose results survive a power loss. */
public final class DurableFiles {
    /** Writes a file's content into the existing, empty {@code temporaryFile}. */
    @FunctionalInterface
    public interface ContentWriter {
        void writeContent(Path temporaryFile) throws IOException;
    }

    @FunctionalInterface
    private interface AttributeCopier {
        void copyAttributes(PosixFileAttributes original, PosixFileAttributeView replacement) throws IOException;
    }

    private static final String TEMPORARY_PREFIX = ".fairbuzz-";
    private static final Set<PosixFilePermission> GROUP_PERMISSIONS = PosixFilePermissions.fromString("---rwx---");

    private DurableFiles() {}

    /** Creates or replaces {@code file} atomically, with mode 0600. It keeps its owner if this process may change owners. */
    public static void replaceFile(Path file, byte[] content) throws IOException {
        replaceContent(file, content, (original, replacement) -> {
            try {
                replacement.setOwner(original.owner());
            } catch (FileSystemException expected) {
                // An unprivileged process, such as a node, takes over a file that root has left in its directory.
            }
        });
    }

    /** Like {@link #replaceFile}, but an existing {@code file} keeps its owner, group and mode, or is not replaced. */
    public static void updateFile(Path file, byte[] content) throws IOException {
        replaceContent(file, content, (original, replacement) -> {
            try {
                replacement.setOwner(original.owner());
                if (!Collections.disjoint(original.permissions(), GROUP_PERMISSIONS)) {
                    replacement.setGroup(original.group());
                }
                replacement.setPermissions(original.permissions());
            } catch (FileSystemException exception) {
                throw new IOException(
                        "cannot keep owner=%s and group=%s of %s; run the command as that user or as root"
                                .formatted(
                                        original.owner().getName(),
                                        original.group().getName(),
                                        file),
                        exception);
            }
        });
    }

    private static void replaceContent(Path file, byte[] content, AttributeCopier copier) throws IOException {
        ContentWriter writer = temporaryFile -> {
            Files.write(temporaryFile, content);
            PosixFileAttributeView replacement =
                    Files.getFileAttributeView(temporaryFile, PosixFileAttributeView.class, LinkOption.NOFOLLOW_LINKS);
            if (replacement != null && Files.exists(file)) {
                copier.copyAttributes(Files.readAttributes(file, PosixFileAttributes.class), replacement);
            }
        };
        writeAndRename(file, writer, StandardCopyOption.ATOMIC_MOVE);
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
