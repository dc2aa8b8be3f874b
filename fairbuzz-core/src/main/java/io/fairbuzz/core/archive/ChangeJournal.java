package io.fairbuzz.core.archive;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.MalformedDataException;
import io.fairbuzz.core.model.RoomIds;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The exported keys that a replica's recent log entries have written, for a continuous backup. It records only while the shard has
 * an archived position. Log indexes identify the changes, so a backup continues on any replica. For the shard's thread.
 */
public final class ChangeJournal {
    /** The archived position of a shard without a continuous backup. */
    public static final long NOT_ARCHIVED = -1;

    private static final int CHUNK_BYTES = 16 * 1024;

    /** 4 MiB, or about 100,000 keys. */
    private static final int MAX_CHUNK_COUNT = 256;

    /** {@code bytes} holds each key after the {@link #appliedIndex} of its write, which is at most {@code maxIndex}. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Chunk(long maxIndex, byte[] bytes) {}

    private final KeyValueStore store;
    private final Deque<Chunk> chunks = new ArrayDeque<>();

    /** Null unless the journal records. */
    private @Nullable BinaryWriter openChunk;

    private long archivedPosition = NOT_ARCHIVED;
    private long appliedIndex;

    /** The journal has every write of the entries after this index. */
    private long startIndex;

    private long lastShowIndex;

    ChangeJournal(KeyValueStore store) {
        this.store = store;
    }

    /** Returns the last feed position that a continuous backup holds, or {@link #NOT_ARCHIVED}. */
    public long getArchivedPosition() {
        return archivedPosition;
    }

    /** Raises the archived position. {@link #NOT_ARCHIVED} removes it. */
    public void markArchived(long position) {
        if (position == NOT_ARCHIVED) {
            archivedPosition = NOT_ARCHIVED;
            store.delete(ArchiveKeys.createArchivedPositionKey());
        } else if (position > archivedPosition) {
            archivedPosition = position;
            store.put(
                    ArchiveKeys.createArchivedPositionKey(),
                    new BinaryWriter().writeNumber(position).toByteArray());
        }
    }

    /** Call after all records of the log entry {@code index} have been applied. */
    public void finishEntry(long index) {
        appliedIndex = index;
        if ((archivedPosition == NOT_ARCHIVED) != (openChunk == null)) {
            restartRecording();
        }
    }

    public long getAppliedIndex() {
        return appliedIndex;
    }

    /** Returns a number that changes with each write that may depend on another shard's data. */
    public long getLastShowIndex() {
        return lastShowIndex;
    }

    /** Returns whether the journal has every write of the entries after {@code afterIndex}. */
    public boolean hasChangesAfter(long afterIndex) {
        return openChunk != null && afterIndex >= startIndex;
    }

    /** Returns an action, for any thread, that lists the keys written after the entry {@code afterIndex}. Requires {@link #hasChangesAfter}. */
    Supplier<NavigableSet<byte[]>> captureKeys(long afterIndex) {
        List<byte[]> captured = new ArrayList<>();
        chunks.stream().filter(chunk -> chunk.maxIndex() >= afterIndex).forEach(chunk -> captured.add(chunk.bytes()));
        captured.add(Objects.requireNonNull(openChunk).toByteArray());
        return () -> {
            NavigableSet<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
            for (byte[] bytes : captured) {
                for (BinaryReader reader = new BinaryReader(bytes); reader.hasRemaining(); ) {
                    long index = reader.readLong();
                    byte[] key = reader.readBytes();
                    if (index >= afterIndex) {
                        keys.add(key);
                    }
                }
            }
            return keys;
        };
    }

    /** Returns what a snapshot must store for {@link #loadSnapshot}, or null. */
    @Nullable
    StoredValue captureSnapshot() {
        return openChunk == null
                ? null
                : new StoredValue(
                        ArchiveKeys.createJournalIndexKey(),
                        new BinaryWriter().writeNumber(appliedIndex).toByteArray());
    }

    void loadSnapshot() {
        archivedPosition = Objects.requireNonNullElse(
                store.findValue(ArchiveKeys.createArchivedPositionKey(), BinaryReader::readLong), NOT_ARCHIVED);
        appliedIndex = Objects.requireNonNullElse(
                store.findValue(ArchiveKeys.createJournalIndexKey(), BinaryReader::readLong), 0L);
        restartRecording();
    }

    /** Each replica stores results in its own time, so their keys count as written with the ruling. */
    void recordResults(ResultWriter writer) {
        if (openChunk != null) {
            writer.visitKeys(this::recordKey);
        }
    }

    /** Returns the store with its writes recorded. */
    KeyValueStore createRecordingStore() {
        return new KeyValueStore() {
            @Override
            public byte @Nullable [] get(byte[] key) {
                return store.get(key);
            }

            @Override
            public void put(byte[] key, byte[] value) {
                store.put(key, value);
                recordKey(key);
            }

            @Override
            public void delete(byte[] key) {
                store.delete(key);
                recordKey(key);
            }

            @Override
            public void scan(KeyRange range, Predicate<StoredValue> visitor) {
                store.scan(range, visitor);
            }
        };
    }

    /** A show closes only once its rooms have its judgements, and a restore does not deliver those of a closed show again. */
    private static boolean isShowsHeaderOrJudgement(byte[] key) {
        try {
            return (ArchiveKeys.ROOMS.contains(key) || ArchiveKeys.JUDGEMENTS.contains(key))
                    && RoomIds.isShow(ArchiveKeys.parseRoomId(key));
        } catch (MalformedDataException _) {
            return false; // An imported key is arbitrary input.
        }
    }

    private void restartRecording() {
        chunks.clear();
        openChunk = archivedPosition == NOT_ARCHIVED ? null : new BinaryWriter();
        startIndex = appliedIndex;
        lastShowIndex = appliedIndex;
    }

    private void recordKey(byte[] key) {
        if (openChunk == null || !ArchiveKeys.EXPORTED.contains(key)) {
            return;
        }
        openChunk.writeNumber(appliedIndex).writeBytes(key);
        if (ArchiveKeys.SHOW_DATA.contains(key) || isShowsHeaderOrJudgement(key)) {
            lastShowIndex = appliedIndex + 1;
        }
        if (openChunk.getSize() >= CHUNK_BYTES) {
            chunks.add(new Chunk(appliedIndex, openChunk.toByteArray()));
            openChunk = new BinaryWriter();
            if (chunks.size() > MAX_CHUNK_COUNT) {
                startIndex = chunks.remove().maxIndex() + 1;
            }
        }
    }
}
