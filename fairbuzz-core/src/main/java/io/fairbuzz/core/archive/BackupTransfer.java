package io.fairbuzz.core.archive;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.MalformedDataException;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.RoomIds;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Copies stored values to and from a backup. The data of a deleted room goes in neither direction. */
final class BackupTransfer {
    /** Only a page with a single value is larger, so that every page fits into a request body. */
    static final int MAX_PAGE_BYTES = 256 * 1024;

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
        return readValues(ArchiveKeys.EXPORTED.startAfter(afterKey), MAX_PAGE_BYTES, this::hideOpenQuestion);
    }

    /** A read-only key can take a backup, and a restored shard never serves the body of a question without a ruling. */
    private @Nullable StoredValue hideOpenQuestion(StoredValue value) {
        byte[] key = value.key();
        if (ArchiveKeys.AWAITED_RELEASES.contains(key)) {
            int question = new BinaryReader(value.value()).readInt();
            return store.get(ArchiveKeys.createHeaderKey(ArchiveKeys.parseRoomId(key), question)) == null
                    ? null
                    : value;
        }
        if (!ArchiveKeys.QUESTION_BODIES.contains(key)
                || store.get(ArchiveKeys.createHeaderKey(ArchiveKeys.parseRoomId(key), ArchiveKeys.parseQuestion(key)))
                        != null) {
            return value;
        }
        QuestionSettings body = QuestionSettings.read(new BinaryReader(value.value()));
        // A show's question may be scheduled, and its prompt still secret.
        QuestionSettings hidden = RoomIds.isShow(ArchiveKeys.parseRoomId(key))
                ? new QuestionSettings("null", body.answerWindowMicros(), 0, null, null, List.of(), "")
                : body.withoutCorrectChoices();
        return new StoredValue(key, hidden.encode());
    }

    /** Returns the first values of {@code range}, as {@code convert} returns them. It returns null to omit one. */
    List<StoredValue> readValues(KeyRange range, int maxBytes, Function<StoredValue, @Nullable StoredValue> convert) {
        remainingRange = range;
        while (remainingRange != null) {
            KeyRange scannedRange = remainingRange;
            remainingRange = null;
            store.scan(scannedRange, value -> {
                if (isDeleted(value.key())) {
                    byte[] nextKey = ArchiveKeys.skipRoom(value.key());
                    remainingRange = range.contains(nextKey) ? new KeyRange(nextKey, range.end()) : null;
                    return false;
                }
                StoredValue converted = convert.apply(value);
                return converted == null || addValue(converted, maxBytes);
            });
        }
        return page;
    }

    /** Returns the highest feed position among {@code values}, or 0. */
    long importPage(List<StoredValue> values) {
        long feedPosition = 0;
        // A concurrent read that finds a value must find those that it refers to.
        for (StoredValue value : values.reversed()) {
            if (ArchiveKeys.EXPORTED.contains(value.key()) && !isDeleted(value.key())) {
                store.put(value.key(), value.value());
                feedPosition = Math.max(feedPosition, ArchiveKeys.parseFeedPosition(value.key()));
            }
        }
        return feedPosition;
    }

    private boolean addValue(StoredValue value, int maxBytes) {
        pageBytes += value.key().length + value.value().length;
        return (page.isEmpty() || pageBytes <= maxBytes) && page.add(value);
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
