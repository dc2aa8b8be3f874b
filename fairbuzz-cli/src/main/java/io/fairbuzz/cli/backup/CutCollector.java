package io.fairbuzz.cli.backup;

import io.fairbuzz.protocol.cluster.ChangeCheckpoint;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Opens a checkpoint on every shard, without pausing any. Each round starts after the previous one has ended, so it holds the
 * causes of everything in that one. If no shard has written a show's data between the two, the later round is a consistent cut.
 */
final class CutCollector {
    /** After this, the changes are archived although they are no point, so that the shards' journals do not overflow. */
    private static final Duration MAX_RETRY_DURATION = Duration.ofSeconds(1);

    /** {@code checkpoint} holds the feed up to {@code feedPosition}, and the cut holds all that those events depend on. */
    record ShardCut(ChangeCheckpoint checkpoint, long feedPosition) {}

    /** Unless {@code isConsistent}, a show's data in one shard may depend on data that another shard's checkpoint lacks. */
    record Cut(Map<Integer, ShardCut> shards, boolean isConsistent) {}

    private final ChangeSource source;
    private final CheckpointOpener opener;
    private final Set<Integer> shardIds;

    CutCollector(ChangeSource source, Collection<Integer> shardIds) {
        this.source = source;
        opener = new CheckpointOpener(source);
        this.shardIds = new TreeSet<>(shardIds);
    }

    /** Returns the changes after {@code archived}. Throws an IllegalArgumentException if the cluster has lost part of that. */
    Cut collectCut(Map<Integer, ArchiveCommit.Shard> archived) {
        shardIds.addAll(archived.keySet());
        Map<Integer, ChangeCheckpoint> round = runRound(shard -> startShard(shard, archived.get(shard)));
        long deadlineNanos = System.nanoTime() + MAX_RETRY_DURATION.toNanos();
        while (true) {
            Map<Integer, ChangeCheckpoint> earlier = round;
            round = runRound(shard -> openChanges(shard, archived.get(shard), earlier.get(shard)));
            boolean isConsistent = listShowIndexes(round).equals(listShowIndexes(earlier));
            if (earlier.keySet().equals(shardIds) && (isConsistent || System.nanoTime() - deadlineNanos > 0)) {
                Map<Integer, ShardCut> cut = new TreeMap<>();
                round.forEach((shard, checkpoint) -> cut.put(
                        shard,
                        new ShardCut(
                                checkpoint,
                                Objects.requireNonNull(earlier.get(shard)).feedPosition())));
                return new Cut(cut, isConsistent);
            }
        }
    }

    private Map<Integer, ChangeCheckpoint> runRound(ParallelCalls.Call<Integer, ChangeCheckpoint> open) {
        Map<Integer, ChangeCheckpoint> round = ParallelCalls.mapInputs(
                        shardIds.stream(), shardIds.size(), shard -> Map.entry(shard, open.apply(shard)))
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
        round.values().forEach(checkpoint -> shardIds.addAll(checkpoint.shards()));
        return round;
    }

    /** A shard records its changes from its first archived position on. */
    private ChangeCheckpoint startShard(int shard, ArchiveCommit.@Nullable Shard archived) throws IOException {
        ChangeCheckpoint position = opener.openChanges(shard, ChangeSource.NO_CHANGES);
        if (position.archivedPosition() == null) {
            requireHistory(shard, archived, position);
            source.markArchived(shard, 0);
            return opener.openChanges(shard, ChangeSource.NO_CHANGES);
        }
        return position;
    }

    private ChangeCheckpoint openChanges(
            int shard, ArchiveCommit.@Nullable Shard archived, @Nullable ChangeCheckpoint earlier) throws IOException {
        if (earlier == null) {
            return startShard(shard, archived);
        }
        ChangeCheckpoint checkpoint =
                opener.openChanges(shard, archived == null ? ChangeSource.NO_CHANGES : archived.index());
        if (checkpoint.archivedPosition() == null) {
            throw new IOException("shard=" + shard + " has stopped recording its changes");
        }
        requireHistory(shard, archived, checkpoint);
        return checkpoint;
    }

    /** Following a shorter history would replace archived rulings in the newest point. */
    private static void requireHistory(int shard, ArchiveCommit.@Nullable Shard archived, ChangeCheckpoint current) {
        if (archived != null
                && (current.epoch() != archived.epoch()
                        || current.feedPosition() < archived.feedPosition()
                        || (current.archivedPosition() != null && current.index() < archived.index()))) {
            throw new IllegalArgumentException("shard=" + shard
                    + " may have lost data that this archive holds, through `recover` or older disks."
                    + " Restore from this archive, or keep it and follow into a new one");
        }
    }

    private static Map<Integer, Long> listShowIndexes(Map<Integer, ChangeCheckpoint> round) {
        return round.entrySet().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, entry -> entry.getValue().lastShowIndex()));
    }
}
