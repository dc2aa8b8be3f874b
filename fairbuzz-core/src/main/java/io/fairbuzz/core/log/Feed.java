package io.fairbuzz.core.log;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.FeedGap;
import io.fairbuzz.core.archive.FeedItem;
import io.fairbuzz.core.archive.RestoreProgress;
import io.fairbuzz.core.archive.RoomHeader;

/** Appends to a shard's feed, whose positions count from 1. */
final class Feed {
    private final Archive archive;
    private long length;
    private long lateWinnerCount;
    /** New items follow this position; 0 unless the feed has a gap. */
    private long resumePosition;

    private boolean restored;

    /** That of the last loss of history. Any thread may read it. */
    private volatile long epoch;

    Feed(Archive archive) {
        this.archive = archive;
        epoch = archive.getHistoryLosses().readEpoch();
        loadResumePosition();
    }

    void loadResumePosition() {
        RestoreProgress progress = archive.getRestore().findProgress();
        resumePosition = progress == null ? 0 : progress.resumePosition();
        restored = resumePosition > 0;
        // An unfinished import has no gap of its own, and may hold arbitrary ones.
        if (epoch > 0 && (progress == null || restored)) {
            archive.getRestore()
                    .listGaps()
                    .forEach(gap -> resumePosition = Math.max(resumePosition, gap.resumePosition()));
        }
    }

    boolean isRestored() {
        return restored;
    }

    long getEpoch() {
        return epoch;
    }

    void startEpoch(long newEpoch, boolean addsGap, long feedOffset) {
        if (addsGap) {
            archive.getHistoryLosses().addFeedGap(length, newEpoch - epoch, feedOffset);
        }
        archive.getHistoryLosses().putEpoch(newEpoch);
        epoch = newEpoch;
        loadResumePosition();
    }

    /** Returns whether the lost history may hold later records of the room. */
    boolean mayLackRecords(RoomHeader header) {
        return header.epoch() < epoch && header.wasInterrupted();
    }

    long getLength() {
        return length;
    }

    /** Records that the archive holds the items up to {@code position}. */
    void extendTo(long position) {
        length = Math.max(length, position);
    }

    long getLateWinnerCount() {
        return lateWinnerCount;
    }

    void appendItem(FeedItem item) {
        if (item.type() == FeedItem.Type.LATE_WINNER) {
            lateWinnerCount++;
        }
        length = Math.max(length, resumePosition) + 1;
        archive.putFeedItem(length, epoch == 0 ? item : markRoomHistory(item));
    }

    private FeedItem markRoomHistory(FeedItem item) {
        RoomHeader header = archive.getRooms().findHeader(item.roomId());
        boolean followsLoss = header != null && mayLackRecords(header);
        return new FeedItem(
                item.type(),
                item.roomId(),
                item.question(),
                item.sequence(),
                followsLoss,
                !restored && length > FeedGap.MIN_RESUME_POSITION);
    }
}
