package io.fairbuzz.server;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/** Checks the directory into which Netty and RocksDB unpack their native libraries. Their own errors name no remedy. */
final class TemporaryDirectory {
    private TemporaryDirectory() {}

    static void requireExecutableFiles() throws IOException {
        Path directory = Path.of(System.getProperty("java.io.tmpdir"));
        boolean isExecutable;
        try {
            Path file = Files.createTempFile(
                    directory,
                    "fairbuzz",
                    null,
                    PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
            isExecutable = Files.isExecutable(file);
            Files.delete(file);
        } catch (IOException exception) {
            throw new IOException(formatProblem(directory, "is not writable (" + exception + ")"), exception);
        }
        if (!isExecutable) {
            throw new IOException(formatProblem(directory, "is mounted with noexec"));
        }
    }

    private static String formatProblem(Path directory, String problem) {
        return "java.io.tmpdir=" + directory + " " + problem + ", so the node cannot load its native libraries;"
                + " select another directory with FAIRBUZZ_NODE_JAVA_OPTIONS=-Djava.io.tmpdir=DIR";
    }
}
