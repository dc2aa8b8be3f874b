package io.fairbuzz.core.archive;

import io.fairbuzz.core.codec.BinaryWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import org.jspecify.annotations.Nullable;

/**
 * The pages of a continuous backup, in key order. A change is a key with an empty value, which deletes it, or with one byte followed
 * by the stored value. Values are not interpreted, so a new kind of exported key needs no code here.
 */
public final class ChangePages {
    private ChangePages() {}

    /** Returns the changes after {@code afterKey} that turn an empty store into {@code store}. An empty page is the last. */
    public static List<StoredValue> readAllValues(KeyValueStore store, byte[] afterKey) {
        return new BackupTransfer(store, new RoomStore(store))
                .readValues(
                        ArchiveKeys.EXPORTED.startAfter(afterKey),
                        BackupTransfer.MAX_PAGE_BYTES,
                        stored -> createChange(stored.key(), stored.value()));
    }

    /** Like {@link #readAllValues}, for {@code keys} only. */
    public static List<StoredValue> readKeys(KeyValueStore store, NavigableSet<byte[]> keys, byte[] afterKey) {
        List<StoredValue> page = new ArrayList<>();
        int pageBytes = 0;
        for (byte[] key : keys.tailSet(afterKey, false)) {
            StoredValue change = createChange(key, store.get(key));
            page.add(change);
            pageBytes += key.length + change.value().length;
            if (pageBytes >= BackupTransfer.MAX_PAGE_BYTES) {
                break;
            }
        }
        return page;
    }

    public static void applyPage(KeyValueStore store, List<StoredValue> changes) {
        for (StoredValue change : changes) {
            if (change.value().length == 0) {
                store.delete(change.key());
            } else {
                store.put(change.key(), Arrays.copyOfRange(change.value(), 1, change.value().length));
            }
        }
    }

    private static StoredValue createChange(byte[] key, byte @Nullable [] value) {
        return new StoredValue(
                key,
                value == null
                        ? new byte[0]
                        : new BinaryWriter(value.length + 1)
                                .writeBoolean(true)
                                .appendBytes(value)
                                .toByteArray());
    }
}
