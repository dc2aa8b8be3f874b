package io.fairbuzz.core.log;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.KeyRange;
import io.fairbuzz.core.archive.MemoryStore;
import java.util.zip.CRC32;

/** Applies log entries as a follower does. {@code tools/log-fixture} also compiles this class. */
public final class LogReplayer {
    /** In a fixture, replaces the effects and the checksum of an entry whose apply threw. That ends its history. */
    public static final String THREW = "threw";

    private final MemoryStore store = new MemoryStore();
    private ShardState state = new ShardState(new Archive(store));
    private long appliedIndex;

    public ShardState getState() {
        return state;
    }

    /** Returns one digit for each record of {@code entry}: 1 if it took effect, and otherwise 0. */
    public String applyEntry(byte[] entry) {
        StringBuilder effects = new StringBuilder();
        state.setEntryTime(LogEntry.readTime(entry));
        LogEntry.decode(entry).records().forEach(record -> effects.append(state.applyRecord(record) ? '1' : '0'));
        state.getArchive().getJournal().finishEntry(++appliedIndex);
        return effects.toString();
    }

    /** Completes a snapshot, and returns the checksum of all its keys and values. */
    public String computeChecksum() {
        state.saveLiveState();
        CRC32 checksum = new CRC32();
        store.scan(new KeyRange(new byte[0], new byte[] {-1, -1}), stored -> {
            checksum.update(stored.encode());
            return true;
        });
        return Long.toHexString(checksum.getValue());
    }

    public void restartFromSnapshot() {
        state.saveLiveState();
        state = new ShardState(new Archive(store));
    }
}
