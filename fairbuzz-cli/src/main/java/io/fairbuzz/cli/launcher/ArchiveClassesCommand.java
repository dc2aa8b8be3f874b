package io.fairbuzz.cli.launcher;

import io.fairbuzz.protocol.files.DurableFiles;
import io.fairbuzz.server.storage.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;

/** Saves the classes that a temporary node loads during its start and warm-up. See journal/decisions/start-up.md. */
@Command(
        name = "archive-classes",
        description = "Shortens the start of every node of this installation. Repeat it after an update of the JDK.")
public final class ArchiveClassesCommand implements Callable<Integer> {
    @Override
    public Integer call() throws IOException, InterruptedException {
        Path archiveFile = JavaCommand.findClassArchivePath()
                .orElseThrow(() -> new IllegalArgumentException("run archive-classes through bin/fairbuzz"));
        if (!Files.isWritable(archiveFile.resolveSibling(""))) {
            throw new IOException("cannot create " + archiveFile + ": its directory is not writable");
        }
        // A JVM that uses an archive cannot write one.
        Files.deleteIfExists(archiveFile);
        Path directory = Files.createTempDirectory("fairbuzz-archive");
        try {
            DurableFiles.replaceFile(archiveFile, recordClasses(directory));
        } finally {
            Directories.deleteRecursively(directory);
        }
        // Nodes usually run as another user than the one who installs them.
        Files.setPosixFilePermissions(archiveFile, PosixFilePermissions.fromString("rw-r--r--"));
        System.out.println("Wrote " + archiveFile);
        return 0;
    }

    private static byte[] recordClasses(Path directory) throws IOException, InterruptedException {
        Path outputFile = directory.resolve("classes.jsa");
        try (LocalCluster cluster = LocalCluster.start(LocalClusterOptions.of(directory, 1)
                .withWarmUp()
                .withNodeSettings(_ -> Map.of("node.warm_up_ms", "60000"))
                .withJvmOptions(List.of("-XX:ArchiveClassesAtExit=" + outputFile, "-Xlog:cds=warning")))) {
            cluster.stopNode("n1");
            if (!Files.exists(outputFile)) {
                throw new IOException(
                        "the JVM wrote no archive. Its output:\n" + Files.readString(cluster.getLogFile("n1")));
            }
        }
        return Files.readAllBytes(outputFile);
    }
}
