package io.fairbuzz.server.replication;

import com.alipay.sofa.jraft.entity.codec.v2.LogEntryV2CodecFactory;
import io.fairbuzz.server.storage.ChecksummedFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.UUID;

/**
 * Marks log records and snapshots with a hash of their cluster and group, so that a single foreign file is detected.
 * Releases before 0.4.0 wrote no tag; see {@link #verifyUntaggedSegments}. Thread-safe.
 */
final class OwnerTag {
    private static final String SNAPSHOT_FILE_NAME = "__owner";

    /** Beside the log directory, in which release 0.4.0 expects only segments. */
    private static final String UNTAGGED_LIST_FILE_NAME = "untagged-segments-v1";

    /** The Protocol Buffers key of the 64-bit field 1000. It precedes the fields of the library, which skips it. */
    private static final short FIELD_KEY = (short) 0xC13E;

    private static final int FIELD_OFFSET = LogEntryV2CodecFactory.HEADER_SIZE;
    private static final int FIELD_BYTES = Short.BYTES + Long.BYTES;
    private static final long UNKNOWN = 0;

    private final Path logDirectory;
    private long hash = UNKNOWN;
    private boolean resolved;

    OwnerTag(Path logDirectory) {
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

    void tagSnapshot(Path snapshot) throws IOException {
        if (getHash() != UNKNOWN) {
            Files.writeString(snapshot.resolve(SNAPSHOT_FILE_NAME), Long.toString(getHash()));
        }
    }

    void verifySnapshot(Path snapshot) throws IOException {
        Path file = snapshot.resolve(SNAPSHOT_FILE_NAME);
        if (Files.exists(file)) {
            verifyTag(Long.parseLong(Files.readString(file)), snapshot);
        }
    }

    void verifyTag(long tag, Path source) throws IOException {
        if (getHash() != UNKNOWN && tag != getHash()) {
            throw new IOException(source + " belongs to another cluster or group, not to "
                    + ReplicaDirectory.findOwner(logDirectory));
        }
    }

    /**
     * Takes the segments whose first record has no tag. The first call for a replica stores their names. No such segment is written
     * afterward, so later calls refuse any other.
     */
    void verifyUntaggedSegments(List<Path> segments) throws IOException {
        if (getHash() == UNKNOWN) {
            return;
        }
        Path listFile = logDirectory.resolveSibling(UNTAGGED_LIST_FILE_NAME);
        List<String> names = segments.stream()
                .map(segment -> segment.getFileName().toString())
                .toList();
        if (!Files.exists(listFile)) {
            ChecksummedFile.writeJson(listFile, names);
        }
        List<String> ownNames = List.of(ChecksummedFile.readJson(listFile, String[].class));
        for (String name : names) {
            if (!ownNames.contains(name)) {
                throw new IOException(logDirectory.resolve(name) + " was written by a release before 0.4.0, but not by "
                        + ReplicaDirectory.findOwner(logDirectory));
            }
        }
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
