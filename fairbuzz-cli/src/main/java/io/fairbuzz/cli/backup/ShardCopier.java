package io.fairbuzz.cli.backup;

import io.fairbuzz.cli.backup.ArchiveCommit.Copy;
import io.fairbuzz.protocol.cluster.ChangeCheckpoint;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.function.Consumer;

/**
 * Copies whole shards into an archive in the background: at once if a shard has no copy, and one at a time to replace old copies. A new
 * copy lacks what has been deleted or erased, so that data leaves the archive when the earlier objects expire. For one thread.
 */
final class ShardCopier {
    /** Between the clocks of two followers. */
    private static final Duration MAX_CLOCK_SKEW = Duration.ofMinutes(1);

    private final ChangeSource source;
    private final CheckpointOpener opener;
    private final DataObjects objects;
    private final Duration maxCopyAge;
    private final InstantSource clock;
    private final ExecutorService executor;
    private final Consumer<String> reporter;
    private final Map<Integer, Future<Copy>> copies = new HashMap<>();

    ShardCopier(
            ChangeSource source,
            DataObjects objects,
            Duration maxCopyAge,
            InstantSource clock,
            ExecutorService executor,
            Consumer<String> reporter) {
        this.source = source;
        opener = new CheckpointOpener(source);
        this.objects = objects;
        this.maxCopyAge = maxCopyAge;
        this.clock = clock;
        this.executor = executor;
        this.reporter = reporter;
    }

    /** Returns {@code state} with the shard's finished copy, if that is of use. */
    ArchiveCommit.Shard addFinishedCopy(int shard, ArchiveCommit.Shard state) {
        Future<Copy> copy = copies.get(shard);
        return copy != null && copy.state() == Future.State.SUCCESS && state.canUseCopy(copy.resultNow())
                ? state.withCopy(copy.resultNow())
                : state;
    }

    /** Starts the copies that are due after {@code head}. */
    void startCopies(ArchiveCommit head) {
        head.shards().forEach(this::removeEndedCopy);
        head.shards().forEach((shard, state) -> {
            Copy copy = state.copy();
            if (copy == null ? !copies.containsKey(shard) : copies.isEmpty() && isCopyDue(copy)) {
                copies.put(shard, executor.submit(() -> copyShard(shard, head.sequence())));
            }
        });
    }

    /** A copy from the future was started before a correction of the clock, so its age is unknown. */
    private boolean isCopyDue(Copy copy) {
        long ageMillis = clock.millis() - copy.epochMillis();
        return ageMillis >= maxCopyAge.toMillis() || ageMillis < -MAX_CLOCK_SKEW.toMillis();
    }

    /** Keeps a finished copy that is ahead of {@code state}, for the next commit. */
    private void removeEndedCopy(int shard, ArchiveCommit.Shard state) {
        Future<Copy> copy = copies.get(shard);
        if (copy == null || !copy.isDone()) {
            return;
        }
        if (copy.state() == Future.State.FAILED) {
            reporter.accept("restarting the copy of shard=" + shard + ": "
                    + copy.exceptionNow().getMessage());
            copies.remove(shard);
        } else if (copy.resultNow().index() <= state.index() && !state.canUseCopy(copy.resultNow())) {
            copies.remove(shard);
        }
    }

    private Copy copyShard(int shard, long sequence) throws IOException {
        long startedAt = clock.millis();
        ChangeCheckpoint checkpoint = opener.openChanges(shard, null);
        DataObjects.RunWriter writer = objects.startRun(sequence);
        source.copyPages(shard, checkpoint, writer);
        return new Copy(sequence, startedAt, checkpoint.index(), writer.finishRun());
    }
}
