package io.fairbuzz.core.partition;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;

/**
 * The entries of one run in one {@link SortKeyRange}, with all that ranking them requires of the run's other entries.
 *
 * @param startPosition the number of the run's entries before the range
 * @param earlierCorrectCount how many of those are correct
 * @param nextCorrectMicros of the run's first correct entry after the range, or {@link SortedRun#NO_CORRECT_ANSWER}
 */
public record RunSlice(int startPosition, int earlierCorrectCount, SortedRun entries, int nextCorrectMicros)
        implements Encodable {
    public static RunSlice of(SortedRun run, SortKeyRange range) {
        int startPosition = run.countEntriesBefore(range.start());
        int endPosition = run.countEntriesBefore(range.end());
        return new RunSlice(
                startPosition,
                run.correct.get(0, startPosition).cardinality(),
                run.copyEntries(startPosition, endPosition),
                run.findCorrectMicros(endPosition));
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeNumber(startPosition)
                .writeNumber(earlierCorrectCount)
                .writeValue(entries)
                .writeNumber(nextCorrectMicros);
    }

    public static RunSlice read(BinaryReader reader) {
        return new RunSlice(reader.readInt(), reader.readInt(), SortedRun.read(reader), reader.readInt());
    }
}
