package io.fairbuzz.server.replication.storage;

import static io.fairbuzz.server.replication.storage.SegmentedLogStorageTest.createEntry;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.ConfigurationManager;
import com.alipay.sofa.jraft.core.FSMCallerImpl;
import com.alipay.sofa.jraft.core.NodeMetrics;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.error.RaftException;
import com.alipay.sofa.jraft.option.LogManagerOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.LogManager;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.impl.LogManagerImpl;
import com.lmax.disruptor.Sequencer;
import io.fairbuzz.server.replication.replica.TestGroup;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Suspends a caller after one of the library's checks, and truncates the log or shuts it down meanwhile. */
class LockingLogManagerTest {
    private static final int READ_INDEX = 2;

    enum Truncation {
        PREFIX,
        SUFFIX,
        RESET
    }

    @TempDir
    Path directory;

    private final List<String> fatalErrors = new CopyOnWriteArrayList<>();
    private final CompletableFuture<Thread> truncatingThread = new CompletableFuture<>();
    private volatile Runnable beforeNextRead = () -> {};
    private SegmentedLogStorage storage;
    private LogManager manager;

    @BeforeEach
    void createStorage() {
        SegmentedLogStorage writer = openStorage();
        for (int index = 1; index <= 4; index++) {
            writer.appendEntry(createEntry(index, "old"));
        }
        writer.shutdown();
        storage = openStorage();
    }

    @AfterEach
    void closeStorage() throws InterruptedException {
        manager.shutdown();
        manager.join();
        storage.shutdown();
    }

    @ParameterizedTest
    @EnumSource
    void readsAnEntryThatIsTruncatedDuringTheRead(Truncation truncation) {
        startManager(new LockingLogManager(storage.getReadLock()));
        assertThat(readDuringTruncation(truncation, () -> manager.getEntry(READ_INDEX)))
                .isEqualTo(createEntry(READ_INDEX, "old"));
        assertThat(fatalErrors).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void readsATermThatIsTruncatedDuringTheRead(Truncation truncation) {
        startManager(new LockingLogManager(storage.getReadLock()));
        assertThat(readDuringTruncation(truncation, () -> manager.getTerm(READ_INDEX)))
                .isEqualTo(1L);
        assertThat(fatalErrors).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void libraryManagerReportsTheSameReadAsCorruption(Truncation truncation) {
        startManager(new LogManagerImpl());
        readDuringTruncation(truncation, () -> manager.getEntry(READ_INDEX));
        assertThat(fatalErrors).containsExactly("Corrupted entry at index=2, not found");
    }

    @Test
    void completesAFlushThatRacesWithShutdown() throws Exception {
        startManager(new LockingLogManager(storage.getReadLock()));
        FutureTask<Void> shutdown = new FutureTask<>(() -> {
            manager.shutdown();
            manager.join();
            return null;
        });
        runBeforeNextDiskEvent(() -> {
            Thread.ofPlatform().daemon().start(shutdown);
            // Lets the disk thread exit, unless the shutdown waits for this flush.
            Thread.sleep(500);
            return null;
        });
        FutureTask<LogId> flush = new FutureTask<>(() -> manager.getLastLogId(true));
        Thread.ofPlatform().daemon().start(flush);

        assertThat(flush).succeedsWithin(Duration.ofSeconds(10)).isEqualTo(new LogId(4, 1));
        assertThat(shutdown).succeedsWithin(TestGroup.TIMEOUT);
    }

    /** Runs {@code action} on the next publishing thread, before it claims a slot of the library's disk queue. */
    private void runBeforeNextDiskEvent(Callable<Void> action) throws IllegalAccessException {
        Object diskQueue = FieldUtils.readField(manager, "diskQueue", true);
        Object sequencer = FieldUtils.readField(diskQueue, "sequencer", true);
        AtomicBoolean pending = new AtomicBoolean(true);
        Object proxy = Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Sequencer.class}, (_, method, arguments) -> {
                    if (method.getName().equals("next") && pending.getAndSet(false)) {
                        action.call();
                    }
                    return method.invoke(sequencer, arguments);
                });
        FieldUtils.writeField(diskQueue, "sequencer", proxy, true);
    }

    private SegmentedLogStorage openStorage() {
        return new SegmentedLogStorage(
                directory, 1, new SimpleMeterRegistry(), (message, _) -> fatalErrors.add(message));
    }

    private void startManager(LogManager newManager) {
        LogManagerOptions options = new LogManagerOptions();
        options.setGroupId("test");
        options.setLogStorage((LogStorage) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {LogStorage.class},
                (_, method, arguments) -> callStorage(method, arguments)));
        options.setConfigurationManager(new ConfigurationManager());
        options.setNodeMetrics(new NodeMetrics(false));
        options.setRaftOptions(new RaftOptions());
        options.setFsmCaller(new FSMCallerImpl() {
            @Override
            public boolean onError(RaftException error) {
                return fatalErrors.add(error.getStatus().getErrorMsg());
            }
        });
        manager = newManager;
        assertThat(manager.init(options)).isTrue();
    }

    private Object callStorage(Method method, Object[] arguments) throws ReflectiveOperationException {
        if (method.getName().equals("getEntry")) {
            Runnable action = beforeNextRead;
            beforeNextRead = () -> {};
            action.run();
        } else if (Set.of("truncatePrefix", "truncateSuffix", "reset").contains(method.getName())) {
            truncatingThread.complete(Thread.currentThread());
        }
        return method.invoke(storage, arguments);
    }

    private <T> T readDuringTruncation(Truncation truncation, Supplier<T> read) {
        beforeNextRead = () -> {
            startTruncation(truncation);
            // The disk thread parks on the storage's lock, or on its empty queue after the truncation.
            TestGroup.waitUntil(
                    "the truncation blocks or ends",
                    () -> truncatingThread.isDone()
                            && truncatingThread.join().getState().name().endsWith("WAITING"));
        };
        T result = read.get();
        TestGroup.waitUntil("the entry is truncated", () -> storage.getLastLogIndex() < READ_INDEX);
        return result;
    }

    private void startTruncation(Truncation truncation) {
        SnapshotMeta.Builder snapshot = SnapshotMeta.newBuilder().setLastIncludedTerm(2);
        switch (truncation) {
            case PREFIX -> manager.setSnapshot(snapshot.setLastIncludedIndex(10).build());
            case RESET -> manager.setSnapshot(snapshot.setLastIncludedIndex(3).build());
            case SUFFIX -> {
                LogEntry conflictingEntry = createEntry(1, "new");
                conflictingEntry.getId().setTerm(2);
                manager.appendEntries(new ArrayList<>(List.of(conflictingEntry)), new LogManager.StableClosure() {
                    @Override
                    public void run(Status status) {}
                });
            }
        }
    }
}
