package io.fairbuzz.server.cluster.map;

import io.fairbuzz.protocol.files.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** A whole {@link ClusterMap} on disk. */
public final class MapFile {
    public static final String NAME = "cluster-map.json.gz";

    private MapFile() {}

    public static MapChange readSnapshot(Path directory) throws IOException {
        Path file = directory.resolve(NAME);
        try {
            return MapCodec.decodeChange(Files.readAllBytes(file));
        } catch (IOException | UncheckedIOException exception) {
            throw new IOException("cannot read " + file + ": " + exception, exception);
        }
    }

    /** Returns null if the file is absent or corrupt. Other nodes, or the control log, then supply the map. */
    public static @Nullable MapChange findSnapshot(Path directory) {
        try {
            return Files.exists(directory.resolve(NAME)) ? readSnapshot(directory) : null;
        } catch (IOException exception) {
            LoggerFactory.getLogger(MapFile.class).error("Ignoring the stored cluster map: {}", exception.getMessage());
            return null;
        }
    }

    /** Replaces the file atomically and durably. */
    public static void writeSnapshot(Path directory, ClusterMap map) throws IOException {
        DurableFiles.replaceFile(directory.resolve(NAME), MapCodec.encodeChange(map.toSnapshot()));
    }
}
