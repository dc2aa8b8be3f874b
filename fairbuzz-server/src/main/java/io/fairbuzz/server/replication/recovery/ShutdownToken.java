package io.fairbuzz.server.replication.recovery;

import io.fairbuzz.core.recovery.DiskProof;
import io.fairbuzz.core.recovery.LogPosition;

/**
 * A {@link ReplicaWatermark} that a planned stop has moved to the disk, where it outlasts a reboot. The proof's witnesses confirm only
 * the first start that they see after the stop, so a copy of the disk is refused once any other has started.
 */
public record ShutdownToken(long term, LogPosition position, DiskProof proof) {
    /** A copy that was made during the stop can hold the token with an earlier log or vote. */
    boolean isReachedBy(long storedTerm, LogPosition storedPosition) {
        return storedTerm >= term && storedPosition.compareTo(position) >= 0;
    }
}
