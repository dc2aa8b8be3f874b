package io.fairbuzz.server.replication;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** File operations whose results survive a power loss. */
public final class DurableFiles {
    private DurableFiles() {}

    /** Fsyncs a file or a directory. */
    public static void sync(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }

    /** Also fsyncs every ancestor that this process may have created. Returns the real path. */
    static Path createDirectories(Path directory) throws IOException {
        Path realPath = Files.createDirectories(directory).toRealPath();
        for (Path parent = realPath.getParent();
                parent != null && Files.isWritable(parent) && Files.isReadable(parent);
                parent = parent.getParent()) {
            sync(parent);
        }
        return realPath;
    }
}
