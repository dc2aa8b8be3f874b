package io.fairbuzz.core.partition;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import java.nio.ByteBuffer;

/** Orders answers by {@code reactionMicros}, and then by {@code tieKey} as an unsigned number. */
public record SortKey(int reactionMicros, long tieKey) implements Comparable<SortKey>, Encodable {
    /** No entry precedes this key. */
    public static final SortKey MIN = new SortKey(0, 0);

    /** Every entry precedes this key. */
    public static final SortKey MAX = new SortKey(Integer.MAX_VALUE, 0);

    /** Returns the first 8 bytes of {@code tieHash}, so that the keys' order never contradicts that of the hashes. */
    public static long computeTieKey(byte[] tieHash) {
        return ByteBuffer.wrap(tieHash).getLong();
    }

    static int compareKeys(int reactionMicros, long tieKey, int otherReactionMicros, long otherTieKey) {
        return reactionMicros == otherReactionMicros
                ? Long.compareUnsigned(tieKey, otherTieKey)
                : Integer.compare(reactionMicros, otherReactionMicros);
    }

    @Override
    public int compareTo(SortKey other) {
        return compareKeys(reactionMicros, tieKey, other.reactionMicros, other.tieKey);
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeNumber(reactionMicros).writeNumber(tieKey);
    }

    public static SortKey read(BinaryReader reader) {
        return new SortKey(reader.readInt(), reader.readLong());
    }
}
