package io.fairbuzz.core.archive;

import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.model.PlayerResult;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;

/** Stores one question's results in the layout of {@link ResultPages}, a page at a time. */
final class ResultWriter {
    /** Storing this many index buckets takes about as long as one page. */
    private static final long BUCKETS_PER_PAGE = 32;

    final RulingHeader header;

    final QuestionResults results;
    private final int pageCount;
    private final BinaryWriter[] buckets;
    private int nextPage;
    private int nextBucket;

    ResultWriter(RulingHeader header, QuestionResults results) {
        this.header = header;
        this.results = results;
        this.pageCount = ResultPages.countPages(header);
        this.buckets = new BinaryWriter[pageCount > 1 ? pageCount : 0];
        Arrays.setAll(buckets, _ -> new BinaryWriter());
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
                for (PlayerResult result : getPage(nextPage)) {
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

    /** For any thread. The writing thread may continue this writer meanwhile. */
    void copyAllPages(BiConsumer<byte[], byte[]> put) {
        new ResultWriter(header, results).storePages(put, Integer.MAX_VALUE);
    }

    /** For any thread. */
    List<PlayerResult> getPage(int page) {
        return results.getResults()
                .subList(
                        page * ResultPages.PAGE_SIZE,
                        Math.min(header.resultCount(), (page + 1) * ResultPages.PAGE_SIZE));
    }
}
