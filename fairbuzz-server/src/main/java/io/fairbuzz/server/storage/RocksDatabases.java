package io.fairbuzz.server.storage;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteOptions;

/** Loads the native library, and configures and opens the database of each {@link RocksStore}. */
final class RocksDatabases {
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
    static final WriteOptions WITHOUT_LOG = new WriteOptions().setDisableWAL(true);

    private static final Options OPTIONS = new Options(createDatabaseOptions(), new ColumnFamilyOptions())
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

    private RocksDatabases() {}

    /** Initializes this class, which must precede the creation of any native object. */
    static void loadLibrary() {}

    /** Replaces the contents of {@code directory} with {@code checkpointFiles}, which may be empty and are left unchanged. */
    static RocksDB createDatabase(Path directory, List<Path> checkpointFiles) throws IOException {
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

    /** Each change starts a new manifest. An old one would keep the first and last keys of erased files, which may hold player IDs. */
    private static DBOptions createDatabaseOptions() {
        Properties properties = new Properties();
        properties.setProperty("max_manifest_file_size", "1");
        properties.setProperty("max_manifest_space_amp_pct", "0");
        return requireNonNull(DBOptions.getDBOptionsFromProps(properties));
    }
}
