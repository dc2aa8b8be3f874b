package io.fairbuzz.core.archive;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.model.PlayerResult;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Holds the byte offsets of the results in recently read pages. After a failover every player of a page is looked up, and
 * decoding the page for each of them took nearly half of the new primary's time. Thread-safe.
 */
final class PageIndexCache {
    /** An index takes at most about 1 KB. */
    private static final int CAPACITY = 256;

    /** A rewritten page has another key, so no write needs to invalidate an entry. */
    private record Key(String rulingDigest, int page, int byteCount, int checksum) {}

    private final SequencedMap<Key, long[]> indexes = new LinkedHashMap<>();

    /** {@code bytes} is the stored value of {@code page}. */
    @Nullable
    IndexedResult findResult(String rulingDigest, int page, byte[] bytes, String playerId) {
        long[] index = getIndex(new Key(rulingDigest, page, bytes.length, Arrays.hashCode(bytes)), bytes);
        for (int position = 0; position < index.length; position++) {
            if (index[position] >> Integer.SIZE == playerId.hashCode()) {
                PlayerResult result = PlayerResult.read(new BinaryReader(bytes, (int) index[position]));
                if (result.playerId().equals(playerId)) {
                    return new IndexedResult(page * ResultPages.PAGE_SIZE + position, result);
                }
            }
        }
        return null;
    }

    private synchronized long[] getIndex(Key key, byte[] bytes) {
        long[] index = indexes.computeIfAbsent(key, _ -> buildIndex(bytes));
        if (indexes.size() > CAPACITY) {
            indexes.pollFirstEntry();
        }
        return index;
    }

    /** Each element holds the hash of a player ID in its upper half, and the result's byte offset in its lower half. */
    private static long[] buildIndex(byte[] bytes) {
        return new BinaryReader(bytes)
                        .readList(reader -> {
                            int offset = reader.getOffset();
                            return ((long) PlayerResult.read(reader).playerId().hashCode() << Integer.SIZE) | offset;
                        })
                        .stream()
                        .mapToLong(Long::longValue)
                        .toArray();
    }
}
