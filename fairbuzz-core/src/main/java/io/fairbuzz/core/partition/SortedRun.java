package io.fairbuzz.core.partition;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import io.fairbuzz.core.codec.MalformedDataException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;

/** The {@link SortKey}s of some ranked answers in ascending order, and which of them are correct. Immutable. */
public final class SortedRun implements Encodable {
    /** Stands for the reaction time of a correct answer that does not exist. It exceeds every reaction time. */
    public static final int NO_CORRECT_ANSWER = Integer.MAX_VALUE;

    public static final SortedRun EMPTY = new Builder(0).build();

    final int[] reactionMicros;
    final long[] tieKeys;
    final BitSet correct;

    /** Collects exactly {@code entryCount} entries. */
    public static final class Builder {
        private final SortedRun run;
        private int addedCount;

        public Builder(int entryCount) {
            run = new SortedRun(new int[entryCount], new long[entryCount], new BitSet(entryCount));
        }

        /** The key must not precede the last one. In a question without correct choices, every answer is {@code correct}. */
        public Builder addEntry(int reactionMicros, long tieKey, boolean correct) {
            if (reactionMicros < 0
                    || reactionMicros == NO_CORRECT_ANSWER
                    || (addedCount > 0 && run.compareEntry(addedCount - 1, reactionMicros, tieKey) > 0)) {
                throw new IllegalArgumentException("reactionMicros=" + reactionMicros + " with tieKey=" + tieKey
                        + " is out of order at position=" + addedCount);
            }
            run.reactionMicros[addedCount] = reactionMicros;
            run.tieKeys[addedCount] = tieKey;
            run.correct.set(addedCount++, correct);
            return this;
        }

        public SortedRun build() {
            if (addedCount != run.getEntryCount()) {
                throw new IllegalStateException(
                        "addedCount=" + addedCount + " differs from entryCount=" + run.getEntryCount());
            }
            return run;
        }
    }

    SortedRun(int[] reactionMicros, long[] tieKeys, BitSet correct) {
        this.reactionMicros = reactionMicros;
        this.tieKeys = tieKeys;
        this.correct = correct;
    }

    public int getEntryCount() {
        return reactionMicros.length;
    }

    public SortKey getKey(int position) {
        return new SortKey(reactionMicros[position], tieKeys[position]);
    }

    public boolean isCorrect(int position) {
        return correct.get(position);
    }

    /** Returns the number of entries whose key precedes {@code key}. */
    public int countEntriesBefore(SortKey key) {
        int low = 0;
        int high = getEntryCount();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (compareEntry(middle, key.reactionMicros(), key.tieKey()) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Returns the reaction time of the first correct entry at or after {@code position}, or {@link #NO_CORRECT_ANSWER}. */
    public int findCorrectMicros(int position) {
        int correctPosition = correct.nextSetBit(position);
        return correctPosition < 0 ? NO_CORRECT_ANSWER : reactionMicros[correctPosition];
    }

    public SortedRun copyEntries(int startPosition, int endPosition) {
        return new SortedRun(
                Arrays.copyOfRange(reactionMicros, startPosition, endPosition),
                Arrays.copyOfRange(tieKeys, startPosition, endPosition),
                correct.get(startPosition, endPosition));
    }

    private int compareEntry(int position, int otherReactionMicros, long otherTieKey) {
        return SortKey.compareKeys(reactionMicros[position], tieKeys[position], otherReactionMicros, otherTieKey);
    }

    @Override
    public void write(BinaryWriter writer) {
        AscendingNumbers.writeNumbers(writer, reactionMicros);
        ByteBuffer keyBytes = ByteBuffer.allocate(Long.BYTES * tieKeys.length);
        keyBytes.asLongBuffer().put(tieKeys);
        writer.writeBytes(keyBytes.array()).writeBytes(correct.toByteArray());
    }

    public static SortedRun read(BinaryReader reader) {
        int[] reactionMicros = AscendingNumbers.readNumbers(reader);
        byte[] keyBytes = reader.readBytes();
        if (keyBytes.length != (long) Long.BYTES * reactionMicros.length) {
            throw new MalformedDataException(
                    "entryCount=" + reactionMicros.length + " has " + keyBytes.length + " bytes of tie keys");
        }
        long[] tieKeys = new long[reactionMicros.length];
        ByteBuffer.wrap(keyBytes).asLongBuffer().get(tieKeys);
        return new SortedRun(reactionMicros, tieKeys, BitSet.valueOf(reader.readBytes()));
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof SortedRun run
                && Arrays.equals(reactionMicros, run.reactionMicros)
                && Arrays.equals(tieKeys, run.tieKeys)
                && correct.equals(run.correct);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(tieKeys);
    }

    @Override
    public String toString() {
        return "SortedRun[entryCount=" + getEntryCount() + "]";
    }
}
