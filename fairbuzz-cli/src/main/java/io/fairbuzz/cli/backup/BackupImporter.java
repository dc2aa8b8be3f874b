package io.fairbuzz.cli.backup;

import io.fairbuzz.cli.cluster.AdminClient;
import io.fairbuzz.core.archive.BackupPage;
import io.fairbuzz.protocol.cluster.ImportProgress;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Copies a {@link BackupFile} into a cluster's restored shards. A repeated run continues where the last one ended. */
record BackupImporter(AdminClient client, BackupFile backup) {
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
        // The whole file is checked first, because no later request can undo an imported page.
        for (Map.Entry<Integer, Integer> shard : backup.getPageCounts().entrySet()) {
            for (int page = 0; page < shard.getValue(); page++) {
                backup.readPage(shard.getKey(), page);
            }
        }
        String backupId = backup.computeId();
        for (int shard : backup.getPageCounts().keySet()) {
            importShard(shard, backupId);
        }
    }

    /** An empty page is the last. */
    private void importShard(int shard, String backupId) throws IOException {
        ShardPages pages = new ShardPages(backup, shard);
        ImportProgress progress = new ImportProgress(0, false);
        while (!progress.finished()) {
            int index = progress.pageCount();
            boolean isLast = index >= pages.getPageCount();
            byte[] page =
                    new BackupPage(backup.getProtocolVersion(), isLast ? List.of() : pages.readPage(index)).encode();
            progress = client.importPage(shard, backupId, index, isLast, page);
        }
    }
}
