package io.fairbuzz.core.archive;

import io.fairbuzz.core.codec.MalformedDataException;
import io.fairbuzz.core.model.HistoryOffsets;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Imports one backup into an empty shard, once and in page order. One thread writes, and any may read. */
public final class RestoreStore {
    private static final long MIN_GAP_LENGTH = 1L << 32;

    private final KeyValueStore store;
    private final RoomStore rooms;

    RestoreStore(KeyValueStore store, RoomStore rooms) {
        this.store = store;
        this.rooms = rooms;
    }

    /** Returns null unless this release or a later one has imported a page. */
    public @Nullable RestoreProgress findProgress() {
        return store.findValue(ArchiveKeys.createRestoreProgressKey(), RestoreProgress::read);
    }

    /** Requires a restored shard. */
    public RestoreProgress readProgress() {
        return Objects.requireNonNullElseGet(
                findProgress(),
                () -> new RestoreProgress(
                        store.listValues(ArchiveKeys.EXPORTED, 1).isEmpty()
                                ? RestoreProgress.Phase.EMPTY
                                : RestoreProgress.Phase.UNRECORDED,
                        RestorePage.UNRECORDED_BACKUP_ID,
                        0,
                        0));
    }

    /** Returns whether {@code page} is the one that the shard expects. */
    public boolean isNextPage(RestorePage page) {
        RestoreProgress progress = readProgress();
        return page.index() == progress.pageCount()
                && switch (progress.phase()) {
                    case EMPTY -> true;
                    case UNRECORDED, IMPORTING -> page.backupId().equals(progress.backupId());
                    case FINISHED -> false;
                };
    }

    /**
     * For the primary. If the random position in {@code page} precedes the end of the shortest gap after {@code lastPosition}, the
     * result counts it from there, so that two restores of one backup still differ.
     */
    public RestorePage raiseResumePosition(RestorePage page, long lastPosition) {
        long minPosition = page.isLast() ? computeMinResumePosition(lastPosition) : 0;
        return page.minResumePosition() >= minPosition
                ? page
                : new RestorePage(
                        page.backupId(),
                        page.index(),
                        page.isLast(),
                        minPosition + Math.floorMod(page.minResumePosition(), HistoryOffsets.FEED_OFFSET_BOUND),
                        page.values());
    }

    /** Records that the values of {@code page} are stored. {@code lastFeedPosition} covers all pages so far. */
    public void recordPage(RestorePage page, long lastFeedPosition) {
        page.values().stream()
                .map(StoredValue::key)
                .filter(ArchiveKeys.ROOMS::contains)
                .forEach(this::restartRetention);
        RestoreProgress progress = page.isLast()
                ? new RestoreProgress(
                        RestoreProgress.Phase.FINISHED,
                        page.backupId(),
                        page.index() + 1,
                        addGap(lastFeedPosition, page.minResumePosition()))
                : new RestoreProgress(RestoreProgress.Phase.IMPORTING, page.backupId(), page.index() + 1, 0);
        store.put(ArchiveKeys.createRestoreProgressKey(), progress.encode());
    }

    /** Returns the gaps of all restores and recoveries, in order. */
    public List<FeedGap> listGaps() {
        return store.listValues(ArchiveKeys.FEED_GAPS, Integer.MAX_VALUE, FeedGap::read);
    }

    public boolean hasRoomClaims() {
        return !store.listValues(ArchiveKeys.ROOM_CLAIMS, 1).isEmpty();
    }

    /** Gives the host a whole retention period in which to judge an open room. The clock is imported before the headers. */
    private void restartRetention(byte[] roomKey) {
        try {
            String roomId = ArchiveKeys.parseRoomId(roomKey);
            RoomHeader header = rooms.findHeader(roomId);
            if (header != null && !header.closed() && header.metadata().retentionSeconds() > 0) {
                rooms.putHeader(roomId, header.withActiveTick(rooms.readRetentionTick()));
            }
        } catch (MalformedDataException _) {
            // An imported value is arbitrary input, and must not stop the replicas that apply it.
        }
    }

    private long computeMinResumePosition(long lastPosition) {
        return Math.max(
                FeedGap.MIN_RESUME_POSITION, FeedGap.getNextPosition(listGaps(), lastPosition) + MIN_GAP_LENGTH);
    }

    private long addGap(long lastPosition, long minResumePosition) {
        long resumePosition = Math.max(minResumePosition, computeMinResumePosition(lastPosition));
        store.put(ArchiveKeys.createFeedGapKey(lastPosition), new FeedGap(lastPosition, resumePosition).encode());
        return resumePosition;
    }
}
