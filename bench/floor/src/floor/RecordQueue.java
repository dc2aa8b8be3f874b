package floor;

import java.util.Arrays;
import java.util.zip.CRC32C;

/** One event loop's log records, from their encoding to their commit. Confined to that loop's thread. */
final class RecordQueue {
    /** The current batch. A record's body is appended between {@link #beginRecord} and {@link #finishRecord}. */
    final Bytes records = new Bytes(1 << 18);

    private final EventLoop loop;
    private final Game game;
    private final ReplicatedLog log;
    private final int port;
    private final CRC32C checksum = new CRC32C();

    /** A ring buffer of uncommitted records. Entries from {@code submittedCount} on are still in {@code records}. */
    private Question[] pendingQuestions = new Question[8192];

    private int[] pendingSeats = new int[8192];
    private long[] pendingOffsets = new long[8192];
    private long appliedCount, submittedCount, stagedCount;

    RecordQueue(EventLoop loop, Game game, int port, ReplicatedLog log) {
        this.loop = loop;
        this.game = game;
        this.port = port;
        this.log = log;
    }

    /** A record is: payload length, CRC-32C, type, port, room index, question number, body. Returns its offset. */
    int beginRecord(int type, Question question) {
        int start = records.length;
        records.appendLong(0)
                .appendInt(type)
                .appendInt(port)
                .appendInt(question.room.index)
                .appendInt(question.number);
        return start;
    }

    void finishRecord(int start, Question question, int seatIndexOrType) {
        checksum.reset();
        checksum.update(records.data, start + 8, records.length - start - 8);
        records.putInt(start, records.length - start - 8);
        records.putInt(start + 4, (int) checksum.getValue());
        if (stagedCount - appliedCount == pendingSeats.length) growPendingRing();
        int index = getPendingIndex(stagedCount++);
        pendingQuestions[index] = question;
        pendingSeats[index] = seatIndexOrType;
    }

    private int getPendingIndex(long count) {
        return (int) count & (pendingSeats.length - 1);
    }

    /** Both halves get the old content, so that every entry is found under the wider index mask. */
    private void growPendingRing() {
        int capacity = pendingSeats.length;
        pendingQuestions = Arrays.copyOf(pendingQuestions, 2 * capacity);
        pendingSeats = Arrays.copyOf(pendingSeats, 2 * capacity);
        pendingOffsets = Arrays.copyOf(pendingOffsets, 2 * capacity);
        for (Object array : new Object[] {pendingQuestions, pendingSeats, pendingOffsets})
            System.arraycopy(array, 0, array, capacity, capacity);
    }

    /** Appends the records of the current batch to the log with one lock acquisition. */
    void submitRecords() {
        if (records.length == 0) return;
        long endOffset = log.appendRecords(records);
        records.clearContent();
        while (submittedCount < stagedCount) pendingOffsets[getPendingIndex(submittedCount++)] = endOffset;
        log.signalReplicas();
    }

    void applyCommits() {
        if (appliedCount == submittedCount) return;
        loop.awaitedOffset.set(Long.MAX_VALUE);
        long commitOffset = log.getCommitOffset();
        while (appliedCount < submittedCount && pendingOffsets[getPendingIndex(appliedCount)] <= commitOffset) {
            int index = getPendingIndex(appliedCount++);
            game.applyRecord(pendingQuestions[index], pendingSeats[index]);
        }
    }

    /** Requests a wake-up for the oldest uncommitted record. The second read of the commit offset closes the race. */
    void awaitCommits() {
        while (appliedCount < submittedCount) {
            long offset = pendingOffsets[getPendingIndex(appliedCount)];
            loop.awaitedOffset.set(offset);
            if (log.getCommitOffset() < offset) return;
            applyCommits();
        }
    }
}
