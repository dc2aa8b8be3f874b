package io.fairbuzz.server.storage;

import io.fairbuzz.core.archive.KeyRange;
import io.fairbuzz.core.archive.KeyValueStore;
import io.fairbuzz.core.archive.StoredValue;
import io.fairbuzz.server.FatalError;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.Range;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;

/**
 * A replica's working copy of its archive. It has no write-ahead log and is never reopened: each start rebuilds it from
 * the hard links of a checkpoint, and the Raft log repeats the later writes. A disk error halts the process.
 */
public final class RocksStore implements KeyValueStore, AutoCloseable {
    /** A load deletes and links every table file, but reads none whole. */
    private static final int MAX_LOAD_SECONDS = 300;

    static {
        RocksDatabases.loadLibrary();
    }

    /** In {@link #deferredWrites}, by identity. */
    private static final byte[] DELETED = new byte[0];

    /** Ranges with less data between them are compacted together, because they probably share a file. */
    private static final long MIN_COMPACTION_GAP_BYTES = 64 * 1024 * 1024;

    private interface Operation<T extends @Nullable Object> {
        T run() throws RocksDBException, IOException;
    }

    private interface EntryVisitor {
        boolean visitEntry(RocksIterator iterator) throws RocksDBException;
    }

    /** The contents at one moment, for one thread at a time. Its own writes stay in memory. Reads throw once it is closed. */
    public final class View implements KeyValueStore, AutoCloseable {
        private final NavigableMap<byte[], byte[]> writes = new TreeMap<>(deferredWrites);
        private final Snapshot snapshot = database.getSnapshot();
        private final CompletableFuture<Void> closed = new CompletableFuture<>();

        private View() {}

        @Override
        public byte @Nullable [] get(byte[] key) {
            return getValue(writes, key, () -> {
                try (ReadOptions options = createReadOptions()) {
                    return database.get(options, key);
                }
            });
        }

        @Override
        public void put(byte[] key, byte[] value) {
            writes.put(key, value);
        }

        @Override
        public void delete(byte[] key) {
            put(key, DELETED);
        }

        @Override
        public void scan(KeyRange range, Predicate<StoredValue> visitor) {
            scanValues(writes, this::createReadOptions, range, visitor);
        }

        /** {@link #loadCheckpoint} and closing the store also close its views. */
        @Override
        public void close() {
            lifecycleLock.readLock().lock();
            try {
                if (openViews.remove(this)) {
                    database.releaseSnapshot(snapshot);
                    closed.complete(null);
                }
            } finally {
                lifecycleLock.readLock().unlock();
            }
        }

        private ReadOptions createReadOptions() {
            if (!openViews.contains(this)) {
                throw new IllegalStateException("the view of the store in " + directory + " is closed");
            }
            return new ReadOptions().setSnapshot(snapshot).setFillCache(false);
        }
    }

    private final Path directory;
    private final Set<View> openViews = ConcurrentHashMap.newKeySet();

    /** Held for reading during each use of {@link #database}, and for writing to replace or close it. */
    private final ReadWriteLock lifecycleLock = new ReentrantReadWriteLock();

    /** The writes since {@link #freezeDatabase}. */
    private final ConcurrentSkipListMap<byte[], byte[]> deferredWrites =
            new ConcurrentSkipListMap<>(Arrays::compareUnsigned);

    private final CompactRangeOptions compaction = new CompactRangeOptions()
            .setExclusiveManualCompaction(false)
            .setBottommostLevelCompaction(CompactRangeOptions.BottommostLevelCompaction.kForceOptimized)
            .setCanceled(false);

    private RocksDB database;
    private boolean frozen;

    /** Initializes this class, which unpacks the native library. The first store would otherwise wait for that. */
    public static void loadLibrary() {}

    /** Creates an empty store in {@code directory}, whose contents are discarded. */
    public RocksStore(Path directory) throws IOException {
        this.directory = directory;
        this.database = RocksDatabases.createDatabase(directory, List.of());
    }

    /** Replaces the contents with a checkpoint, which is left unchanged. */
    public void loadCheckpoint(List<Path> checkpointFiles) throws IOException {
        StallWatchdog.INSTANCE.postponeTimeout(MAX_LOAD_SECONDS);
        compaction.setCanceled(true);
        lifecycleLock.writeLock().lock();
        try {
            compaction.setCanceled(false);
            openViews.forEach(View::close);
            database.close();
            deferredWrites.clear();
            database = RocksDatabases.createDatabase(directory, checkpointFiles);
        } finally {
            lifecycleLock.writeLock().unlock();
        }
    }

    /** Keeps further writes in memory, so that another thread can save exactly the present contents. For the writing thread. */
    public void freezeDatabase() {
        frozen = true;
    }

    /** Writes a checkpoint into the existing {@code targetDirectory}. For any thread, while the database is frozen. */
    public void saveCheckpoint(Path targetDirectory) {
        try (var _ = StallWatchdog.INSTANCE.watchSnapshotSave(directory)) {
            runOperation(() -> {
                // RocksDB requires that the directory does not exist.
                Path stagingDirectory = targetDirectory.resolve("staging");
                try (Checkpoint checkpoint = Checkpoint.create(database)) {
                    checkpoint.createCheckpoint(stagingDirectory.toString());
                }
                for (Path file : Directories.listFiles(stagingDirectory)) {
                    Files.move(file, targetDirectory.resolve(file.getFileName()));
                }
                return Files.deleteIfExists(stagingDirectory);
            });
        }
    }

    /** Adds a value to the frozen contents. For any thread. */
    public void putFrozenValue(byte[] key, byte[] value) {
        try (var _ = StallWatchdog.INSTANCE.watchSnapshotSave(directory)) {
            writeToDatabase(key, value);
        }
    }

    /** Ends {@link #freezeDatabase}, stores up to {@code maxWriteCount} deferred writes, and returns whether none remains. For the writing thread. */
    public boolean unfreezeDatabase(int maxWriteCount) {
        frozen = false;
        for (int count = 0; count < maxWriteCount && !deferredWrites.isEmpty(); count++) {
            Map.Entry<byte[], byte[]> write = deferredWrites.firstEntry();
            put(write.getKey(), write.getValue());
        }
        return deferredWrites.isEmpty();
    }

    /** For the writing thread. It does not access the disk. */
    public View openView() {
        return runOperation(() -> {
            View view = new View();
            openViews.add(view);
            return view;
        });
    }

    /** Completes once the views that are open now have been closed. */
    public CompletableFuture<Void> awaitOpenViews() {
        return CompletableFuture.allOf(
                openViews.stream().map(view -> view.closed).toArray(CompletableFuture[]::new));
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        return getValue(deferredWrites, key, () -> database.get(key));
    }

    private byte @Nullable [] getValue(Map<byte[], byte[]> writes, byte[] key, Operation<byte[]> readDatabase) {
        byte[] deferred = writes.get(key);
        if (deferred == null) {
            return runOperation(readDatabase);
        }
        return deferred == DELETED ? null : deferred;
    }

    @Override
    public void put(byte[] key, byte[] value) {
        if (frozen) {
            deferredWrites.put(key, value);
            return;
        }
        writeToDatabase(key, value);
        deferredWrites.remove(key);
    }

    private void writeToDatabase(byte[] key, byte[] value) {
        runOperation(() -> {
            if (value == DELETED) {
                database.delete(RocksDatabases.WITHOUT_LOG, key);
            } else {
                database.put(RocksDatabases.WITHOUT_LOG, key, value);
            }
            return true;
        });
    }

    @Override
    public void delete(byte[] key) {
        put(key, DELETED);
    }

    @Override
    public void scan(KeyRange range, Predicate<StoredValue> visitor) {
        scanValues(deferredWrites, ReadOptions::new, range, visitor);
    }

    private void scanValues(
            NavigableMap<byte[], byte[]> writes,
            Supplier<ReadOptions> createOptions,
            KeyRange range,
            Predicate<StoredValue> visitor) {
        // Copied before the iterator is created, so that a write which moves to the database meanwhile is in one of
        // them.
        TreeMap<byte[], byte[]> pending = new TreeMap<>(Arrays::compareUnsigned);
        writes.subMap(range.start(), range.end()).forEach(pending::put);
        Predicate<Map.Entry<byte[], byte[]>> visitEntry =
                entry -> entry.getValue() == DELETED || visitor.test(new StoredValue(entry.getKey(), entry.getValue()));
        boolean reachedEnd = iterateRange(range, createOptions, iterator -> {
            byte[] key = iterator.key();
            pending.putIfAbsent(key, iterator.value());
            while (!pending.isEmpty() && Arrays.compareUnsigned(pending.firstKey(), key) <= 0) {
                if (!visitEntry.test(pending.pollFirstEntry())) {
                    return false;
                }
            }
            return true;
        });
        while (reachedEnd && !pending.isEmpty() && visitEntry.test(pending.pollFirstEntry())) {}
    }

    /** Deletes the keys in {@code range} that were written before {@link #unfreezeDatabase} last returned true. For any thread. */
    public void deleteRange(KeyRange range) {
        // Range tombstones would slow every read until they are compacted.
        iterateRange(range, ReadOptions::new, iterator -> {
            database.delete(RocksDatabases.WITHOUT_LOG, iterator.key());
            return true;
        });
    }

    /**
     * Rewrites the files that overlap {@code ranges} without their deleted and overwritten values. For any thread.
     *
     * @return false if {@link #loadCheckpoint} or {@link #close} interrupted it
     */
    public boolean compactRanges(List<KeyRange> ranges) {
        List<KeyRange> sorted = ranges.stream()
                .sorted(Comparator.comparing(KeyRange::start, Arrays::compareUnsigned))
                .toList();
        int firstIndex = 0;
        for (int index = 0; index < sorted.size(); index++) {
            byte[] end = sorted.get(index).end();
            if (index + 1 == sorted.size()
                    || estimateBytes(end, sorted.get(index + 1).start()) >= MIN_COMPACTION_GAP_BYTES) {
                if (!compactRange(sorted.get(firstIndex).start(), end)) {
                    return false;
                }
                firstIndex = index + 1;
            }
        }
        return true;
    }

    @Override
    public void close() {
        compaction.setCanceled(true);
        lifecycleLock.writeLock().lock();
        try {
            openViews.forEach(View::close);
            database.close();
        } finally {
            lifecycleLock.writeLock().unlock();
        }
    }

    /** Returns false if {@code visitor} ended the iteration. */
    private boolean iterateRange(KeyRange range, Supplier<ReadOptions> createOptions, EntryVisitor visitor) {
        return runOperation(() -> {
            try (Slice end = new Slice(range.end());
                    ReadOptions options = createOptions.get().setIterateUpperBound(end);
                    RocksIterator iterator = database.newIterator(options)) {
                for (iterator.seek(range.start()); iterator.isValid(); iterator.next()) {
                    if (!visitor.visitEntry(iterator)) {
                        return false;
                    }
                }
                iterator.status();
                return true;
            }
        });
    }

    private long estimateBytes(byte[] startKey, byte[] endKey) {
        return runOperation(() -> {
            try (Slice start = new Slice(startKey);
                    Slice end = new Slice(endKey)) {
                return database.getApproximateSizes(
                                List.of(new Range(start, end)), SizeApproximationFlag.INCLUDE_FILES)[0];
            }
        });
    }

    private boolean compactRange(byte[] startKey, byte[] endKey) {
        return runOperation(() -> {
            try {
                database.compactRange(database.getDefaultColumnFamily(), startKey, endKey, compaction);
            } catch (RocksDBException exception) {
                if (!compaction.canceled()) {
                    throw exception;
                }
            }
            return !compaction.canceled();
        });
    }

    private <T extends @Nullable Object> T runOperation(Operation<T> operation) {
        lifecycleLock.readLock().lock();
        try {
            if (database.isClosed()) {
                throw new IllegalStateException("the store in " + directory + " is closed");
            }
            return operation.run();
        } catch (RocksDBException | IOException exception) {
            FatalError.halt("the disk of the store in " + directory + " is full or corrupt", exception);
            throw new IllegalStateException(exception);
        } finally {
            lifecycleLock.readLock().unlock();
        }
    }
}
