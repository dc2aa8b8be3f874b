package io.fairbuzz.cli.backup;

import io.fairbuzz.core.archive.BackupPage;
import io.fairbuzz.core.archive.ChangeJournal;
import io.fairbuzz.core.archive.KeyValueStore;
import io.fairbuzz.core.archive.StoredValue;
import io.fairbuzz.core.codec.NodeProtocol;
import io.fairbuzz.core.log.LogRecord;
import io.fairbuzz.protocol.cluster.ChangeCheckpoint;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;

/** Shards' state machines without replication, as the source of a continuous backup. */
final class MemoryCluster implements ChangeSource {
    final Map<Integer, BackupFixture> shards = new TreeMap<>(Map.of(0, new BackupFixture(), 1, new BackupFixture()));
    String clusterId = "first";

    /** Takes the shard whose checkpoint of changes has just been opened. */
    IntConsumer checkpointListener = _ -> {};

    private final List<Function<byte[], List<StoredValue>>> checkpoints = new ArrayList<>();
    private long lastIndex;

    /** Those that were neither replaced nor read to their end. */
    final Set<Long> openCheckpointIds = new HashSet<>();

    /** The records of {@code write} form one log entry. */
    synchronized void applyEntry(int shard, Consumer<BackupFixture> write) {
        write.accept(shards.get(shard));
        getJournal(shard).finishEntry(++lastIndex);
    }

    void applyRecord(int shard, LogRecord record) {
        applyEntry(shard, fixture -> fixture.state.applyRecord(record));
    }

    ChangeJournal getJournal(int shard) {
        return shards.get(shard).state.getArchive().getJournal();
    }

    /** Returns what a backup file of the present state holds. */
    List<String> describeState() {
        List<String> lines = new ArrayList<>();
        shards.forEach((shard, fixture) -> {
            var archive = fixture.state.getArchive();
            for (var page = archive.exportValues(new byte[0]);
                    !page.isEmpty();
                    page = archive.exportValues(page.getLast().key())) {
                page.forEach(stored -> lines.add(describeValue(shard, stored)));
            }
        });
        return lines;
    }

    static String describeValue(int shard, StoredValue stored) {
        return shard + ":" + HexFormat.of().formatHex(stored.key()) + "="
                + HexFormat.of().formatHex(stored.value());
    }

    @Override
    public String getClusterId() {
        return clusterId;
    }

    @Override
    public String readSigningKeyId() {
        return "kid";
    }

    @Override
    public synchronized ChangeCheckpoint openChanges(int shard, Long afterIndex, Long replacedCheckpointId) {
        openCheckpointIds.remove(replacedCheckpointId);
        BackupFixture fixture = shards.get(shard);
        ChangeJournal journal = getJournal(shard);
        boolean complete = afterIndex == null || journal.hasChangesAfter(afterIndex);
        Long checkpointId = null;
        if (afterIndex == null || (complete && afterIndex < journal.getAppliedIndex())) {
            KeyValueStore copy = fixture.store.copy();
            checkpointId = (long) checkpoints.size();
            openCheckpointIds.add(checkpointId);
            checkpoints.add((afterIndex == null
                            ? fixture.state.getArchive().captureAllChanges()
                            : fixture.state.getArchive().captureChanges(afterIndex))
                    .apply(copy));
        }
        var checkpoint = new ChangeCheckpoint(
                checkpointId,
                complete,
                fixture.state.getEpoch(),
                journal.getAppliedIndex(),
                journal.getLastShowIndex(),
                fixture.state.getFeedLength(),
                journal.getArchivedPosition() < 0 ? null : journal.getArchivedPosition(),
                List.copyOf(shards.keySet()));
        if (afterIndex != null && afterIndex != NO_CHANGES) {
            checkpointListener.accept(shard);
        }
        return checkpoint;
    }

    @Override
    public synchronized byte[] exportPage(int shard, long checkpointId, byte[] afterKey) throws IOException {
        List<StoredValue> values = checkpoints.get((int) checkpointId).apply(afterKey);
        if (values.isEmpty()) {
            openCheckpointIds.remove(checkpointId);
        }
        return new BackupPage(NodeProtocol.VERSION_6, values).encode();
    }

    @Override
    public void markArchived(int shard, long feedPosition) {
        applyRecord(shard, new LogRecord.MarkArchived(feedPosition));
    }
}
