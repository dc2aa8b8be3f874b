package io.fairbuzz.server.replication.storage;

import com.alipay.sofa.jraft.entity.LocalStorageOutter.LocalSnapshotPbMeta;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.option.SnapshotCopierOptions;
import com.alipay.sofa.jraft.storage.io.ProtoBufFile;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotStorage;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotWriter;
import io.fairbuzz.server.storage.ChecksummedFile;
import io.fairbuzz.server.storage.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The library's snapshot storage, with a checksum on each snapshot's metadata: its log position, members and file
 * checksums. The library ignores the checksum, which follows a length-prefixed message.
 */
public final class ChecksummedSnapshotStorage extends LocalSnapshotStorage {
    /** The library's default, which it renames once a snapshot is complete. */
    private final Path temporaryDirectory;

    private final OwnerTag ownerTag;
    private final RaftOptions options;
    private final BiConsumer<String, Throwable> onFatalError;

    /** The latest copy of another node's snapshot, until its reader is closed. Guarded by this object. */
    private @Nullable SnapshotCopier copier;

    public ChecksummedSnapshotStorage(
            Path directory, OwnerTag ownerTag, RaftOptions options, BiConsumer<String, Throwable> onFatalError)
            throws IOException {
        super(directory.toString(), null, options);
        temporaryDirectory = directory.resolve("temp");
        this.ownerTag = ownerTag;
        this.options = options;
        this.onFatalError = onFatalError;
        // The library would allocate as many bytes as a corrupt length asks for.
        Path snapshot = findLatestSnapshot(directory);
        if (snapshot != null) {
            verifyMetadata(snapshot);
        }
        ownerTag.verifyStoredSnapshot(snapshot);
    }

    /** Adds the checksum to a snapshot of stored format 1, whose directory name is the only check of its log index. */
    static void migrateFromFormat1(Path directory) throws IOException {
        Path snapshot = findLatestSnapshot(directory);
        if (snapshot != null) {
            verifyLogIndex(snapshot);
            appendChecksum(snapshot);
        }
    }

    @Override
    public synchronized @Nullable SnapshotCopier startToCopyFrom(String uri, SnapshotCopierOptions copierOptions) {
        closeInstalledReader();
        copier = new SnapshotDownload(
                this, SnapshotDownload.createSource(uri, copierOptions.getRaftClientService()), onFatalError);
        copier.start();
        return copier;
    }

    /**
     * SOFAJRaft 1.4.1 closes a copy's reader only if the copy failed, and never deletes a snapshot with an open reader. It
     * starts no further copy or snapshot before it has loaded the installed one.
     */
    private synchronized void closeInstalledReader() {
        SnapshotReader reader = copier == null ? null : copier.getReader();
        if (reader != null) {
            copier = null;
            try {
                reader.shutdown();
            } catch (IllegalStateException _) {
                // The library has closed it, because the installation was cancelled after the copy.
            }
        }
    }

    @Override
    public @Nullable SnapshotWriter create(boolean fromEmpty) {
        closeInstalledReader();
        // Prepares the directory. The library's writer holds no resource.
        if (super.create(fromEmpty) == null) {
            return null;
        }
        return new LocalSnapshotWriter(temporaryDirectory.toString(), this, options) {
            @Override
            public boolean sync() throws IOException {
                // The copy of a snapshot from before release 0.4.0 has no tag yet.
                ownerTag.tagSnapshot(temporaryDirectory);
                boolean saved = super.sync();
                appendChecksum(temporaryDirectory);
                return saved;
            }
        };
    }

    /** The library reads the metadata again for each copy that it sends. */
    @Override
    public @Nullable SnapshotReader open() {
        SnapshotReader reader = super.open();
        try {
            if (reader != null) {
                verifyMetadata(Path.of(reader.getPath()));
            }
            return reader;
        } catch (IOException e) {
            onFatalError.accept("cannot open a snapshot: " + e.getMessage(), e);
            return null;
        }
    }

    private static void appendChecksum(Path snapshot) throws IOException {
        Path file = getMetadataFile(snapshot);
        ChecksummedFile.writeBytes(file, Files.readAllBytes(file));
    }

    private static void verifyMetadata(Path snapshot) throws IOException {
        ChecksummedFile.readBytes(getMetadataFile(snapshot));
        verifyLogIndex(snapshot);
    }

    private static void verifyLogIndex(Path snapshot) throws IOException {
        Path file = getMetadataFile(snapshot);
        LocalSnapshotPbMeta metadata = new ProtoBufFile(file.toString()).load();
        if (metadata == null || metadata.getMeta().getLastIncludedIndex() != parseLogIndex(snapshot)) {
            throw new IOException(file + " is corrupt: expected logIndex=" + parseLogIndex(snapshot));
        }
    }

    static List<Path> listSnapshots(Path directory) throws IOException {
        return Directories.listFiles(directory).stream()
                .filter(path -> path.getFileName().toString().startsWith(Snapshot.JRAFT_SNAPSHOT_PREFIX))
                .toList();
    }

    /** Returns the log index of the latest snapshot in {@code directory}, or 0. */
    public static long findLatestIndex(Path directory) throws IOException {
        Path snapshot = findLatestSnapshot(directory);
        return snapshot == null ? 0 : parseLogIndex(snapshot);
    }

    private static @Nullable Path findLatestSnapshot(Path directory) throws IOException {
        return listSnapshots(Files.createDirectories(directory)).stream()
                .max(Comparator.comparingLong(ChecksummedSnapshotStorage::parseLogIndex))
                .orElse(null);
    }

    private static long parseLogIndex(Path snapshot) {
        return Long.parseLong(snapshot.getFileName().toString().substring(Snapshot.JRAFT_SNAPSHOT_PREFIX.length()));
    }

    private static Path getMetadataFile(Path snapshot) {
        return snapshot.resolve(Snapshot.JRAFT_SNAPSHOT_META_FILE);
    }
}
