package io.fairbuzz.core.archive;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.MalformedDataException;
import io.fairbuzz.core.codec.NodeProtocol;
import io.fairbuzz.core.codec.Sha256;
import io.fairbuzz.core.model.PlayerResult;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The checksum of a bounded run of a shard's stored values. It is equal on all replicas at one log index.
 *
 * @param nextAfterKey where the next run starts; empty at the end of the store
 */
@SuppressWarnings("ArrayRecordComponent")
public record StoreDigest(long checksum, byte[] nextAfterKey) {
    private static final int MAX_RUN_BYTES = 64 * 1024;

    /** The {@code afterKey} of the first run of {@link ArchiveKeys#DIGESTED_UNEXPORTED}. It follows every exported key. */
    private static final byte[] UNEXPORTED_START = {(byte) 128};

    /** Starts a range of protocol version 6, in which a run count and an {@code afterKey} follow. No digested key starts with it. */
    private static final byte MULTIPLE_RUNS = (byte) 255;

    private static final int MAX_RUN_COUNT = 16;
    private static final int CHECKPOINTS_PER_ADDED_RUN = 32;

    /**
     * Returns the range of the checkpoint with {@code checkpointIndex} in a pass over the store. Only a large store reaches a high index, and
     * so pays for longer ranges.
     */
    public static byte[] createRange(byte[] afterKey, int checkpointIndex, int protocolVersion) {
        int runCount = Math.min(MAX_RUN_COUNT, 1 + checkpointIndex / CHECKPOINTS_PER_ADDED_RUN);
        return runCount == 1 || protocolVersion < NodeProtocol.VERSION_6
                ? limitToVersion(afterKey, protocolVersion)
                : new BinaryWriter()
                        .writeByte(MULTIPLE_RUNS)
                        .writeByte(runCount)
                        .appendBytes(afterKey)
                        .toByteArray();
    }

    /** Returns {@code afterKey} if all members of {@code protocolVersion} digest its run alike, and otherwise the start of the store. */
    public static byte[] limitToVersion(byte[] afterKey, int protocolVersion) {
        return protocolVersion >= NodeProtocol.VERSION_6 || isInExportedRun(afterKey) ? afterKey : new byte[0];
    }

    /** Takes a result of {@link #createRange}. Omits the data of deleted rooms, which each replica erases in its own time. */
    public static StoreDigest compute(KeyValueStore store, byte[] digestedRange) {
        boolean hasRunCount = digestedRange.length >= 2 && digestedRange[0] == MULTIPLE_RUNS;
        int runCount = hasRunCount ? digestedRange[1] : 1;
        byte[] afterKey = Arrays.copyOfRange(digestedRange, hasRunCount ? 2 : 0, digestedRange.length);
        Archive archive = new Archive(store);
        boolean exported = isInExportedRun(afterKey);
        KeyRange range = exported ? ArchiveKeys.EXPORTED : ArchiveKeys.DIGESTED_UNEXPORTED;
        List<StoredValue> values = readRun(store, archive, range.startAfter(afterKey), runCount * MAX_RUN_BYTES);
        byte[] afterRange = exported ? UNEXPORTED_START.clone() : new byte[0];
        byte[] hash = Sha256.createDigest()
                .digest(new BinaryWriter().writeList(values).toByteArray());
        return new StoreDigest(
                ByteBuffer.wrap(hash).getLong(),
                values.isEmpty() ? afterRange : values.getLast().key());
    }

    private static boolean isInExportedRun(byte[] afterKey) {
        return Arrays.compareUnsigned(afterKey, UNEXPORTED_START) < 0;
    }

    private static List<StoredValue> readRun(KeyValueStore store, Archive archive, KeyRange range, int maxBytes) {
        return new BackupTransfer(store, archive.getRooms())
                .readValues(range, maxBytes, stored -> normalizeValue(archive, stored));
    }

    /** Removes what depends on whether a replica has a write of release 0.1.0 from that release's snapshot or from its log. */
    private static @Nullable StoredValue normalizeValue(Archive archive, StoredValue stored) {
        byte[] key = stored.key();
        BinaryReader reader = new BinaryReader(stored.value());
        try {
            if (ArchiveKeys.ROOMS.contains(key)) {
                return new StoredValue(key, RoomHeader.read(reader).encode());
            }
            if (ArchiveKeys.parseFeedPosition(key) > 0) {
                return new StoredValue(key, FeedItem.read(reader).encode());
            }
            if (isOfFormat1Ruling(archive, ArchiveKeys.RESULT_PAGES, key)) {
                List<PlayerResult> results = reader.readList(source -> clearUnrankedFlag(PlayerResult.read(source)));
                return new StoredValue(
                        key, new BinaryWriter().writeList(results).toByteArray());
            }
            return isOfFormat1Ruling(archive, ArchiveKeys.QUESTION_BODIES, key) ? null : stored;
        } catch (MalformedDataException _) {
            return stored;
        }
    }

    /** Releases 0.2.0 and 0.3.0 lost this flag when they replayed the log. */
    private static PlayerResult clearUnrankedFlag(PlayerResult result) {
        return result.rank() > 0 || result.judged() == null
                ? result
                : result.withRank(0, result.judged().withUnexplainedDelay(false));
    }

    /** Returns whether {@code key} is in {@code range}, and names a question that release 0.1.0 ruled. */
    private static boolean isOfFormat1Ruling(Archive archive, KeyRange range, byte[] key) {
        try {
            RulingHeader ruling = range.contains(key)
                    ? archive.findRuling(ArchiveKeys.parseRoomId(key), ArchiveKeys.parseQuestion(key))
                    : null;
            return ruling != null && ruling.summary().closeReason() == null;
        } catch (MalformedDataException _) {
            return false;
        }
    }
}
