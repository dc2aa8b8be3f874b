package io.fairbuzz.core.log;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.NodeProtocol;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * One Raft entry: the records that the primary of {@code term} decided together.
 *
 * @param epochMillis the primary's wall-clock time at the proposal, for the audit trail; 0 before protocol version 6
 */
public record LogEntry(long term, long epochMillis, List<LogRecord> records) {
    private static final int FORMAT_VERSION = 1;

    /** Precedes the time and the rest of the entry. Releases before 0.6.0 halt at it. */
    private static final byte TIME_PREFIX = 2;

    private static final int TIME_BYTES = 1 + Long.BYTES;

    /** Returns the encoded {@code entry} with a time, which needs protocol version 6. */
    public static byte[] prependTime(byte[] entry, long epochMillis) {
        return ByteBuffer.allocate(TIME_BYTES + entry.length)
                .put(TIME_PREFIX)
                .putLong(epochMillis)
                .put(entry)
                .array();
    }

    /** Returns the {@link #epochMillis} of an encoded entry. */
    public static long readTime(byte[] bytes) {
        return hasTime(bytes) ? ByteBuffer.wrap(bytes).getLong(1) : 0;
    }

    private static boolean hasTime(byte[] bytes) {
        return bytes.length >= TIME_BYTES && bytes[0] == TIME_PREFIX;
    }

    /** Starts an entry; the caller appends the records. */
    public static BinaryWriter startEntry(long term) {
        return new BinaryWriter().writeByte(FORMAT_VERSION).writeNumber(term);
    }

    /** Precedes a record of protocol version 5 or later with a tag at which release 0.4.0 halts. It could misread a new field of a known record. */
    public static void appendRecord(BinaryWriter entry, LogRecord record) {
        if (record.getProtocolVersion() >= NodeProtocol.VERSION_5) {
            entry.writeByte(LogRecord.VERSION_5_PREFIX);
        }
        entry.writeValue(record);
    }

    public static LogEntry decode(byte[] bytes) {
        BinaryReader reader =
                new BinaryReader(bytes, hasTime(bytes) ? TIME_BYTES : 0).requireVersion("a log entry", FORMAT_VERSION);
        long term = reader.readLong();
        List<LogRecord> records = new ArrayList<>();
        while (reader.hasRemaining()) {
            records.add(LogRecord.read(reader));
        }
        return new LogEntry(term, readTime(bytes), records);
    }
}
