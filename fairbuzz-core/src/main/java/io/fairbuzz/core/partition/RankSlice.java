package io.fairbuzz.core.partition;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import io.fairbuzz.core.codec.MalformedDataException;
import java.util.Arrays;

/** The result of a merge for consecutive entries of one run. Immutable. */
public final class RankSlice implements Encodable {
    private final int startPosition;
    private final int[] ranks;
    private final int[] nextCorrectMicros;

    RankSlice(int startPosition, int[] ranks, int[] nextCorrectMicros) {
        this.startPosition = startPosition;
        this.ranks = ranks;
        this.nextCorrectMicros = nextCorrectMicros;
    }

    public int getStartPosition() {
        return startPosition;
    }

    /** The slice excludes this position. */
    public int getEndPosition() {
        return startPosition + ranks.length;
    }

    /** Returns the rank, counted from 1 among the entries of all runs, of the entry at {@code position} of its run; 0 if it was dropped. */
    public int getRank(int position) {
        return ranks[position - startPosition];
    }

    /** Returns the reaction time of the next correct entry of any run, or {@link SortedRun#NO_CORRECT_ANSWER}. */
    public int getNextCorrectMicros(int position) {
        return nextCorrectMicros[position - startPosition];
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeNumber(startPosition);
        AscendingNumbers.writeNumbers(writer, ranks);
        AscendingNumbers.writeNumbers(writer, nextCorrectMicros);
    }

    public static RankSlice read(BinaryReader reader) {
        RankSlice slice = new RankSlice(
                reader.readInt(), AscendingNumbers.readNumbers(reader), AscendingNumbers.readNumbers(reader));
        if (slice.ranks.length != slice.nextCorrectMicros.length) {
            throw new MalformedDataException(
                    slice.ranks.length + " ranks have " + slice.nextCorrectMicros.length + " reaction times");
        }
        return slice;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof RankSlice slice
                && startPosition == slice.startPosition
                && Arrays.equals(ranks, slice.ranks)
                && Arrays.equals(nextCorrectMicros, slice.nextCorrectMicros);
    }

    @Override
    public int hashCode() {
        return 31 * startPosition + Arrays.hashCode(ranks);
    }

    @Override
    public String toString() {
        return "RankSlice[startPosition=" + startPosition + ", endPosition=" + getEndPosition() + "]";
    }
}
