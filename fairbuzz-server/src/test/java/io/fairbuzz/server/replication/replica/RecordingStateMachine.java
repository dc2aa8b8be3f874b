package io.fairbuzz.server.replication.replica;

import io.fairbuzz.server.replication.ReplicatedStateMachine;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Keeps every applied entry as text. */
public final class RecordingStateMachine implements ReplicatedStateMachine {
    public static final String SNAPSHOT_FILE = "entries";
    static final String FAILING_ENTRY = "throw on apply";

    private final List<String> entries = new ArrayList<>();
    public volatile long leaderTerm;
    volatile boolean loadedSnapshot;
    volatile boolean historyLost;

    /** Simulates a defect of one replica. */
    volatile String ignoredEntry = "";
    /** Simulates a corrupt value in one replica's store. */
    volatile long storedValue;

    public synchronized List<String> getEntries() {
        return List.copyOf(entries);
    }

    @Override
    public synchronized void apply(long index, long term, byte[] data) {
        String entry = new String(data, StandardCharsets.UTF_8);
        if (entry.equals(FAILING_ENTRY)) {
            throw new IllegalStateException(entry);
        }
        if (!entry.equals(ignoredEntry)) {
            entries.add(entry);
        }
    }

    @Override
    public synchronized CompletableFuture<Long> readStateDigest() {
        return CompletableFuture.completedFuture((long) entries.size());
    }

    @Override
    public boolean hasLostHistory() {
        return historyLost;
    }

    @Override
    public byte[] findNextStoreRange() {
        return new byte[] {7};
    }

    @Override
    public CompletableFuture<Long> readStoreDigest(byte[] range) {
        return CompletableFuture.completedFuture(range[0] == 7 ? storedValue : 0);
    }

    @Override
    public void onLeaderStart(long term) {
        leaderTerm = term;
    }

    @Override
    public void onLeaderStop() {
        leaderTerm = 0;
    }

    @Override
    public synchronized CompletableFuture<Void> saveSnapshot(Path directory) {
        try {
            Files.write(directory.resolve(SNAPSHOT_FILE), entries);
            return CompletableFuture.completedFuture(null);
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    @Override
    public synchronized void loadSnapshot(Path directory) throws IOException {
        entries.clear();
        entries.addAll(Files.readAllLines(directory.resolve(SNAPSHOT_FILE)));
        loadedSnapshot = true;
    }
}
