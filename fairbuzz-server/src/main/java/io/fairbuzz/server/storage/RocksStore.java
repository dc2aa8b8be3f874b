package io.fairbuzz.server.storage;

import io.fairbuzz.core.archive.KeyValueStore;
import io.fairbuzz.core.archive.StoredValue;
import io.fairbuzz.server.FatalError;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.Checkpoint;
import org.rocksdb.CompressionType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteOptions;

/**
 * A replica's working copy of its archive. It has no write-ahead log and is never reopened: each start rebuilds it from
 * the hard links of a checkpoint, and the Raft log repeats the later writes. A disk error halts the process.
 */
public final class RocksStore implements KeyValueStore, AutoCloseable {
    private static final long MEBIBYTE = 1024 * 1024;

    static {
        try {
            // Unlinks the extracted library once it is mapped. By default, each killed process leaves its copy behind.
            Path directory = Files.createTempDirectory("fairbuzz-rocksdb");
            NativeLibraryLoader.getInstance().loadLibrary(directory.toString());
            RocksDB.loadLibrary();
            Directories.deleteRecursively(directory);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    // Shared by all stores of the process, and never closed.
    private static final Cache BLOCK_CACHE = new LRUCache(32 * MEBIBYTE, 2);
    private static final WriteOptions WITHOUT_LOG = new WriteOptions().setDisableWAL(true);
    private static final Options OPTIONS = new Options()
            .setCreateIfMissing(true)
            .setParanoidChecks(true)
            .setAvoidFlushDuringShutdown(true)
            .setSkipStatsUpdateOnDbOpen(true)
            .setMaxOpenFiles(128)
            .setStatsDumpPeriodSec(0)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
            .setWriteBufferSize(16 * MEBIBYTE)
            // Each snapshot flushes about 5 MB. With the default of 256 MB, every fourth one rewrote the base level.
            .setLevel0FileNumCompactionTrigger(8)
            .setMaxBytesForLevelBase(48 * MEBIBYTE)
            .setTargetFileSizeBase(8 * MEBIBYTE)
            .setTargetFileSizeMultiplier(2)
            // Spreads a table file's writeback, behind which the Raft log's fsyncs would wait.
            .setBytesPerSync(MEBIBYTE)
            .setAllowFAllocate(false)
            .setCompressionType(CompressionType.LZ4_COMPRESSION)
            .setTableFormatConfig(new BlockBasedTableConfig()
                    .setBlockCache(BLOCK_CACHE)
                    .setBlockSize(16 * 1024)
                    .setFilterPolicy(new BloomFilter(10)));

    private interface Operation<T extends @Nullable Object> {
        T run() throws RocksDBException, IOException;
    }

    private final Path directory;

    /** Held for reading during each use of {@link #database}, and for writing to replace or close it. */
    private final ReadWriteLock lifecycleLock = new ReentrantReadWriteLock();

    /** The writes since {@link #freezeDatabase}. */
    private final ConcurrentSkipListMap<byte[], byte[]> deferredWrites =
            new ConcurrentSkipListMap<>(Arrays::compareUnsigned);

    private RocksDB database;
    private boolean frozen;

    /** Initializes this class, which unpacks the native library. The first store would otherwise wait for that. */
    public static void loadLibrary() {}

    /** Creates an empty store in {@code directory}, whose contents are discarded. */
    public RocksStore(Path directory) throws IOException {
        this.directory = directory;
        this.database = createDatabase(directory, List.of());
    }

    /** Replaces the contents with a checkpoint, which is left unchanged. */
    public void loadCheckpoint(List<Path> checkpointFiles) throws IOException {
        lifecycleLock.writeLock().lock();
        try {
            database.close();
            deferredWrites.clear();
            database = createDatabase(directory, checkpointFiles);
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
        runOperation(() -> {
            // RocksDB insists on creating the directory itself.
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

    /** Ends {@link #freezeDatabase}. For the writing thread. */
    public void unfreezeDatabase() {
        frozen = false;
        deferredWrites.forEach(this::put);
        deferredWrites.clear();
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        byte[] deferred = deferredWrites.get(key);
        return deferred != null ? deferred : runOperation(() -> database.get(key));
    }

    @Override
    public void put(byte[] key, byte[] value) {
        if (frozen) {
            deferredWrites.put(key, value);
            return;
        }
        runOperation(() -> {
            database.put(WITHOUT_LOG, key, value);
            return true;
        });
    }

    /** For the writing thread. */
    @Override
    public List<StoredValue> scan(byte[] afterKey, int minBytes) {
        return runOperation(() -> {
            TreeMap<byte[], byte[]> values = new TreeMap<>(Arrays::compareUnsigned);
            try (RocksIterator iterator = database.newIterator()) {
                long byteCount = 0;
                for (iterator.seek(Arrays.copyOf(afterKey, afterKey.length + 1));
                        iterator.isValid() && byteCount < minBytes;
                        iterator.next()) {
                    byte[] key = iterator.key();
                    byte[] value = iterator.value();
                    values.put(key, value);
                    byteCount += key.length + value.length;
                }
                iterator.status();
                values.putAll(
                        iterator.isValid()
                                ? deferredWrites.subMap(afterKey, false, values.lastKey(), true)
                                : deferredWrites.tailMap(afterKey, false));
            }
            return values.entrySet().stream()
                    .map(entry -> new StoredValue(entry.getKey(), entry.getValue()))
                    .toList();
        });
    }

    @Override
    public void close() {
        lifecycleLock.writeLock().lock();
        try {
            database.close();
        } finally {
            lifecycleLock.writeLock().unlock();
        }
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

    private static RocksDB createDatabase(Path directory, List<Path> checkpointFiles) throws IOException {
        Directories.deleteRecursively(directory);
        Files.createDirectories(directory);
        for (Path file : checkpointFiles) {
            Path target = directory.resolve(file.getFileName());
            if (file.toString().endsWith(".sst")) {
                Files.createLink(target, file);
            } else {
                Files.copy(file, target);
            }
        }
        if (!checkpointFiles.isEmpty() && !Files.exists(directory.resolve("CURRENT"))) {
            throw new IOException("the checkpoint " + checkpointFiles + " lacks the file CURRENT");
        }
        try {
            return RocksDB.open(OPTIONS, directory.toString());
        } catch (RocksDBException exception) {
            throw new IOException("cannot open the store in " + directory + ": " + exception.getMessage(), exception);
        }
    }
}
