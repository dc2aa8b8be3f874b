package io.fairbuzz.server.memory;

/**
 * A node's budget, in bytes, for each class of memory that clients can hold.
 *
 * @param anonymousInputBytes request heads of connections that have shown no credential
 * @param anonymousResponseBytes unsent responses to such connections
 * @param hostResponseBytes unsent responses to connections that have shown an API key
 * @param playerFrameBytes WebSocket frames that full sockets have not accepted
 * @param requestBodyBytes bodies of unanswered requests; their decoded forms take about 3 times as much again
 * @param openQuestionBytes settings of the open questions of all replicas
 * @param bulkAllocationBytesPerSecond garbage of bulk work; more outruns the collector, which then stalls every thread
 */
public record MemoryLimits(
        long anonymousInputBytes,
        long anonymousResponseBytes,
        long hostResponseBytes,
        long playerFrameBytes,
        long requestBodyBytes,
        long openQuestionBytes,
        long bulkAllocationBytesPerSecond) {
    public static final MemoryLimits DEFAULT = fromHeapSize(Runtime.getRuntime().maxMemory());

    /** Above the size of a question that has the largest prompt and short lists. */
    public static final int LARGE_ITEM_BYTES = 48 * 1024;

    /** The seats of all replicas may take half of the heap, at 1 KiB each, because this node may come to lead them all. */
    public static final long MAX_SEAT_COUNT = Runtime.getRuntime().maxMemory() / 2 / 1024;

    private static MemoryLimits fromHeapSize(long heapBytes) {
        return new MemoryLimits(
                heapBytes / 32,
                heapBytes / 16,
                heapBytes / 8,
                heapBytes / 8,
                heapBytes / 16,
                heapBytes / 4,
                heapBytes / 4);
    }

    /** Returns the budget of decoded pages that wait to be encoded, which is as large as that of the encoded ones. */
    public PageBudget createPageBudget() {
        return new PageBudget(hostResponseBytes);
    }

    /** Returns how much of {@code limitBytes} may be in use once an item is added: large items leave half to small ones. */
    public static long computeUsableBytes(long limitBytes, long itemBytes) {
        return itemBytes > LARGE_ITEM_BYTES ? limitBytes / 2 : limitBytes;
    }
}
