package io.fairbuzz.server.replication.storage;

import io.fairbuzz.protocol.files.DurableFiles;
import java.io.EOFException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One file of consecutive log records. One thread writes; any thread reads.
 *
 * <p>Format 1 is a sequence of {@code CRC-32C of the rest (4 bytes), payload length (4), index (8), first index of the
 * record's batch (8), payload}, followed by zeros. Each batch is durable before the next is written. Hence an invalid
 * record is a torn write if only records of its own batch follow it, and corruption otherwise.
 */
public final class LogSegment {
    public static final String FILE_SUFFIX = ".log1";

    private static final int HEADER_BYTES = 24;
    private static final int LENGTH_OFFSET = 4;
    private static final int INDEX_OFFSET = 8;
    private static final int BATCH_INDEX_OFFSET = 16;

    /**
     * Written ahead of the records, so that most syncs change no file metadata (journal/decisions/raft-log-storage.md).
     */
    private static final ByteBuffer ZEROS = ByteBuffer.allocateDirect(256 * 1024);

    private final Path file;

    /**
     * A descriptor for reads, which guards its own file pointer. Interrupting a reader of {@link #channel} would close the
     * file, and a truncation moves its pointer.
     */
    private final RandomAccessFile reader;

    private final FileChannel channel;
    private final long firstIndex;
    private long fileBytes;

    /** Record {@code i} spans {@code offsets[i]} to {@code offsets[i + 1]}. Guarded by this, like {@code recordCount}. */
    private int[] offsets = new int[64];

    private int recordCount;

    private LogSegment(Path file, long firstIndex) throws IOException {
        this.file = file;
        this.firstIndex = firstIndex;
        channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        reader = new RandomAccessFile(file.toFile(), "r");
        fileBytes = channel.size();
    }

    static LogSegment create(Path directory, long firstIndex) throws IOException {
        LogSegment segment = new LogSegment(
                directory.resolve(String.format(Locale.ROOT, "%019d%s", firstIndex, FILE_SUFFIX)), firstIndex);
        DurableFiles.sync(directory);
        return segment;
    }

    /**
     * Verifies an existing file and passes each payload to {@code visitor}. Only the last segment can be torn.
     *
     * <p>The last segment is replaced by a durable copy of its valid records. After a failed fsync, Linux keeps the
     * unwritten pages readable and marks them clean, so another fsync of the same file would prove nothing.
     */
    static LogSegment open(Path file, boolean isLast, Consumer<byte[]> visitor) throws IOException {
        String name = file.getFileName().toString();
        if (!name.matches("\\d{19}\\" + FILE_SUFFIX)) {
            throw new IOException(file + " is not a log segment of format 1");
        }
        long firstIndex = Long.parseLong(name.replace(FILE_SUFFIX, ""));
        ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(file));
        List<byte[]> payloads = new ArrayList<>();
        int offset = 0;
        while (isValidRecord(content, offset)
                && content.getLong(offset + INDEX_OFFSET) == firstIndex + payloads.size()) {
            payloads.add(copyPayload(content, offset));
            offset += HEADER_BYTES + payloads.getLast().length;
        }
        if (isLast) {
            requireNoLaterBatch(file, content, offset, firstIndex + payloads.size());
            DurableFiles.replaceFile(file, Arrays.copyOf(content.array(), offset));
        }
        LogSegment segment = new LogSegment(file, firstIndex);
        payloads.forEach(visitor.andThen(segment::addRecord));
        return segment;
    }

    private static void requireNoLaterBatch(Path file, ByteBuffer content, int invalidOffset, long invalidIndex)
            throws IOException {
        for (int offset = invalidOffset; offset + HEADER_BYTES < content.limit(); offset++) {
            long batchIndex = content.getLong(offset + BATCH_INDEX_OFFSET);
            if (batchIndex > invalidIndex
                    && batchIndex < invalidIndex + content.limit()
                    && isValidRecord(content, offset)) {
                throw createCorruptionError(file, invalidIndex);
            }
        }
    }

    private static boolean isValidRecord(ByteBuffer content, int offset) {
        int maxPayloadBytes = content.limit() - offset - HEADER_BYTES;
        if (maxPayloadBytes <= 0) {
            return false;
        }
        int payloadBytes = content.getInt(offset + LENGTH_OFFSET);
        return payloadBytes > 0
                && payloadBytes <= maxPayloadBytes
                && content.getInt(offset) == computeChecksum(content, offset, payloadBytes);
    }

    private static int computeChecksum(ByteBuffer content, int offset, int payloadBytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(content.slice(offset + LENGTH_OFFSET, HEADER_BYTES - LENGTH_OFFSET + payloadBytes));
        return (int) checksum.getValue();
    }

    private static byte[] copyPayload(ByteBuffer content, int offset) {
        byte[] payload = new byte[content.getInt(offset + LENGTH_OFFSET)];
        content.get(offset + HEADER_BYTES, payload);
        return payload;
    }

    IOException createCorruptionError(long index) {
        return createCorruptionError(file, index);
    }

    private static IOException createCorruptionError(Path file, long index) {
        return new IOException("log segment " + file + " is corrupt at index=" + index);
    }

    long getFirstIndex() {
        return firstIndex;
    }

    synchronized long getNextIndex() {
        return firstIndex + recordCount;
    }

    synchronized int getUsedBytes() {
        return offsets[recordCount];
    }

    /** Appends {@code payloads} with one write and one fdatasync. No zeros are written past {@code maxFileBytes}. */
    void appendBatch(List<byte[]> payloads, int maxFileBytes) throws IOException {
        ByteBuffer batch = encodeBatch(payloads, getNextIndex());
        long endOffset = writeFully(batch, getUsedBytes());
        if (endOffset > fileBytes) {
            fileBytes =
                    writeFully(ZEROS.slice(0, Math.clamp(maxFileBytes - endOffset, 0, ZEROS.capacity())), endOffset);
        }
        channel.force(false);
        payloads.forEach(this::addRecord);
    }

    private static ByteBuffer encodeBatch(List<byte[]> payloads, long batchIndex) {
        int batchBytes = 0;
        for (byte[] payload : payloads) {
            batchBytes += HEADER_BYTES + payload.length;
        }
        ByteBuffer batch = ByteBuffer.allocate(batchBytes);
        long index = batchIndex;
        for (byte[] payload : payloads) {
            int offset = batch.position();
            batch.putInt(0)
                    .putInt(payload.length)
                    .putLong(index++)
                    .putLong(batchIndex)
                    .put(payload);
            batch.putInt(offset, computeChecksum(batch, offset, payload.length));
        }
        return batch.flip();
    }

    private long writeFully(ByteBuffer buffer, long offset) throws IOException {
        while (buffer.hasRemaining()) {
            channel.write(buffer, offset + buffer.position());
        }
        return offset + buffer.limit();
    }

    private synchronized void addRecord(byte[] payload) {
        if (++recordCount == offsets.length) {
            offsets = Arrays.copyOf(offsets, 2 * offsets.length);
        }
        offsets[recordCount] = offsets[recordCount - 1] + HEADER_BYTES + payload.length;
    }

    /** Returns null if the segment does not hold {@code index}. */
    byte @Nullable [] readPayload(long index) throws IOException {
        int offset;
        ByteBuffer record;
        synchronized (this) {
            if (index >= getNextIndex()) {
                return null;
            }
            int recordIndex = (int) (index - firstIndex);
            offset = offsets[recordIndex];
            record = ByteBuffer.allocate(offsets[recordIndex + 1] - offset);
        }
        synchronized (reader) {
            reader.seek(offset);
            try {
                reader.readFully(record.array());
            } catch (EOFException e) {
                throw createCorruptionError(index);
            }
        }
        if (!isValidRecord(record, 0) || record.getLong(INDEX_OFFSET) != index) {
            throw createCorruptionError(index);
        }
        return copyPayload(record, 0);
    }

    /** Durably removes the records from {@code index} on. */
    void truncateFrom(long index) throws IOException {
        synchronized (this) {
            recordCount = (int) Math.min(recordCount, index - firstIndex);
        }
        fileBytes = getUsedBytes();
        channel.truncate(fileBytes);
        channel.force(true);
    }

    void close() throws IOException {
        channel.close();
        reader.close();
    }

    void deleteFile() throws IOException {
        close();
        Files.delete(file);
    }
}
