package io.fairbuzz.core.archive;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The outcomes of a shard's latest {@link #MAX_OUTCOME_COUNT} host writes, by write ID. Backups omit them. */
public final class WriteOutcomeStore {
    public static final int MAX_OUTCOME_COUNT = 1 << 18;

    /** The outcome of a write that took effect. Any other is the name of a refusal's reason. */
    public static final String APPLIED = "";

    private final KeyValueStore store;

    WriteOutcomeStore(KeyValueStore store) {
        this.store = store;
    }

    public @Nullable String findOutcome(String writeId) {
        return store.findValue(ArchiveKeys.createWriteOutcomeKey(writeId), BinaryReader::readString);
    }

    /** Returns false if {@code writeId} has an outcome, which never changes. */
    public boolean addOutcome(String writeId, String outcome) {
        if (findOutcome(writeId) != null) {
            return false;
        }
        byte[] indexKey = ArchiveKeys.createNextWriteIndexKey();
        int index = Objects.requireNonNullElse(store.findValue(indexKey, BinaryReader::readInt), 0);
        byte[] slotKey = ArchiveKeys.createWriteSlotKey(index);
        byte[] evictedKey = store.get(slotKey);
        if (evictedKey != null) {
            store.delete(evictedKey);
        }
        byte[] outcomeKey = ArchiveKeys.createWriteOutcomeKey(writeId);
        store.put(outcomeKey, new BinaryWriter().writeString(outcome).toByteArray());
        store.put(slotKey, outcomeKey);
        store.put(
                indexKey,
                new BinaryWriter().writeNumber((index + 1) % MAX_OUTCOME_COUNT).toByteArray());
        return true;
    }
}
