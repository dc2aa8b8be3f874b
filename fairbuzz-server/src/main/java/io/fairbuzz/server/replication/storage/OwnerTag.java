package io.fairbuzz.server.replication.storage;

import com.alipay.sofa.jraft.entity.codec.v2.LogEntryV2CodecFactory;
import io.fairbuzz.protocol.files.DurableFiles;
import io.fairbuzz.server.storage.ChecksummedFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Marks log records and snapshots with a hash of their cluster and group, so that a single foreign file is detected.
 * Releases before 0.4.0 wrote no tag; see {@link #verifyUntaggedSegments} and {@link #verifyStoredSnapshot}. Thread-safe.
 */
public final class OwnerTag {
    private static final String SNAPSHOT_FILE_NAME = "__owner";

    /** Beside the log directory, in which release 0.4.0 expects only segments. */
    private static final String UNTAGGED_LIST_FILE_NAME = "untagged-segments-v2";

    /** Of release 0.5.0, which lists only the segments' names, and reads them again after a rollback. */
    private static final String UNTAGGED_NAMES_FILE_NAME = "untagged-segments-v1";

    private static final String TAGGED_SNAPSHOTS_FILE_NAME = "tagged-snapshots-v1";

    /** The Protocol Buffers key of the 64-bit field 1000. It precedes the fields of the library, which skips it. */
    private static final short FIELD_KEY = (short) 0xC13E;

    private static final int FIELD_OFFSET = LogEntryV2CodecFactory.HEADER_SIZE;
    private static final int FIELD_BYTES = Short.BYTES + Long.BYTES;
    private static final long UNKNOWN = 0;

    record UntaggedSegments(Map<String, int[]> checksumsByName) {}

    private final Path logDirectory;
    private long hash = UNKNOWN;
    private boolean resolved;

    public OwnerTag(Path logDirectory) {
        this.logDirectory = logDirectory;
    }

    byte[] tagEntry(byte[] payload) throws IOException {
        return getHash() == UNKNOWN
                ? payload
                : ByteBuffer.allocate(payload.length + FIELD_BYTES)
                        .put(payload, 0, FIELD_OFFSET)
                        .putShort(FIELD_KEY)
                        .putLong(getHash())
                        .put(payload, FIELD_OFFSET, payload.length - FIELD_OFFSET)
                        .array();
    }

    static OptionalLong findTag(byte[] payload) {
        ByteBuffer buffer = ByteBuffer.wrap(payload);
        return payload.length >= FIELD_OFFSET + FIELD_BYTES && buffer.getShort(FIELD_OFFSET) == FIELD_KEY
                ? OptionalLong.of(buffer.getLong(FIELD_OFFSET + Short.BYTES))
                : OptionalLong.empty();
    }

    /** Keeps an existing tag. */
    public void tagSnapshot(Path snapshot) throws IOException {
        Path file = snapshot.resolve(SNAPSHOT_FILE_NAME);
        if (getHash() != UNKNOWN && !Files.exists(file)) {
            DurableFiles.replaceFile(file, encodeHash());
        }
    }

    public void verifySnapshot(Path snapshot) throws IOException {
        Path file = snapshot.resolve(SNAPSHOT_FILE_NAME);
        // No checksum covers a tag that was added to a complete snapshot.
        if (getHash() != UNKNOWN && Files.exists(file) && !Arrays.equals(Files.readAllBytes(file), encodeHash())) {
            throw new IOException(file + " is corrupt, or its snapshot belongs to another cluster or group, not to "
                    + ReplicaDirectory.findOwner(logDirectory));
        }
    }

    void verifyTag(long tag, Path source) throws IOException {
        if (getHash() != UNKNOWN && tag != getHash()) {
            throw new IOException(source + " belongs to another cluster or group, not to "
                    + ReplicaDirectory.findOwner(logDirectory));
        }
    }

    /**
     * Takes, by segment, the checksums of the records before its first tag. The first call for a replica stores them. No such record is written
     * afterward, and a truncation removes only a suffix, so later calls refuse anything but a prefix of those.
     */
    void verifyUntaggedSegments(Map<Path, int[]> checksumsBySegment) throws IOException {
        if (getHash() == UNKNOWN) {
            return;
        }
        Path listFile = logDirectory.resolveSibling(UNTAGGED_LIST_FILE_NAME);
        Map<String, int[]> checksumsByName = new TreeMap<>();
        checksumsBySegment.forEach((segment, checksums) ->
                checksumsByName.put(segment.getFileName().toString(), checksums));
        if (!Files.exists(listFile)) {
            verifyUntaggedNames(checksumsByName);
            ChecksummedFile.writeJson(listFile, new UntaggedSegments(checksumsByName));
            return;
        }
        Map<String, int[]> ownChecksumsByName =
                ChecksummedFile.readJson(listFile, UntaggedSegments.class).checksumsByName();
        for (Map.Entry<String, int[]> segment : checksumsByName.entrySet()) {
            int mismatchIndex =
                    Arrays.mismatch(segment.getValue(), ownChecksumsByName.getOrDefault(segment.getKey(), new int[0]));
            if (mismatchIndex >= 0 && mismatchIndex < segment.getValue().length) {
                throw createUntaggedFileError(logDirectory.resolve(segment.getKey()));
            }
        }
    }

    private void verifyUntaggedNames(Map<String, int[]> checksumsByName) throws IOException {
        Path namesFile = logDirectory.resolveSibling(UNTAGGED_NAMES_FILE_NAME);
        if (!Files.exists(namesFile)) {
            return;
        }
        List<String> ownNames = List.of(ChecksummedFile.readJson(namesFile, String[].class));
        for (Map.Entry<String, int[]> segment : checksumsByName.entrySet()) {
            if (segment.getValue().length > 0 && !ownNames.contains(segment.getKey())) {
                throw createUntaggedFileError(logDirectory.resolve(segment.getKey()));
            }
        }
    }

    /**
     * Takes the latest snapshot at a start. The first call for a replica tags it. Every later snapshot is tagged before it is complete, also
     * a copied one, so later calls refuse an untagged snapshot.
     */
    public void verifyStoredSnapshot(@Nullable Path snapshot) throws IOException {
        if (getHash() == UNKNOWN) {
            return;
        }
        Path markerFile = logDirectory.resolveSibling(TAGGED_SNAPSHOTS_FILE_NAME);
        if (!Files.exists(markerFile)) {
            if (snapshot != null) {
                tagSnapshot(snapshot);
            }
            DurableFiles.replaceFile(markerFile, new byte[0]);
        } else if (snapshot != null && !Files.exists(snapshot.resolve(SNAPSHOT_FILE_NAME))) {
            throw createUntaggedFileError(snapshot);
        }
    }

    private byte[] encodeHash() throws IOException {
        return Long.toString(getHash()).getBytes(StandardCharsets.UTF_8);
    }

    private IOException createUntaggedFileError(Path file) throws IOException {
        return new IOException(file + " was written by a release before 0.4.0, but not by "
                + ReplicaDirectory.findOwner(logDirectory));
    }

    /** The founders of a cluster learn its ID from their first log entries. */
    private synchronized long getHash() throws IOException {
        if (!resolved) {
            ReplicaDirectory.Owner owner = ReplicaDirectory.findOwner(logDirectory);
            resolved = owner == null || !owner.clusterId().isEmpty();
            if (resolved && owner != null) {
                hash = UUID.nameUUIDFromBytes(
                                (owner.clusterId() + "/" + owner.groupId()).getBytes(StandardCharsets.UTF_8))
                        .getLeastSignificantBits();
            }
        }
        return hash;
    }
}
