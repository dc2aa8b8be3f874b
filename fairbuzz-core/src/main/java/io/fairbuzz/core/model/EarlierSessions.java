package io.fairbuzz.core.model;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import java.util.List;

/**
 * What a new session needs to check the timing state that the player's earlier sessions stored.
 *
 * @param minElapsedMicros a lower bound on the time since the player's first display, or 0
 * @param maxElapsedMicros an upper bound on the question's age, or 0
 * @param sessionHashes every earlier session that may have been sent the prompt, newest first; empty if any is unknown
 */
public record EarlierSessions(long minElapsedMicros, long maxElapsedMicros, List<Long> sessionHashes)
        implements Encodable {
    /** The only value before protocol version 4. */
    public static final EarlierSessions UNKNOWN = new EarlierSessions(0, 0, List.of());

    public static EarlierSessions read(BinaryReader reader) {
        return new EarlierSessions(reader.readLong(), reader.readLong(), reader.readList(BinaryReader::readLong));
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeNumber(minElapsedMicros).writeNumber(maxElapsedMicros).writeNumber(sessionHashes.size());
        sessionHashes.forEach(writer::writeNumber);
    }
}
