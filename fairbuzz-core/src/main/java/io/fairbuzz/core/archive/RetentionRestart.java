package io.fairbuzz.core.archive;

import io.fairbuzz.core.codec.BinaryReader;

/**
 * Gives each room of one shard in a backup a whole retention period. A stored header may predate its room's last activity: the
 * period starts with the release of the last seat, and a backup holds no seats.
 */
public final class RetentionRestart {
    private long tick;

    public void collectClock(StoredValue stored) {
        if (ArchiveKeys.RETENTION_CLOCKS.contains(stored.key())) {
            tick = new BinaryReader(stored.value()).readLong();
        }
    }

    /** Requires that {@link #collectClock} has had all of the shard's values. */
    public StoredValue convertValue(StoredValue stored) {
        if (!ArchiveKeys.ROOMS.contains(stored.key())) {
            return stored;
        }
        RoomHeader header = RoomHeader.read(new BinaryReader(stored.value()));
        return header.metadata().retentionSeconds() == 0
                ? stored
                : new StoredValue(stored.key(), header.withActiveTick(tick).encode());
    }
}
