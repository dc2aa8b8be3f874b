package io.fairbuzz.server.replication.storage;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.codec.v2.V2Decoder;
import com.alipay.sofa.jraft.entity.codec.v2.V2Encoder;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import io.fairbuzz.core.recovery.LogPosition;
import io.fairbuzz.protocol.files.DurableFiles;
import io.fairbuzz.server.metrics.LogSyncMeter;
import io.fairbuzz.server.storage.Directories;
import io.fairbuzz.server.storage.StallWatchdog;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A Raft log in append-only segment files. The library's disk thread writes; any thread reads. Every change is durable
 * when its method returns, and any I/O error is fatal.
 */
public final class SegmentedLogStorage implements LogStorage {
    private final Path directory;
    private final int segmentBytes;
    private final OwnerTag ownerTag;
    private final Timer syncTimer;
    private final BiConsumer<String, Throwable> onFatalError;
    private final NavigableMap<Long, LogSegment> segments = new ConcurrentSkipListMap<>();

    private final ReadWriteLock truncationLock = new ReentrantReadWriteLock();

    /** The library reads the last entry to find its term for every heartbeat and append. */
    private volatile List<LogEntry> lastBatch = List.of();

    /** A status query may still read the last term of a closed replica. */
    private volatile boolean closed;

    private Consumer<LogEntry> loadListener = _ -> {};
    private Consumer<LogPosition> appendListener = _ -> {};
    /** The first appended entry after this index starts a segment. */
    private final AtomicLong segmentEndIndex = new AtomicLong(Long.MAX_VALUE);

    private long maxFirstIndex = Long.MAX_VALUE;
    private long maxUntaggedTerm = Long.MAX_VALUE;

    public SegmentedLogStorage(
            Path directory, int segmentBytes, MeterRegistry meters, BiConsumer<String, Throwable> onFatalError) {
        this.directory = directory;
        this.segmentBytes = segmentBytes;
        this.onFatalError = onFatalError;
        ownerTag = new OwnerTag(directory);
        syncTimer = LogSyncMeter.registerTimer(meters);
    }

    /** Makes {@link #init} check the log against the replica's other files. Each argument is 0 if its file is absent. */
    public void setExpectedState(long snapshotIndex, long storedTerm) {
        maxFirstIndex = snapshotIndex + 1;
        maxUntaggedTerm = storedTerm == 0 ? Long.MAX_VALUE : storedTerm;
    }

    /** {@code listener} receives each entry that {@link #init} finds, in order. */
    public void setLoadListener(Consumer<LogEntry> listener) {
        loadListener = listener;
    }

    /** {@code listener} receives the end of each durable batch before that is acknowledged. */
    public void setAppendListener(Consumer<LogPosition> listener) {
        appendListener = listener;
    }

    @Override
    public boolean init(LogStorageOptions options) {
        return runOrHalt("open", () -> {
            // Another thread replaces the owner file when the node learns its cluster ID.
            List<Path> files = Directories.listVisibleFiles(Files.createDirectories(directory)).stream()
                    .filter(file -> !file.endsWith(ReplicaDirectory.OWNER_FILE_NAME))
                    .toList();
            Map<Path, int[]> untaggedChecksums = new HashMap<>();
            for (Path file : files) {
                LogSegment previous = findLastSegment();
                LogSegment segment = openSegment(file, file.equals(files.getLast()), options, untaggedChecksums);
                if (previous == null && segment.getFirstIndex() > maxFirstIndex) {
                    throw new IOException("the log segments or the snapshot before " + file
                            + " are missing: expected index=" + maxFirstIndex);
                }
                if (previous != null && previous.getNextIndex() != segment.getFirstIndex()) {
                    throw previous.createCorruptionError(previous.getNextIndex());
                }
                segments.put(segment.getFirstIndex(), segment);
            }
            ownerTag.verifyUntaggedSegments(untaggedChecksums);
            DurableFiles.sync(directory);
        });
    }

    /** Adds the checksums of the records before the first {@link OwnerTag} of {@code file} to {@code untaggedChecksums}. */
    private LogSegment openSegment(
            Path file, boolean isLast, LogStorageOptions options, Map<Path, int[]> untaggedChecksums)
            throws IOException {
        Set<Long> tags = new HashSet<>();
        AtomicLong lastTerm = new AtomicLong();
        IntStream.Builder checksums = IntStream.builder();
        LogSegment segment = LogSegment.open(file, isLast, payload -> {
            LogEntry entry = V2Decoder.INSTANCE.decode(payload);
            registerConfiguration(entry, options);
            loadListener.accept(entry);
            OwnerTag.findTag(payload).ifPresent(tags::add);
            lastTerm.set(entry.getId().getTerm());
            if (tags.isEmpty()) {
                CRC32C checksum = new CRC32C();
                checksum.update(payload);
                checksums.add((int) checksum.getValue());
            }
        });
        untaggedChecksums.put(file, checksums.build().toArray());
        for (long tag : tags) {
            ownerTag.verifyTag(tag, file);
        }
        // A term is durable before its first entry is written.
        if (tags.isEmpty() && lastTerm.get() > maxUntaggedTerm) {
            throw new IOException(file + " belongs to another replica: its term=" + lastTerm
                    + " exceeds the stored term=" + maxUntaggedTerm);
        }
        return segment;
    }

    private static void registerConfiguration(LogEntry entry, LogStorageOptions options) {
        if (entry.getType() == EntryType.ENTRY_TYPE_CONFIGURATION) {
            Configuration oldMembers = new Configuration(Objects.requireNonNullElse(entry.getOldPeers(), List.of()));
            options.getConfigurationManager()
                    .add(new ConfigurationEntry(entry.getId(), new Configuration(entry.getPeers()), oldMembers));
        }
    }

    /** May be lower than the index last passed to {@link #truncatePrefix}, which removes only whole segments. */
    @Override
    public long getFirstLogIndex() {
        Map.Entry<Long, LogSegment> first = segments.firstEntry();
        return first == null ? 1 : first.getKey();
    }

    @Override
    public long getLastLogIndex() {
        LogSegment last = findLastSegment();
        return last == null ? 0 : last.getNextIndex() - 1;
    }

    @Override
    public @Nullable LogEntry getEntry(long index) {
        List<LogEntry> batch = lastBatch;
        long batchOffset =
                batch.isEmpty() ? -1 : index - batch.getFirst().getId().getIndex();
        if (batchOffset >= 0 && batchOffset < batch.size()) {
            return batch.get((int) batchOffset);
        }
        Map.Entry<Long, LogSegment> segment = segments.floorEntry(index);

        try {
            byte[] payload = segment == null ? null : segment.getValue().readPayload(index);
            return payload == null ? null : V2Decoder.INSTANCE.decode(payload);
        } catch (IOException e) {
            if (!closed) {
                halt("read", e);
            }
            return null;
        }
    }

    @Override
    @SuppressWarnings("deprecation")
    public long getTerm(long index) {
        LogEntry entry = getEntry(index);
        return entry == null ? 0 : entry.getId().getTerm();
    }

    @Override
    public boolean appendEntry(LogEntry entry) {
        return appendEntries(List.of(entry)) == 1;
    }

    @Override
    public int appendEntries(List<LogEntry> entries) {
        long endIndex = segmentEndIndex.get();
        int earlierCount = Math.clamp(endIndex - entries.getFirst().getId().getIndex() + 1, 0, entries.size());
        if (earlierCount == entries.size()) {
            return appendBatch(entries, false);
        }
        if (earlierCount > 0 && appendBatch(entries.subList(0, earlierCount), false) == 0) {
            return 0;
        }
        segmentEndIndex.compareAndSet(endIndex, Long.MAX_VALUE);
        return earlierCount + appendBatch(entries.subList(earlierCount, entries.size()), true);
    }

    private int appendBatch(List<LogEntry> entries, boolean startsSegment) {
        long startNanos = System.nanoTime();
        List<byte[]> payloads = new ArrayList<>(entries.size());
        for (LogEntry entry : entries) {
            payloads.add(V2Encoder.INSTANCE.encode(entry));
        }
        if (!runOrHalt("append to", () -> {
            payloads.set(0, ownerTag.tagEntry(payloads.getFirst()));
            try (var _ = StallWatchdog.INSTANCE.watchOperation("a log write", directory)) {
                prepareSegment(entries.getFirst().getId().getIndex(), startsSegment)
                        .appendBatch(payloads, segmentBytes);
            }
        })) {
            return 0;
        }
        LogId lastId = entries.getLast().getId();
        appendListener.accept(new LogPosition(lastId.getTerm(), lastId.getIndex()));
        lastBatch = List.copyOf(entries);
        syncTimer.record(System.nanoTime() - startNanos, TimeUnit.NANOSECONDS);
        return entries.size();
    }

    /** The entries up to {@code index} may still be queued for the disk, or be followed by stored ones. */
    public void requestNewSegmentAfter(long index) {
        segmentEndIndex.set(index);
    }

    public boolean holdsEntriesUpTo(long index) {
        Map.Entry<Long, LogSegment> first = segments.firstEntry();
        return first != null && first.getKey() <= index;
    }

    private LogSegment prepareSegment(long index, boolean startsSegment) throws IOException {
        LogSegment segment = findLastSegment();
        if (segment != null && segment.getNextIndex() != index) {
            throw new IOException("index=" + index + " does not follow lastLogIndex=" + getLastLogIndex());
        }
        int maxUsedBytes = startsSegment ? 1 : segmentBytes;
        if (segment == null || segment.getUsedBytes() >= maxUsedBytes) {
            segment = LogSegment.create(directory, index);
            segments.put(index, segment);
        }
        return segment;
    }

    @Override
    public boolean truncatePrefix(long firstIndexKept) {
        waitForReaders();
        return runOrHalt("truncate", () -> {
            for (LogSegment segment : segments.values()) {
                if (segment.getNextIndex() <= firstIndexKept) {
                    deleteSegment(segment);
                }
            }
        });
    }

    @Override
    public boolean truncateSuffix(long lastIndexKept) {
        // Cleared before the wait, because the library then overwrites the ID of the batch's last entry.
        lastBatch = List.of();
        waitForReaders();
        return runOrHalt("truncate", () -> {
            for (LogSegment segment :
                    segments.tailMap(lastIndexKept, false).descendingMap().values()) {
                deleteSegment(segment);
            }
            LogSegment last = findLastSegment();
            if (last != null) {
                try (var _ = StallWatchdog.INSTANCE.watchOperation("a log truncation", directory)) {
                    last.truncateFrom(lastIndexKept + 1);
                }
            }
        });
    }

    /** An empty log accepts any next index, and after a restart the snapshot supplies it. */
    @Override
    public boolean reset(long nextLogIndex) {
        return truncateSuffix(0);
    }

    @Override
    public void shutdown() {
        closed = true;
        runOrHalt("close", () -> {
            for (LogSegment segment : segments.values()) {
                segment.close();
            }
        });
    }

    /** Returns a lock that delays every truncation which starts while it is held. */
    public Lock getReadLock() {
        return truncationLock.readLock();
    }

    /** Later readers need no exclusion: the library narrows its own index range before it truncates the storage. */
    @SuppressWarnings("LockNotBeforeTry")
    private void waitForReaders() {
        truncationLock.writeLock().lock();
        truncationLock.writeLock().unlock();
    }

    /** Deletions are durable one by one, so that a crash leaves no gap. */
    private void deleteSegment(LogSegment segment) throws IOException {
        segments.remove(segment.getFirstIndex());
        try (var _ = StallWatchdog.INSTANCE.watchOperation("a log truncation", directory)) {
            segment.deleteFile();
            DurableFiles.sync(directory);
        }
    }

    private @Nullable LogSegment findLastSegment() {
        Map.Entry<Long, LogSegment> last = segments.lastEntry();
        return last == null ? null : last.getValue();
    }

    private boolean runOrHalt(String verb, IoAction action) {
        try {
            action.run();
            return true;
        } catch (IOException e) {
            halt(verb, e);
            return false;
        }
    }

    private void halt(String verb, IOException cause) {
        onFatalError.accept("cannot " + verb + " the log in " + directory + ": " + cause.getMessage(), cause);
    }
}
