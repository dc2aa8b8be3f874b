package io.fairbuzz.server.cluster;

import io.fairbuzz.protocol.cluster.ClusterJson;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** A whole {@link ClusterMap} on disk, as JSON in gzip, whose checksum detects corruption. */
final class MapFile {
    static final String NAME = "cluster-map.json.gz";

    private MapFile() {}

    static MapChange readSnapshot(Path directory) throws IOException {
        Path file = directory.resolve(NAME);
        try (InputStream compressed = Files.newInputStream(file);
                InputStream input = new GZIPInputStream(compressed)) {
            return ClusterJson.decodeValue(input.readAllBytes(), MapChange.class);
        } catch (IOException | UncheckedIOException exception) {
            throw new IOException("cannot read " + file + ": " + exception, exception);
        }
    }

    /** Replaces the file atomically and durably. */
    static void writeSnapshot(Path directory, ClusterMap map) throws IOException {
        Path temporaryFile = directory.resolve(NAME + ".tmp");
        try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(temporaryFile))) {
            output.write(ClusterJson.encodeValue(map.toSnapshot()));
        }
        syncPath(temporaryFile);
        Files.move(temporaryFile, directory.resolve(NAME), StandardCopyOption.ATOMIC_MOVE);
        syncPath(directory);
    }

    private static void syncPath(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }
}
