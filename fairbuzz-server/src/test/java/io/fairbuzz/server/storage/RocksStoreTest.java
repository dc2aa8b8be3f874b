package io.fairbuzz.server.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fairbuzz.core.archive.KeyRange;
import io.fairbuzz.core.archive.KeyValueStore;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDB;

class RocksStoreTest {
    @TempDir
    Path directory;

    static byte[] toBytes(int value) {
        return new byte[] {(byte) value};
    }

    @Test
    void watchdogReportsACheckpointThatExceedsItsDelay() throws IOException {
        Path checkpoint = Files.createDirectory(directory.resolve("checkpoint"));
        List<Integer> stallMillis = new ArrayList<>();
        // The proxy runs within the save, and moves the start of the thread's watched operation 10 s into the past.
        Path observedPath = (Path) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Path.class}, (_, method, arguments) -> {
                    StallWatchdog.INSTANCE.postponeTimeout(-10);
                    stallMillis.add(StallWatchdog.INSTANCE.getStallMillis());
                    StallWatchdog.INSTANCE.postponeTimeout(StallWatchdog.SNAPSHOT_DELAY_SECONDS);
                    return method.invoke(checkpoint, arguments);
                });
        try (var store = new RocksStore(directory.resolve("store"))) {
            store.saveCheckpoint(observedPath);
        }

        assertThat(stallMillis).isNotEmpty().doesNotContain(0);
    }

    @Test
    void checkpointHoldsExactlyTheWritesBeforeTheFreeze() throws IOException {
        Path checkpoint = Files.createDirectory(directory.resolve("checkpoint"));
        try (var store = new RocksStore(directory.resolve("store"))) {
            store.put(toBytes(1), toBytes(10));
            store.put(toBytes(200), toBytes(20));
            store.put(toBytes(255), toBytes(30));
            store.freezeDatabase();
            store.put(toBytes(1), toBytes(11));
            store.put(toBytes(2), toBytes(12));
            store.put(toBytes(201), toBytes(21));
            store.saveCheckpoint(checkpoint);
            assertThat(store.get(toBytes(1))).containsExactly(11);
            assertThat(scanValues(store)).containsExactly(11, 12, 20, 21);
            store.delete(toBytes(200));
            assertThat(store.get(toBytes(200))).isNull();
            assertThat(scanValues(store)).containsExactly(11, 12, 21);
            assertThat(store.unfreezeDatabase(1)).isFalse();
            store.put(toBytes(201), toBytes(22));
            assertThat(scanValues(store)).containsExactly(11, 12, 22);
            assertThat(store.unfreezeDatabase(2)).isTrue();
            assertThat(scanValues(store)).containsExactly(11, 12, 22);

            store.loadCheckpoint(Directories.listFiles(checkpoint));
            assertThat(scanValues(store)).containsExactly(10, 20);
        }
        try (var restarted = new RocksStore(directory.resolve("store"))) {
            assertThat(scanValues(restarted)).isEmpty();
            restarted.loadCheckpoint(Directories.listFiles(checkpoint));
            assertThat(scanValues(restarted)).containsExactly(10, 20);

            var incomplete = Directories.listFiles(checkpoint).stream()
                    .filter(file -> !file.toString().endsWith(".sst"))
                    .toList();
            assertThatThrownBy(() -> restarted.loadCheckpoint(incomplete)).isInstanceOf(IOException.class);
        }
    }

    @Test
    void aViewKeepsItsContentsUntilItOrTheStoreIsReplaced() throws IOException {
        try (var store = new RocksStore(directory.resolve("store"))) {
            store.put(toBytes(1), toBytes(10));
            store.put(toBytes(2), toBytes(20));
            store.freezeDatabase();
            store.delete(toBytes(2));
            store.put(toBytes(3), toBytes(30));
            RocksStore.View view = store.openView();
            store.unfreezeDatabase(9);
            store.put(toBytes(1), toBytes(11));
            store.delete(toBytes(3));
            view.put(toBytes(4), toBytes(40));

            assertThat(scanValues(view)).containsExactly(10, 30, 40);
            assertThat(view.get(toBytes(1))).containsExactly(10);
            assertThat(scanValues(store)).containsExactly(11);

            var viewsClosed = store.awaitOpenViews();
            assertThat(viewsClosed).isNotDone();
            store.loadCheckpoint(List.of());
            assertThat(viewsClosed).isDone();
            assertThatThrownBy(() -> scanValues(view)).hasMessageContaining("is closed");
            view.close();
        }
    }

    /** Expected to fail: RocksDB bounds its memory by blocking writes, such as an erasure's, that outrun a flush. */
    @Test
    void writesDoNotWaitForASlowFlush() throws Exception {
        try (var store = new RocksStore(directory.resolve("store"))) {
            Field field = RocksStore.class.getDeclaredField("database");
            field.setAccessible(true);
            RocksDB database = (RocksDB) field.get(store);
            database.pauseBackgroundWork();
            CompletableFuture<Void> writes = CompletableFuture.runAsync(() -> {
                for (int index = 0; index < 64; index++) {
                    store.put(toBytes(index), new byte[1 << 20]);
                }
            });
            while (!writes.isDone() && database.getLongProperty("rocksdb.is-write-stopped") == 0) {
                Thread.sleep(10);
            }
            boolean completedBeforeFlush = writes.isDone();
            database.continueBackgroundWork();
            writes.join();

            assertThatThrownBy(() -> assertThat(completedBeforeFlush).isTrue()).isInstanceOf(AssertionError.class);
        }
    }

    @Test
    void anErasedKeyLeavesTheTableFilesAndTheManifest() throws IOException {
        String erasedKey = "zq7Xw2Lk9Vb4";
        Path storeDirectory = directory.resolve("store");
        try (var store = new RocksStore(storeDirectory)) {
            store.put(toBytes(1), toBytes(10));
            store.put(erasedKey.getBytes(UTF_8), toBytes(20));
            store.saveCheckpoint(Files.createDirectory(directory.resolve("before")));
            assertThat(findFiles(storeDirectory, erasedKey))
                    .as("the table file and the manifest")
                    .hasSize(2);

            KeyRange range = KeyRange.ofPrefix((byte) 'z');
            store.deleteRange(range);
            assertThat(store.compactRanges(List.of(range))).isTrue();
            store.put(toBytes(2), toBytes(12));
            store.saveCheckpoint(Files.createDirectory(directory.resolve("after")));
            assertThat(findFiles(storeDirectory, erasedKey)).isEmpty();
            assertThat(scanValues(store)).containsExactly(10, 12);
        }
    }

    static List<Path> findFiles(Path searchedDirectory, String text) throws IOException {
        var matches = new ArrayList<Path>();
        for (Path file : Directories.listFiles(searchedDirectory)) {
            if (Files.readString(file, StandardCharsets.ISO_8859_1).contains(text)) {
                matches.add(file);
            }
        }
        return matches;
    }

    static List<Integer> scanValues(KeyValueStore store) {
        var values = new ArrayList<Integer>();
        var range = new KeyRange(toBytes(0), toBytes(255));
        for (var page = store.listValues(range, 2);
                !page.isEmpty();
                page = store.listValues(range.startAfter(page.getLast().key()), 2)) {
            page.forEach(stored -> values.add((int) stored.value()[0]));
        }
        return values;
    }
}
