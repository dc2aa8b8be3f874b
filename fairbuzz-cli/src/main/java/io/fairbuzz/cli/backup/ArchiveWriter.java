package io.fairbuzz.cli.backup;

import io.fairbuzz.cli.backup.CutCollector.ShardCut;
import io.fairbuzz.protocol.cluster.ChangeCheckpoint;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Appends a cluster's changes to an archive, which holds all of its state. For one thread, except {@link #checkAndPruneArchive}. */
final class ArchiveWriter {
    private static final Duration MAX_IDLE_DURATION = Duration.ofMinutes(1);
    private static final int MIN_IDLE_COMMITS_PER_HISTORY = 24;

    private final ChangeSource source;
    private final CommitLog log;
    private final DataObjects objects;
    private final CutCollector collector;
    private final ShardCopier copier;
    private final Duration history;
    private final ArchiveClock clock;
    private final Consumer<String> reporter;

    /** What the last check has found, until a commit has given up the copies that it affects. */
    private final AtomicReference<ArchiveChecker.@Nullable DamageException> damage = new AtomicReference<>();

    /** The newest intact commit that this writer knows; null in an empty archive. */
    private volatile @Nullable ArchiveCommit head;

    /** Exceeds that of {@link #head} if the newest commits are corrupt. Their names cannot be used again. */
    private long lastSequence;

    /** Whether the archive has lost what {@link #head} builds on, as when its directory was emptied or unmounted. */
    private boolean isHeadOrphaned;

    /** Every point within {@code history} stays restorable. {@code executor} runs the copies of whole shards. */
    ArchiveWriter(
            ChangeSource source,
            Collection<Integer> shardIds,
            ObjectStore store,
            Duration history,
            ArchiveClock clock,
            ExecutorService executor,
            Consumer<String> reporter) {
        this.source = source;
        this.log = new CommitLog(store);
        this.objects = new DataObjects(store);
        this.collector = new CutCollector(source, shardIds);
        this.copier = new ShardCopier(source, objects, history, clock.getWallClock(), executor, reporter);
        this.history = history;
        this.clock = clock;
        this.reporter = reporter;
    }

    /** Returns whether another writer has changed the head. Throws an IllegalArgumentException if that follows another cluster. */
    boolean reloadHead() throws IOException {
        long listedSequence = log.findLastSequence();
        ArchiveCommit newest = log.findIntactHead();
        if (newest != null && !newest.clusterId().equals(source.getClusterId())) {
            throw new IllegalArgumentException(log.store() + " is the archive of cluster_id=" + newest.clusterId()
                    + ", but this cluster has cluster_id=" + source.getClusterId()
                    + ". A new or restored cluster needs a new archive");
        }
        boolean changed = !Objects.equals(head, newest);
        isHeadOrphaned = newest != null && (newest.sequence() < listedSequence || !log.hasAncestors(newest));
        lastSequence = Math.max(listedSequence, newest == null ? 0 : newest.sequence());
        if (changed && newest != null) {
            clock.adoptHead(newest);
        }
        head = newest;
        return changed;
    }

    boolean isRestorable() {
        ArchiveCommit point = head;
        return point != null && !isHeadOrphaned && point.isRestorable();
    }

    /** Commits the changes since the head, and tells the shards. Returns false if another writer has committed first. */
    boolean archiveChanges() throws IOException {
        ArchiveCommit parent = head;
        Map<Integer, ArchiveCommit.Shard> archived = parent == null ? Map.of() : parent.shards();
        CutCollector.Cut collected = collector.collectCut(archived);
        Map<Integer, ShardCut> cut = collected.shards();
        long epochMillis = clock.readEpochMillis(parent == null ? 0 : parent.epochMillis());
        long sequence = lastSequence + 1;
        ArchiveCommit.ObjectRun changes = writeChanges(cut, sequence);
        ArchiveChecker.DamageException found = damage.get();
        String loss = isHeadOrphaned
                ? "the archive has lost its earlier objects"
                : found != null && parent != null && found.affectsPoint(parent)
                        ? "the archive is damaged: " + found.getMessage()
                        : null;
        Map<Integer, ArchiveCommit.Shard> shards = new TreeMap<>();
        cut.forEach((shard, part) -> shards.put(shard, advanceShard(shard, archived.get(shard), part, sequence, loss)));
        boolean isPoint = collected.isConsistent() && shards.values().stream().allMatch(shard -> shard.copy() != null);
        if (parent == null
                || !shards.equals(archived)
                || (isPoint && (!parent.isRestorable() || isIdleCommitDue(parent)))) {
            long earlierRestorable = parent == null || isHeadOrphaned ? 0 : parent.restorableSequence();
            ArchiveCommit commit = new ArchiveCommit(
                    BackupFile.FORMAT_VERSION,
                    source.getClusterId(),
                    sequence,
                    epochMillis,
                    clock.readFollowedMillis(),
                    isPoint ? sequence : earlierRestorable,
                    source.readSigningKeyId(),
                    shards,
                    changes);
            if (!log.appendCommit(parent, commit)) {
                return false;
            }
            if (!collected.isConsistent() && isRestorable()) {
                reporter.accept("the archive gets no new point until the shows pause for two rounds of requests");
            }
            head = commit;
            lastSequence = sequence;
            isHeadOrphaned = false;
        }
        damage.compareAndSet(found, null);
        copier.startCopies(Objects.requireNonNull(head));
        if (isRestorable()) {
            markArchived(cut);
        }
        return true;
    }

    /**
     * Reads every object of the newest point. If all are intact, deletes what no point within the history needs. Otherwise the next
     * commit starts new copies. Returns false, and does nothing, while the head is no point.
     */
    boolean checkAndPruneArchive() throws IOException {
        ArchiveCommit point = head;
        ArchiveChecker.DamageException known = damage.get();
        if (point == null || !point.isRestorable() || (known != null && known.affectsPoint(point))) {
            return false;
        }
        try {
            new ArchiveChecker(log.store()).checkPoint(point);
        } catch (ArchiveChecker.DamageException exception) {
            damage.set(exception);
            return false;
        }
        // A wall clock that has stepped forward would expire the whole history.
        long maxFollowedMillis = clock.readFollowedMillis() - history.toMillis();
        ArchiveCommit oldestPoint = log.findLastPoint(commit -> commit.followedMillis() > maxFollowedMillis);
        if (oldestPoint != null) {
            long oldestSequence = Math.min(oldestPoint.getOldestNeededSequence(), point.getOldestNeededSequence());
            log.deleteBefore(oldestSequence);
            objects.deleteBefore(oldestSequence);
            // No point needs these changes, whose deleted keys can name an erased player.
            objects.deleteRun(log.readCommit(oldestSequence).changes());
        }
        return true;
    }

    /** A restarted follower forgets the time since the last commit, and would otherwise never expire the data of an idle cluster. */
    private boolean isIdleCommitDue(ArchiveCommit parent) {
        return clock.readFollowedMillis() - parent.followedMillis()
                >= Math.min(MAX_IDLE_DURATION.toMillis(), history.toMillis() / MIN_IDLE_COMMITS_PER_HISTORY);
    }

    private ArchiveCommit.ObjectRun writeChanges(Map<Integer, ShardCut> cut, long sequence) throws IOException {
        DataObjects.RunWriter writer = objects.startRun(sequence);
        // All at once, because an unread checkpoint expires.
        ParallelCalls.mapInputs(cut.entrySet().stream(), cut.size(), part -> {
                    source.copyPages(part.getKey(), part.getValue().checkpoint(), writer);
                    return true;
                })
                .forEach(_ -> {});
        return writer.finishRun();
    }

    /** {@code loss} is null, or says why the archive's copies are of no use. */
    private ArchiveCommit.Shard advanceShard(
            int shard, ArchiveCommit.@Nullable Shard archived, ShardCut cut, long sequence, @Nullable String loss) {
        ChangeCheckpoint checkpoint = cut.checkpoint();
        if (archived == null || loss != null || !checkpoint.complete()) {
            if (archived != null) {
                reporter.accept("copying shard=" + shard + " again: "
                        + (loss != null
                                ? loss
                                : "its primary no longer has the changes after index=" + archived.index()));
            }
            return new ArchiveCommit.Shard(checkpoint.epoch(), checkpoint.index(), cut.feedPosition(), sequence, null);
        }
        return copier.addFinishedCopy(
                shard,
                new ArchiveCommit.Shard(
                        checkpoint.epoch(),
                        checkpoint.index(),
                        cut.feedPosition(),
                        archived.firstSequence(),
                        archived.copy()));
    }

    private void markArchived(Map<Integer, ShardCut> cut) {
        ParallelCalls.mapInputs(cut.entrySet().stream(), part -> {
                    long position = part.getValue().feedPosition();
                    if (position
                            > Objects.requireNonNull(
                                    part.getValue().checkpoint().archivedPosition())) {
                        source.markArchived(part.getKey(), position);
                    }
                    return true;
                })
                .forEach(_ -> {});
    }
}
