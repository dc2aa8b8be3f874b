package io.fairbuzz.cli.backup;

import io.fairbuzz.cli.backup.ArchiveCommit.ObjectRun;
import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.BackupPage;
import io.fairbuzz.core.archive.ChangePages;
import io.fairbuzz.core.codec.NodeProtocol;
import io.fairbuzz.protocol.files.DurableFiles;
import io.fairbuzz.server.storage.RocksStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns one point of a continuous backup into a {@link BackupFile}. It rebuilds each shard's store, and exports that as a node does, so
 * both kinds of backup have one restore.
 */
record ArchiveExtractor(ObjectStore store) {
    /** {@code sequence} is that of the commit whose changes the object holds, or {@link Long#MAX_VALUE} for a copy. */
    private record ObjectId(long sequence, ObjectRun run, int index) {}

    /** Saves the newest point that has no change after {@code until}, and returns it. */
    ArchiveCommit savePoint(@Nullable Instant until, Path file) throws IOException {
        ArchiveCommit point = selectPoint(until);
        try (WorkDirectory directory = new WorkDirectory(file.toAbsolutePath().resolveSibling(""))) {
            Map<Integer, RocksStore> stores = new TreeMap<>();
            try {
                for (int shard : point.shards().keySet()) {
                    stores.put(shard, new RocksStore(directory.path.resolve(Integer.toString(shard))));
                }
                loadStores(point, stores, directory);
                DurableFiles.createFile(file, partialFile -> writeFile(point, stores, directory, partialFile));
            } finally {
                stores.values().forEach(RocksStore::close);
            }
        }
        return point;
    }

    private ArchiveCommit selectPoint(@Nullable Instant until) throws IOException {
        CommitLog log = new CommitLog(store);
        ArchiveCommit head = log.findHead();
        if (head == null || head.restorableSequence() == 0) {
            throw new IllegalArgumentException(store
                    + (head == null ? " holds no archive" : " has no restorable point: its first copy is unfinished"));
        }
        if (until == null) {
            return log.readCommit(head.restorableSequence());
        }
        ArchiveCommit point = log.findRestorePoint(until.toEpochMilli());
        if (point == null) {
            throw new IllegalArgumentException(store + " has no point at or before --until " + until
                    + ", which precedes its first copy or its --history-s");
        }
        return point;
    }

    private void loadStores(ArchiveCommit point, Map<Integer, RocksStore> stores, WorkDirectory directory) {
        CommitLog log = new CommitLog(store);
        applyObjects(
                point,
                stores,
                directory,
                stores.keySet().stream()
                        .flatMap(shard ->
                                listObjects(Long.MAX_VALUE, point.getCopy(shard).values())));
        Stream<Long> sequences = LongStream.rangeClosed(point.getOldestNeededSequence() + 1, point.sequence())
                .boxed();
        applyObjects(
                point,
                stores,
                directory,
                ParallelCalls.mapInputs(sequences, log::readCommit)
                        .flatMap(commit -> listObjects(commit.sequence(), commit.changes())));
    }

    private void applyObjects(
            ArchiveCommit point, Map<Integer, RocksStore> stores, WorkDirectory directory, Stream<ObjectId> objectIds) {
        DataObjects objects = new DataObjects(store);
        ParallelCalls.mapInputs(
                        objectIds,
                        DataObjects.MAX_CONCURRENT_READ_COUNT,
                        id -> objects.readObject(id.run(), id.index()).stream()
                                .filter(page -> id.sequence()
                                        > point.getCopy(page.shard()).sequence())
                                .toList())
                .forEachOrdered(pages -> {
                    directory.requireRunningProcess();
                    pages.forEach(page -> ChangePages.applyPage(
                            Objects.requireNonNull(stores.get(page.shard())),
                            page.page().values()));
                });
    }

    private static Stream<ObjectId> listObjects(long sequence, ObjectRun run) {
        return IntStream.range(0, run.objectCount()).mapToObj(index -> new ObjectId(sequence, run, index));
    }

    private static void writeFile(
            ArchiveCommit point, Map<Integer, RocksStore> stores, WorkDirectory directory, Path file)
            throws IOException {
        try (BackupWriter writer = new BackupWriter(file)) {
            for (Map.Entry<Integer, RocksStore> shard : stores.entrySet()) {
                Archive archive = new Archive(shard.getValue());
                writer.writeShard(shard.getKey(), afterKey -> {
                    directory.requireRunningProcess();
                    return new BackupPage(NodeProtocol.VERSION_6, archive.exportValues(afterKey)).encode();
                });
            }
            writer.writeIndex(point.formatVersion(), point.signingKeyId());
        }
    }
}
