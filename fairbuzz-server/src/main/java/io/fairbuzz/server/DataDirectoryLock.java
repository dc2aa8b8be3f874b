package io.fairbuzz.server;

import io.fairbuzz.server.config.ConfigException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Reserves a data directory for one process at a time, and for one node ID permanently. */
final class DataDirectoryLock {
    private DataDirectoryLock() {}

    /** Under another ID, a node would delete the directory's replicas as obsolete, so that is refused. */
    static Closeable lockDirectory(Path directory, String nodeId) throws IOException {
        FileChannel channel = FileChannel.open(
                Files.createDirectories(directory).resolve("node-id"),
                StandardOpenOption.CREATE,
                StandardOpenOption.READ,
                StandardOpenOption.WRITE);
        try {
            if (channel.tryLock() == null) {
                throw new ConfigException("node.data_dir", directory, "another running node uses it");
            }
            String ownerId =
                    new String(Channels.newInputStream(channel).readAllBytes(), StandardCharsets.UTF_8).strip();
            if (ownerId.isEmpty()) {
                channel.write(StandardCharsets.UTF_8.encode(nodeId + "\n"));
                channel.force(true);
            } else if (!ownerId.equals(nodeId)) {
                throw new ConfigException("node.id", nodeId, directory + " belongs to node " + ownerId);
            }
            return channel;
        } catch (IOException | RuntimeException exception) {
            channel.close();
            throw exception;
        }
    }
}
