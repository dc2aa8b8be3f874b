package io.fairbuzz.server.replication.recovery;

import io.fairbuzz.core.recovery.Incarnations;
import io.fairbuzz.core.recovery.LogPosition;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Memory that outlasts a process but no reboot, and is part of no copy of a disk. Holds one {@link ReplicaWatermark}. */
public interface WatermarkStore {
    record Content(
            long term,
            LogPosition position,
            List<Long> incarnations,
            long lastIncarnation,
            int memberCount,
            @Nullable String clusterId) {
        public static final Content EMPTY = new Content(0, LogPosition.EMPTY, List.of(), Incarnations.UNKNOWN, 0, null);
    }

    /** Returns what the previous process left. */
    Content getPreviousContent();

    /** Returns the time from the previous process's last write to the opening of this store. Negative if the clock was set back. */
    long getPreviousContentAgeMillis();

    /** Replaces only the term and the position of the last {@link #writeContent}. */
    void writeWatermark(long term, LogPosition position) throws IOException;

    void writeContent(Content content) throws IOException;

    void close() throws IOException;
}
