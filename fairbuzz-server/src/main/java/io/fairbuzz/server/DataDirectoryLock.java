package io.fairbuzz.server;

import io.fairbuzz.server.config.ConfigException;
import io.fairbuzz.server.transport.ProtocolVersions;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.stream.IntStream;

/**
 * Reserves a data directory for one process at a time, and for one node ID permanently. The file {@code node-id} also
 * states the stored format. An earlier release quotes its whole text as the owner's ID, and so refuses with the reason.
 */
final class DataDirectoryLock implements Closeable {
    private final FileChannel channel;
    private final String nodeId;
    private int format;

    private DataDirectoryLock(FileChannel channel, String nodeId, int format) {
        this.channel = channel;
        this.nodeId = nodeId;
        this.format = format;
    }

    /** Under another ID, a node would delete the directory's replicas as obsolete, so that is refused. */
    static DataDirectoryLock lockDirectory(Path directory, String nodeId) throws IOException {
        Path file = Files.createDirectories(directory).resolve("node-id");
        FileChannel channel =
                FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
        try {
            if (channel.tryLock() == null) {
                throw new ConfigException("node.data_dir", directory, "another running node uses it");
            }
            String text = new String(Channels.newInputStream(channel).readAllBytes(), StandardCharsets.UTF_8).strip();
            int format = IntStream.rangeClosed(1, ProtocolVersions.SUPPORTED.max())
                    .filter(candidate -> text.isEmpty() || text.equals(describeOwner(nodeId, candidate)))
                    .findFirst()
                    .orElseThrow(() -> new ConfigException(
                            "node.id", nodeId, file + " states that its directory belongs to node " + text));
            return new DataDirectoryLock(channel, nodeId, format);
        } catch (IOException | RuntimeException exception) {
            channel.close();
            throw exception;
        }
    }

    /** Returns 1 for a new directory. */
    synchronized int getFormat() {
        return format;
    }

    /** Durably records a later format, if this release has it. Protocol version N writes format N. Halts on a disk error. */
    synchronized void raiseFormat(int newFormat) {
        if (newFormat > format && newFormat <= ProtocolVersions.SUPPORTED.max()) {
            try {
                channel.write(StandardCharsets.UTF_8.encode(describeOwner(nodeId, newFormat) + "\n"), 0);
                channel.force(true);
                format = newFormat;
            } catch (IOException exception) {
                FatalError.halt("cannot record stored format " + newFormat + " in the file node-id", exception);
            }
        }
    }

    private static String describeOwner(String nodeId, int format) {
        return format == 1
                ? nodeId
                : nodeId + " in stored format " + format + ", which needs Fairbuzz 0." + format + ".0 or later";
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
