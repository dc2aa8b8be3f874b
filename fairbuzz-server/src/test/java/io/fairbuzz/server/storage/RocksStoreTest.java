package io.fairbuzz.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RocksStoreTest {
    @TempDir
    Path directory;

    static byte[] toBytes(int value) {
        return new byte[] {(byte) value};
    }

    @Test
    void checkpointHoldsExactlyTheWritesBeforeTheFreeze() throws IOException {
        Path checkpoint = Files.createDirectory(directory.resolve("checkpoint"));
        try (var store = new RocksStore(directory.resolve("store"))) {
            store.put(toBytes(1), toBytes(10));
            store.put(toBytes(200), toBytes(20));
            store.freezeDatabase();
            store.put(toBytes(1), toBytes(11));
            store.put(toBytes(2), toBytes(12));
            store.put(toBytes(201), toBytes(21));
            store.saveCheckpoint(checkpoint);
            assertThat(store.get(toBytes(1))).containsExactly(11);
            assertThat(scanValues(store)).containsExactly(11, 12, 20, 21);
            store.unfreezeDatabase();
            assertThat(scanValues(store)).containsExactly(11, 12, 20, 21);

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

    static List<Integer> scanValues(RocksStore store) {
        var values = new ArrayList<Integer>();
        for (var page = store.scan(new byte[0], 1);
                !page.isEmpty();
                page = store.scan(page.getLast().key(), 1)) {
            page.forEach(stored -> values.add((int) stored.value()[0]));
        }
        return values;
    }
}
