package io.fairbuzz.server.replication.storage;

import io.fairbuzz.server.storage.ChecksummedFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A small value on a replica's disk. A write is atomic, and durable when it returns. */
public interface StoredValue<T> {
    /** Returns null if no value has been written. */
    @Nullable
    T read() throws IOException;

    void write(T value) throws IOException;

    /** Need not outlast a power loss. */
    void delete() throws IOException;

    /** A checksummed JSON file. */
    record JsonFile<T>(Path path, Class<T> type) implements StoredValue<T> {
        @Override
        public @Nullable T read() throws IOException {
            return Files.exists(path) ? ChecksummedFile.readJson(path, type) : null;
        }

        @Override
        public void write(T value) throws IOException {
            ChecksummedFile.writeJson(path, value);
        }

        @Override
        public void delete() throws IOException {
            Files.deleteIfExists(path);
        }
    }
}
