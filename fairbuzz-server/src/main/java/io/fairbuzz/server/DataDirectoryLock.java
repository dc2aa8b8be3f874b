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
import java.util.List;

/**
 * Reserves a data directory for one process at a time, and for one node ID permanently. The file {@code node-id} also
 * states the stored format. Release 0.1.0 quotes its whole text as the owner's ID, and so refuses with the reason.
 */
final class DataDirectoryLock implements Closeable {
    private static final String FORMAT_SUFFIX = " in stored format 2, which needs Fairbuzz 0.2.0 or later";

    private final FileChannel channel;
    private final String currentText;
    private final boolean currentFormat;

    private DataDirectoryLock(FileChannel channel, String currentText, boolean currentFormat) {
        this.channel = channel;
        this.currentText = currentText;
        this.currentFormat = currentFormat;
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
            String currentText = nodeId + FORMAT_SUFFIX;
            if (!List.of("", nodeId, currentText).contains(text)) {
                throw new ConfigException(
                        "node.id", nodeId, file + " states that its directory belongs to node " + text);
            }
            return new DataDirectoryLock(channel, currentText, text.equals(currentText));
        } catch (IOException | RuntimeException exception) {
            channel.close();
            throw exception;
        }
    }

    /** Returns false if the directory was new, or of stored format 1, when it was locked. */
    boolean hasCurrentFormat() {
        return currentFormat;
    }

    void recordCurrentFormat() throws IOException {
        channel.write(StandardCharsets.UTF_8.encode(currentText + "\n"), 0);
        channel.force(true);
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
