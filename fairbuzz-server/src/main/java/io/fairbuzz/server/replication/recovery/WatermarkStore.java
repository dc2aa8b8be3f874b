package io.fairbuzz.server.replication.recovery;

import io.fairbuzz.core.recovery.Incarnations;
import io.fairbuzz.core.recovery.LogPosition;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Memory that outlasts a process but no reboot, and is part of no copy of a disk. Holds one {@link ReplicaWatermark}. */
public interface WatermarkStore {
    /** {@code incarnations} and {@code witnesses} form a {@code DiskProof}. */
    record Content(
            long term,
            LogPosition position,
            List<Long> incarnations,
            List<String> witnesses,
            long lastIncarnation,
            int memberCount,
            @Nullable String clusterId) {
        public static final Content EMPTY =
                new Content(0, LogPosition.EMPTY, List.of(), List.of(), Incarnations.UNKNOWN, 0, null);
    }

    /** Returns what the previous process left. The store keeps it until the first write. */
    Content getPreviousContent();

    /** Returns an upper bound of the time from the previous process's last {@link #writeContent} to the opening of this store. */
    long getPreviousContentAgeMillis();

    /** Replaces only the term and the position of the last {@link #writeContent}. */
    void writeWatermark(long term, LogPosition position) throws IOException;

    void writeContent(Content content) throws IOException;

    void close() throws IOException;
}
