package io.fairbuzz.cli.backup;

import io.fairbuzz.server.storage.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** A hidden directory that SIGTERM also deletes. Its owner does that, because an open store would fail without its files. */
final class WorkDirectory implements AutoCloseable {
    private static final long CLOSE_TIMEOUT_SECONDS = 30;

    final Path path;
    private final CompletableFuture<Boolean> closed = new CompletableFuture<>();
    private volatile boolean isStopping;

    WorkDirectory(Path parentDirectory) throws IOException {
        path = Files.createTempDirectory(parentDirectory, ".fairbuzz-");
        Runtime.getRuntime().addShutdownHook(new Thread(this::waitForClose, "work-directory"));
    }

    /** Throws once the process is stopping. The owner must call it between its steps. */
    void requireRunningProcess() {
        if (isStopping) {
            throw new CancellationException("the command was stopped");
        }
    }

    private void waitForClose() {
        isStopping = true;
        closed.completeOnTimeout(false, CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
    }

    @Override
    public void close() throws IOException {
        try {
            Directories.deleteRecursively(path);
        } finally {
            closed.complete(true);
        }
    }
}
