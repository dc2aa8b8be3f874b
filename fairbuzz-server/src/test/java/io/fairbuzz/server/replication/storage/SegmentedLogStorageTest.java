package io.fairbuzz.server.replication.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.conf.ConfigurationManager;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import io.fairbuzz.protocol.files.DurableFiles;
import io.fairbuzz.server.replication.raft.RaftNode;
import io.fairbuzz.server.storage.ChecksummedFile;
import io.fairbuzz.server.storage.Directories;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentedLogStorageTest {
    private static final int SEGMENT_BYTES = 400;

    @TempDir
    Path directory;

    private final List<String> fatalErrors = new ArrayList<>();
    private final LogStorageOptions options = new LogStorageOptions();
    private SegmentedLogStorage storage;

    @BeforeEach
    void reopenStorage() {
        if (storage != null) {
            storage.shutdown();
        }
        options.setConfigurationManager(new ConfigurationManager());
        storage = new SegmentedLogStorage(
                directory, SEGMENT_BYTES, new SimpleMeterRegistry(), (message, _) -> fatalErrors.add(message));
        storage.init(options);
    }

    @AfterEach
    void closeStorage() {
        storage.shutdown();
    }

    static LogEntry createEntry(long index, String data) {
        LogEntry entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
        entry.setId(new LogId(index, 1));
        entry.setData(ByteBuffer.wrap(data.getBytes(StandardCharsets.UTF_8)));
        return entry;
    }

    private void appendBatch(long firstIndex, long lastIndex) {
        storage.appendEntries(LongStream.rangeClosed(firstIndex, lastIndex)
                .mapToObj(index -> createEntry(index, "<" + index + ">"))
                .toList());
    }

    private void corruptEntry(long index) throws IOException {
        for (Path file : Directories.listFiles(directory)) {
            String content = Files.readString(file, StandardCharsets.ISO_8859_1);
            Files.writeString(file, content.replace("<" + index + ">", "[" + index + ">"), StandardCharsets.ISO_8859_1);
        }
    }

    @Test
    void opensWhileTheOwnerFileIsBeingWritten() throws IOException {
        appendBatch(1, 3);

        DurableFiles.createFile(directory.resolve(ReplicaDirectory.OWNER_FILE_NAME), _ -> reopenStorage());

        assertThat(fatalErrors).isEmpty();
        assertThat(storage.getLastLogIndex()).isEqualTo(3);
    }

    @Test
    void opensBesideAHiddenFile() throws IOException {
        appendBatch(1, 3);
        Files.createFile(directory.resolve(".DS_Store"));

        reopenStorage();

        assertThat(fatalErrors).isEmpty();
        assertThat(storage.getLastLogIndex()).isEqualTo(3);
    }

    @Test
    void untaggedSegmentOfAnotherClusterIsFatal() throws IOException {
        appendBatch(1, 3);
        Path logDirectory = claimLogDirectory();
        reopenOwnedLog(logDirectory);
        appendBatch(1, 3);
        copyUntaggedSegments(logDirectory);

        reopenOwnedLog(logDirectory);

        assertThat(fatalErrors).isNotEmpty();
    }

    @Test
    void untaggedSegmentThatReplacesOneOfTheSameNameIsFatal() throws IOException {
        appendBatch(1, 3);
        Path logDirectory = claimLogDirectory();
        copyUntaggedSegments(logDirectory);
        storage.truncateSuffix(2);
        LogEntry foreignEntry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
        foreignEntry.setId(new LogId(3, 1));
        foreignEntry.setData(ByteBuffer.wrap(new byte[] {42}));
        storage.appendEntry(foreignEntry);
        reopenOwnedLog(logDirectory);
        assertThat(fatalErrors).isEmpty();
        copyUntaggedSegments(logDirectory);

        reopenOwnedLog(logDirectory);

        assertThat(fatalErrors).isNotEmpty();
    }

    @Test
    void untaggedSegmentFromBeforeTheUpgradeOpensAfterAppendsAndTruncations() throws IOException {
        appendBatch(1, 3);
        Path logDirectory = claimLogDirectory();
        copyUntaggedSegments(logDirectory);
        reopenOwnedLog(logDirectory);
        appendBatch(4, 5);
        reopenOwnedLog(logDirectory);
        storage.truncateSuffix(2);

        reopenOwnedLog(logDirectory);

        assertThat(storage.getLastLogIndex()).isEqualTo(2);
        assertThat(fatalErrors).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void untaggedSegmentOpensOnlyIfRelease5HasListedIt(boolean listed) throws IOException {
        appendBatch(1, 3);
        Path logDirectory = claimLogDirectory();
        copyUntaggedSegments(logDirectory);
        List<String> names = Directories.listFiles(logDirectory).stream()
                .map(file -> file.getFileName().toString())
                .filter(name -> listed && name.endsWith(LogSegment.FILE_SUFFIX))
                .toList();
        Path namesFile = logDirectory.resolveSibling("untagged-segments-v1");
        ChecksummedFile.writeJson(namesFile, names);

        reopenOwnedLog(logDirectory);

        assertThat(fatalErrors.isEmpty()).isEqualTo(listed);
        assertThat(ChecksummedFile.readJson(namesFile, String[].class)).containsExactlyElementsOf(names);
    }

    private Path claimLogDirectory() throws IOException {
        ReplicaDirectory replica = new ReplicaDirectory(directory.resolve("replica"));
        replica.claimFiles(new ReplicaDirectory.Owner("cluster", "a", "test"));
        return replica.getLogDirectory();
    }

    /** {@link #directory} has no owner, so its segments equal those of a release before 0.4.0. */
    private void copyUntaggedSegments(Path logDirectory) throws IOException {
        for (Path file : Directories.listFiles(directory)) {
            if (file.toString().endsWith(LogSegment.FILE_SUFFIX)) {
                Files.copy(file, logDirectory.resolve(file.getFileName()), StandardCopyOption.REPLACE_EXISTING);
            }
        }
    }

    private void reopenOwnedLog(Path logDirectory) {
        storage.shutdown();
        storage = new SegmentedLogStorage(
                logDirectory, SEGMENT_BYTES, new SimpleMeterRegistry(), (message, _) -> fatalErrors.add(message));
        storage.setExpectedState(0, 1);
        storage.init(options);
    }

    @Test
    void requestedSegmentStartsAfterTheEntriesThatWereStillQueued() {
        appendBatch(1, 1);
        storage.requestNewSegmentAfter(3);
        appendBatch(2, 2);
        appendBatch(3, 5);
        assertThat(storage.holdsEntriesUpTo(3)).isTrue();

        storage.truncatePrefix(5);

        assertThat(storage.holdsEntriesUpTo(3)).isFalse();
        reopenStorage();
        assertThat(List.of(storage.getFirstLogIndex(), storage.getLastLogIndex()))
                .containsExactly(4L, 5L);
    }

    @Test
    void matchesAModelUnderRandomAppendsTruncationsAndRestarts() {
        Random random = new Random(1);
        NavigableMap<Long, LogEntry> expected = new TreeMap<>();
        long nextIndex = 1;
        for (int step = 0; step < 300; step++) {
            int operation = expected.isEmpty() ? -1 : random.nextInt(16);
            switch (operation) {
                case 0 -> {
                    nextIndex = random.nextLong(expected.firstKey(), nextIndex);
                    storage.truncateSuffix(nextIndex - 1);
                    expected.tailMap(nextIndex).clear();
                }
                case 1 -> {
                    long firstIndexKept = random.nextLong(expected.firstKey(), nextIndex + 10);
                    storage.truncatePrefix(firstIndexKept);
                    expected.headMap(firstIndexKept).clear();
                    nextIndex = Math.max(nextIndex, firstIndexKept);
                }
                case 2 -> {
                    nextIndex += 10;
                    storage.reset(nextIndex);
                    expected.clear();
                }
                case 3 -> {
                    reopenStorage();
                }
                default -> {
                    List<LogEntry> batch = List.of(
                            createEntry(nextIndex++, "first " + step), createEntry(nextIndex++, "second " + step));
                    storage.appendEntries(batch);
                    batch.forEach(entry -> expected.put(entry.getId().getIndex(), entry));
                }
            }
            expected.forEach(
                    (index, entry) -> assertThat(storage.getEntry(index)).isEqualTo(entry));
            assertThat(storage.getEntry(nextIndex)).isNull();
        }
        assertThat(fatalErrors).isEmpty();
    }

    @Test
    void prefixTruncationDeletesOnlyWholeSegments() throws IOException {
        appendBatch(1, 20);
        appendBatch(21, 40);
        appendBatch(41, 41);

        storage.truncatePrefix(22);

        assertThat(storage.getFirstLogIndex()).isEqualTo(21);
        assertThat(Directories.listFiles(directory)).hasSize(2);
        assertThat(storage.getEntry(5)).isNull();
        assertThat(storage.getEntry(25)).isEqualTo(createEntry(25, "<25>"));
        assertThat(fatalErrors).isEmpty();
    }

    @Test
    void interruptedReaderLeavesTheSegmentOpen() {
        appendBatch(1, 2);
        appendBatch(3, 3);

        Thread.currentThread().interrupt();
        LogEntry entry = storage.getEntry(1);
        assertThat(Thread.interrupted()).isTrue();
        appendBatch(4, 4);

        assertThat(fatalErrors).isEmpty();
        assertThat(entry).isEqualTo(createEntry(1, "<1>"));
    }

    @Test
    void restoresAJointConfiguration() {
        LogEntry entry = new LogEntry(EntryType.ENTRY_TYPE_CONFIGURATION);
        entry.setId(new LogId(1, 1));
        entry.setPeers(List.of(RaftNode.createPeerId("new")));
        entry.setOldPeers(List.of(RaftNode.createPeerId("old")));
        storage.appendEntry(entry);

        reopenStorage();

        ConfigurationEntry restored = options.getConfigurationManager().getLastConfiguration();
        assertThat(RaftNode.listNodeIds(restored.getConf())).containsExactly("new");
        assertThat(RaftNode.listNodeIds(restored.getOldConf())).containsExactly("old");
    }

    @Test
    void dropsATornBatchAndNeverRestoresItsLaterRecords() throws IOException {
        appendBatch(1, 2);
        appendBatch(3, 5);
        corruptEntry(4);

        reopenStorage();
        assertThat(storage.getLastLogIndex()).isEqualTo(3);
        appendBatch(4, 4);
        reopenStorage();

        assertThat(storage.getLastLogIndex()).isEqualTo(4);
        assertThat(fatalErrors).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 20, 21})
    void corruptionOfASyncedBatchIsFatalOnReadAndOnOpen(int index) throws IOException {
        appendBatch(1, 20);
        appendBatch(21, 22);
        appendBatch(23, 23);
        corruptEntry(index);

        assertThat(storage.getEntry(index)).isNull();
        reopenStorage();

        assertThat(fatalErrors).hasSize(2).allMatch(message -> message.endsWith("is corrupt at index=" + index));
    }

    @Test
    void failedWriteIsFatal() throws IOException {
        Files.delete(directory);

        assertThat(storage.appendEntry(createEntry(1, "entry"))).isFalse();

        assertThat(fatalErrors).singleElement().asString().startsWith("cannot append to the log in");
    }
}
