package io.fairbuzz.core.archive;

import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.model.PlayerResult;
import io.fairbuzz.core.model.RulingSummary;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Stores one question's results in the layout of {@link ResultPages}, a page at a time. */
final class ResultWriter {
    /** Storing this many index buckets takes about as long as one page. */
    private static final long BUCKETS_PER_PAGE = 32;

    final RulingHeader header;

    final QuestionResults results;
    private final int pageCount;
    private final BinaryWriter[] buckets;

    /** By position, the results that an erasure has replaced. Immutable. */
    private final Map<Integer, PlayerResult> replacements;

    private int nextPage;
    private int nextBucket;

    ResultWriter(RulingHeader header, QuestionResults results) {
        this(header, results, Map.of());
    }

    private ResultWriter(RulingHeader header, QuestionResults results, Map<Integer, PlayerResult> replacements) {
        this.replacements = replacements;
        this.header = header;
        this.results = results;
        this.pageCount = ResultPages.countPages(header);
        this.buckets = new BinaryWriter[pageCount > 1 ? pageCount : 0];
        Arrays.setAll(buckets, _ -> new BinaryWriter());
    }

    /** Returns a writer that starts again. This one is unchanged, because a snapshot or a view may have captured it. */
    ResultWriter withResult(int position, PlayerResult result) {
        Map<Integer, PlayerResult> extended = new HashMap<>(replacements);
        extended.put(position, result);
        return new ResultWriter(header, results, extended);
    }

    /** For any thread. */
    @Nullable
    PlayerResult findResult(String playerId) {
        for (Map.Entry<Integer, PlayerResult> replacement : replacements.entrySet()) {
            if (results.getResults().get(replacement.getKey()).playerId().equals(playerId)) {
                return replacement.getValue().isErased() ? null : replacement.getValue();
            }
        }
        return results.findResult(playerId);
    }

    /** Stores up to {@code maxPageCount} further pages, and returns whether the results are now complete. */
    boolean storePages(BiConsumer<byte[], byte[]> put, int maxPageCount) {
        String roomId = header.summary().roomId();
        int question = header.summary().question();
        for (int count = 0; count < maxPageCount && nextPage < pageCount; count++, nextPage++) {
            put.accept(
                    ArchiveKeys.createResultsKey(roomId, question, nextPage),
                    new BinaryWriter().writeList(getPage(nextPage)).toByteArray());
            if (pageCount > 1) {
                // An erasure leaves the index unchanged, because another replica may have stored it already.
                for (PlayerResult result : getOriginalPage(nextPage)) {
                    buckets[ResultPages.selectBucket(result.playerId(), pageCount)]
                            .writeNumber(ResultPages.getFingerprint(result.playerId()))
                            .writeNumber(nextPage);
                }
            }
        }
        if (nextPage < pageCount) {
            return false;
        }
        long endBucket = Math.min(buckets.length, nextBucket + BUCKETS_PER_PAGE * maxPageCount);
        for (; nextBucket < endBucket; nextBucket++) {
            put.accept(ArchiveKeys.createIndexKey(roomId, question, nextBucket), buckets[nextBucket].toByteArray());
        }
        return nextBucket == buckets.length;
    }

    /** Passes the key of each page and index bucket to {@code visitor}. */
    void visitKeys(Consumer<byte[]> visitor) {
        RulingSummary summary = header.summary();
        for (int page = 0; page < pageCount; page++) {
            visitor.accept(ArchiveKeys.createResultsKey(summary.roomId(), summary.question(), page));
        }
        for (int bucket = 0; bucket < buckets.length; bucket++) {
            visitor.accept(ArchiveKeys.createIndexKey(summary.roomId(), summary.question(), bucket));
        }
    }

    /** For any thread. The writing thread may continue this writer meanwhile. */
    void copyAllPages(BiConsumer<byte[], byte[]> put) {
        new ResultWriter(header, results, replacements).storePages(put, Integer.MAX_VALUE);
    }

    /** For any thread. */
    List<PlayerResult> getPage(int page) {
        if (replacements.isEmpty()) {
            return getOriginalPage(page);
        }
        List<PlayerResult> current = new ArrayList<>();
        for (PlayerResult original : getOriginalPage(page)) {
            current.add(replacements.getOrDefault(page * ResultPages.PAGE_SIZE + current.size(), original));
        }
        return current;
    }

    private List<PlayerResult> getOriginalPage(int page) {
        return results.getResults()
                .subList(
                        page * ResultPages.PAGE_SIZE,
                        Math.min(header.resultCount(), (page + 1) * ResultPages.PAGE_SIZE));
    }
}
