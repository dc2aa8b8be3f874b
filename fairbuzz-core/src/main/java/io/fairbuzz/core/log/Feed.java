package io.fairbuzz.core.log;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.FeedItem;

/** Appends to a shard's feed, whose positions count from 1. */
final class Feed {
    private final Archive archive;
    private long length;

    Feed(Archive archive) {
        this.archive = archive;
    }

    long getLength() {
        return length;
    }

    /** Records that the archive holds the items up to {@code position}. */
    void extendTo(long position) {
        length = Math.max(length, position);
    }

    void appendItem(FeedItem item) {
        archive.putFeedItem(++length, item);
    }
}
