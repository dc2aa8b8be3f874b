package io.fairbuzz.cli.backup;

import io.fairbuzz.cli.backup.ArchiveCommit.ObjectRun;
import java.io.IOException;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Reads every object that {@link ArchiveExtractor} needs for a point. */
record ArchiveChecker(ObjectStore store) {
    /** A false report costs a new copy of every shard, so a failed read is repeated. */
    private static final int MAX_READ_ATTEMPT_COUNT = 3;

    /** An object is missing, corrupt or unreadable, although the store responds. */
    static final class DamageException extends RuntimeException {
        private static final long serialVersionUID = 1L;

        /** The sequence of the commit, or that in the name of the data object. */
        private final long sequence;

        private DamageException(long sequence, IOException cause) {
            super(cause.getMessage(), cause);
            this.sequence = sequence;
        }

        boolean affectsPoint(ArchiveCommit point) {
            return point.getOldestNeededSequence() <= sequence && sequence <= point.sequence();
        }
    }

    private record ObjectId(long sequence, ObjectRun run, int index) {}

    /** Throws a {@link DamageException}, or an UncheckedIOException if the store is down. {@code point} must be restorable. */
    void checkPoint(ArchiveCommit point) {
        CommitLog log = new CommitLog(store);
        DataObjects objects = new DataObjects(store);
        long oldestSequence = point.getOldestNeededSequence();
        Stream<ObjectId> copies = point.shards().keySet().stream()
                .map(point::getCopy)
                .flatMap(copy -> listObjects(copy.sequence(), copy.values()));
        Stream<ObjectId> changes = ParallelCalls.mapInputs(
                        LongStream.rangeClosed(oldestSequence, point.sequence()).boxed(),
                        sequence -> readWithRetries(sequence, sequence, log::readCommit))
                .filter(commit -> commit.sequence() > oldestSequence)
                .flatMap(commit -> listObjects(commit.sequence(), commit.changes()));
        ParallelCalls.mapInputs(
                        Stream.concat(copies, changes),
                        DataObjects.MAX_CONCURRENT_READ_COUNT,
                        id -> readWithRetries(
                                id.sequence(),
                                id.index(),
                                index -> objects.readObject(id.run(), index).size()))
                .forEach(_ -> {});
    }

    private <T, R> R readWithRetries(long sequence, T input, ParallelCalls.Call<T, R> read) throws IOException {
        for (int attempt = 1; ; attempt++) {
            try {
                return read.apply(input);
            } catch (IOException exception) {
                // Fails if the whole store is down, which is no damage.
                new CommitLog(store).findLastSequence();
                if (attempt == MAX_READ_ATTEMPT_COUNT) {
                    throw new DamageException(sequence, exception);
                }
            }
        }
    }

    private static Stream<ObjectId> listObjects(long sequence, ObjectRun run) {
        return IntStream.range(0, run.objectCount()).mapToObj(index -> new ObjectId(sequence, run, index));
    }
}
