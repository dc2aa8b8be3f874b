package io.fairbuzz.server.auth;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A value loaded from small files, and again when their content changes. A failed reload keeps the previous value. */
final class ReloadingValue<T> implements Supplier<T> {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReloadingValue.class);

    @FunctionalInterface
    interface Loader<T> {
        /** {@code previous} is null for the first load. */
        T loadValue(@Nullable T previous) throws IOException;
    }

    private final List<Path> files;
    private final Loader<T> loader;
    private List<ByteBuffer> loadedContents;
    private List<ByteBuffer> lastContents;
    private boolean isStable;
    private volatile T value;
    private volatile @Nullable String lastFailure;

    ReloadingValue(List<Path> files, Loader<T> loader) throws IOException {
        this.files = files;
        this.loader = loader;
        // Contents are read before the value, so that a change between the two reads causes another reload.
        this.loadedContents = readContents(files);
        this.lastContents = loadedContents;
        this.value = loader.loadValue(null);
    }

    @Override
    public T get() {
        return value;
    }

    @Nullable
    String findReloadFailure() {
        return lastFailure;
    }

    /**
     * Returns the contents that the loader refused, once two reads in a row have found them, because a single read may
     * have overlapped a write. Otherwise returns an empty list.
     */
    synchronized List<ByteBuffer> getRejectedContents() {
        return isStable && !lastContents.equals(loadedContents) ? lastContents : List.of();
    }

    synchronized void reloadIfChanged() {
        try {
            List<ByteBuffer> contents = readContents(files);
            isStable = contents.equals(lastContents);
            lastContents = contents;
            if (!lastContents.equals(loadedContents)) {
                value = loader.loadValue(value);
                loadedContents = lastContents;
                LOGGER.info("Reloaded {}", files);
            }
            lastFailure = null;
        } catch (IOException | RuntimeException e) {
            String failure = Objects.requireNonNullElse(e.getMessage(), e.toString());
            if (!failure.equals(lastFailure)) {
                LOGGER.error("Failed to reload {}; the previous content stays in use: {}", files, failure);
            }
            lastFailure = failure;
        }
    }

    private static List<ByteBuffer> readContents(List<Path> files) throws IOException {
        List<ByteBuffer> contents = new ArrayList<>();
        for (Path file : files) {
            // Unlike Files.readAllBytes, this names the cause beside the path in its exception message.
            try (InputStream input = new FileInputStream(file.toFile())) {
                contents.add(ByteBuffer.wrap(input.readAllBytes()));
            }
        }
        return contents;
    }
}
