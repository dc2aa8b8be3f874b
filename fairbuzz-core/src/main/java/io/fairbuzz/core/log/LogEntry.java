package io.fairbuzz.core.log;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.NodeProtocol;
import java.util.ArrayList;
import java.util.List;

/** One Raft entry: the records that the primary of {@code term} decided together. */
public record LogEntry(long term, List<LogRecord> records) {
    private static final int FORMAT_VERSION = 1;

    /** Starts an entry; the caller appends the records. */
    public static BinaryWriter startEntry(long term) {
        return new BinaryWriter().writeByte(FORMAT_VERSION).writeNumber(term);
    }

    /** Precedes a record of protocol version 5 with a tag at which release 0.4.0 halts. It could misread a new field of a known record. */
    public static void appendRecord(BinaryWriter entry, LogRecord record) {
        if (record.getProtocolVersion() >= NodeProtocol.VERSION_5) {
            entry.writeByte(LogRecord.VERSION_5_PREFIX);
        }
        entry.writeValue(record);
    }

    public static LogEntry decode(byte[] bytes) {
        BinaryReader reader = new BinaryReader(bytes).requireVersion("a log entry", FORMAT_VERSION);
        long term = reader.readLong();
        List<LogRecord> records = new ArrayList<>();
        while (reader.hasRemaining()) {
            records.add(LogRecord.read(reader));
        }
        return new LogEntry(term, records);
    }
}
