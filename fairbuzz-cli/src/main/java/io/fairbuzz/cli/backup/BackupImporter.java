package io.fairbuzz.cli.backup;

import static java.util.Objects.requireNonNull;

import io.fairbuzz.cli.cluster.AdminClient;
import io.fairbuzz.core.archive.BackupPage;
import io.fairbuzz.core.archive.HeaderRepair;
import io.fairbuzz.core.archive.StoredValue;
import io.fairbuzz.core.codec.MalformedDataException;
import io.fairbuzz.core.model.RoomSettings;
import io.fairbuzz.protocol.cluster.ImportProgress;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/** Copies a {@link BackupFile} into a cluster's restored shards. A repeated run continues where the last one ended. */
record BackupImporter(AdminClient client, BackupFile backup) {
    private static final int CORRECTIONS_PER_PAGE = 256;
    private static final RoomSettings MISSING_ROOM_SETTINGS = new RoomSettings(1_000_000, 3_000_000);

    void restoreCluster() throws IOException, InterruptedException {
        Set<Integer> restoredShards = client.waitForCurrentStatus().shards().stream()
                .filter(shard -> shard.readOnly())
                .map(shard -> shard.shard())
                .collect(Collectors.toSet());
        if (!restoredShards.equals(backup.getPageCounts().keySet())) {
            throw new IllegalArgumentException("the cluster was not created with --for-backup " + backup.getPath()
                    + ": it expects shards " + new TreeSet<>(restoredShards) + ", but the backup holds "
                    + backup.getPageCounts().keySet());
        }
        // The whole file is checked first, because the first imported page binds the cluster to it.
        Map<Integer, List<List<StoredValue>>> corrections = new TreeMap<>();
        for (Map.Entry<Integer, Integer> shard : backup.getPageCounts().entrySet()) {
            corrections.put(shard.getKey(), checkShard(shard.getKey(), shard.getValue()));
        }
        String backupId = backup.computeId();
        for (Map.Entry<Integer, Integer> shard : backup.getPageCounts().entrySet()) {
            importShard(shard.getKey(), shard.getValue(), requireNonNull(corrections.get(shard.getKey())), backupId);
        }
    }

    /** Decodes each page, and returns the pages of corrections that must follow them. */
    private List<List<StoredValue>> checkShard(int shard, int pageCount) throws IOException {
        HeaderRepair repair = new HeaderRepair(MISSING_ROOM_SETTINGS);
        for (int page = 0; page < pageCount; page++) {
            try {
                List<StoredValue> values =
                        BackupPage.decode(backup.readPage(shard, page)).values();
                if (!backup.isFromCheckpoints()) {
                    values.forEach(repair::addValue);
                }
            } catch (MalformedDataException exception) {
                throw new IOException(
                        "cannot read the entry " + BackupFile.getEntryName(shard, page) + " of " + backup.getPath()
                                + ": " + exception.getMessage(),
                        exception);
            }
        }
        return repair.listCorrections().stream()
                .gather(Gatherers.windowFixed(CORRECTIONS_PER_PAGE))
                .toList();
    }

    /** The file's pages go in reverse order, so that whatever a value refers to is stored before it. An empty page is the last. */
    private void importShard(int shard, int pageCount, List<List<StoredValue>> corrections, String backupId)
            throws IOException {
        ImportProgress progress = new ImportProgress(0, false);
        while (!progress.finished()) {
            int index = progress.pageCount();
            boolean isLast = index >= pageCount + corrections.size();
            byte[] page = index < pageCount
                    ? backup.readPage(shard, pageCount - 1 - index)
                    : new BackupPage(isLast ? List.of() : corrections.get(index - pageCount)).encode();
            progress = client.importPage(shard, backupId, index, isLast, page);
        }
    }
}
