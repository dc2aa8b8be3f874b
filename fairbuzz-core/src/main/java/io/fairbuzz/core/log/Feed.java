package io.fairbuzz.core.log;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.FeedItem;
import io.fairbuzz.core.archive.RestoreProgress;

/** Appends to a shard's feed, whose positions count from 1. */
final class Feed {
    private final Archive archive;
    private long length;
    private long lateWinnerCount;
    /** New items follow this position; 0 unless a restore has finished. */
    private long resumePosition;

    Feed(Archive archive) {
        this.archive = archive;
        loadResumePosition();
    }

    void loadResumePosition() {
        RestoreProgress progress = archive.getRestore().findProgress();
        resumePosition = progress == null ? 0 : progress.resumePosition();
    }

    boolean isRestored() {
        return resumePosition > 0;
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
        archive.putFeedItem(length, item);
    }
}
