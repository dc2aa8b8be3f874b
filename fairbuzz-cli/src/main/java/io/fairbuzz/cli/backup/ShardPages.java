package io.fairbuzz.cli.backup;

import io.fairbuzz.core.archive.BackupCut;
import io.fairbuzz.core.archive.HeaderRepair;
import io.fairbuzz.core.archive.RetentionRestart;
import io.fairbuzz.core.archive.RosterMigration;
import io.fairbuzz.core.archive.StoredValue;
import io.fairbuzz.core.model.RoomSettings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The pages that restore one shard of a {@link BackupFile}. They depend on the file alone, so that a restore can be continued. */
final class ShardPages {
    private static final int CORRECTIONS_PER_PAGE = 256;
    private static final RoomSettings MISSING_ROOM_SETTINGS = new RoomSettings(1_000_000, 3_000_000);

    private final BackupFile backup;
    private final int shard;
    private final int filePageCount;
    private final RetentionRestart retention = new RetentionRestart();
    private final @Nullable BackupCut cut;
    private final List<List<StoredValue>> correctionPages;

    ShardPages(BackupFile backup, int shard) throws IOException {
        this.backup = backup;
        this.shard = shard;
        this.filePageCount = Objects.requireNonNull(backup.getPageCounts().get(shard));
        visitValues(retention::collectClock);
        List<StoredValue> corrections = new ArrayList<>();
        if (backup.isFromCheckpoints()) {
            cut = null;
        } else if (backup.isRestoredShard(shard)) {
            // Its inconsistencies stem from an earlier backup. It has served all of its values, so none may be omitted.
            cut = null;
            HeaderRepair repair = new HeaderRepair(MISSING_ROOM_SETTINGS);
            visitValues(repair::addValue);
            corrections.addAll(repair.listCorrections());
        } else {
            cut = new BackupCut();
            visitValues(cut::collectRoom);
            visitValues(cut::collectEvent);
            corrections.addAll(cut.listLaterDeletions());
        }
        // Release 0.1.0 stored no roster.
        if (filePageCount > 0 && backup.readPage(shard, 0).formatVersion() == 1) {
            visitValues(stored -> Stream.ofNullable(RosterMigration.convertDeparture(stored))
                    .flatMap(this::applyCut)
                    .forEach(corrections::add));
        }
        correctionPages = corrections.stream()
                .gather(Gatherers.windowFixed(CORRECTIONS_PER_PAGE))
                .toList();
    }

    int getPageCount() {
        return filePageCount + correctionPages.size();
    }

    /** The file's pages come in reverse order, so that whatever a value refers to is stored before it. */
    List<StoredValue> readPage(int index) throws IOException {
        Stream<StoredValue> values = index < filePageCount
                ? backup.readPage(shard, filePageCount - 1 - index).values().stream()
                        .flatMap(this::applyCut)
                : correctionPages.get(index - filePageCount).stream();
        return values.map(retention::convertValue).toList();
    }

    private Stream<StoredValue> applyCut(StoredValue stored) {
        return Stream.ofNullable(cut == null ? stored : cut.convertValue(stored));
    }

    private void visitValues(Consumer<StoredValue> visitor) throws IOException {
        for (int page = 0; page < filePageCount; page++) {
            backup.readPage(shard, page).values().forEach(visitor);
        }
    }
}
