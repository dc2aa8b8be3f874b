package io.fairbuzz.core.archive;

import io.fairbuzz.core.codec.MalformedDataException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Copies stored values to and from a backup. The data of a deleted room goes in neither direction. */
final class BackupTransfer {
    /** Only a page with a single value is larger, so that every page fits into a request body. */
    private static final int MAX_PAGE_BYTES = 256 * 1024;

    private final KeyValueStore store;
    private final RoomStore rooms;
    private final Map<String, Boolean> deletedByRoom = new HashMap<>();
    private final List<StoredValue> page = new ArrayList<>();
    private int pageBytes;

    /** Null once the page is complete. */
    private @Nullable KeyRange remainingRange;

    /** An instance serves one page. */
    BackupTransfer(KeyValueStore store, RoomStore rooms) {
        this.store = store;
        this.rooms = rooms;
    }

    List<StoredValue> exportPage(byte[] afterKey) {
        remainingRange = ArchiveKeys.EXPORTED.startAfter(afterKey);
        while (remainingRange != null) {
            KeyRange range = remainingRange;
            remainingRange = null;
            store.scan(range, this::exportValue);
        }
        return page;
    }

    /** Returns the highest feed position among {@code values}, or 0. */
    long importPage(List<StoredValue> values) {
        long feedPosition = 0;
        for (StoredValue value : values) {
            if (ArchiveKeys.EXPORTED.contains(value.key()) && !isDeleted(value.key())) {
                store.put(value.key(), value.value());
                feedPosition = Math.max(feedPosition, ArchiveKeys.parseFeedPosition(value.key()));
            }
        }
        return feedPosition;
    }

    private boolean exportValue(StoredValue value) {
        if (isDeleted(value.key())) {
            remainingRange = new KeyRange(ArchiveKeys.skipRoom(value.key()), ArchiveKeys.EXPORTED.end());
            return false;
        }
        pageBytes += value.key().length + value.value().length;
        return (page.isEmpty() || pageBytes <= MAX_PAGE_BYTES) && page.add(value);
    }

    private boolean isDeleted(byte[] key) {
        try {
            return ArchiveKeys.isRoomData(key)
                    && deletedByRoom.computeIfAbsent(ArchiveKeys.parseRoomId(key), rooms::isDeleted);
        } catch (MalformedDataException _) {
            // An imported key is arbitrary input, and must not stop the replicas that apply it.
            return false;
        }
    }
}
