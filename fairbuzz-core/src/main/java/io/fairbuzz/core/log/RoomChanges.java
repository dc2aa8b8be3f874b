package io.fairbuzz.core.log;

/**
 * Tells whether a read of the archive on another thread may have overlapped a record that changes a room's existing
 * results or roster entries. Rooms share slots, so a false positive is possible. For the shard's thread.
 */
public final class RoomChanges {
    private static final int SLOT_COUNT = 4_096;

    /** By slot, the {@link #changeCount} after the last change. */
    private final long[] lastChanges = new long[SLOT_COUNT];

    private long changeCount;

    public long getChangeCount() {
        return changeCount;
    }

    /** {@code earlierCount} is a value of {@link #getChangeCount}. */
    public boolean hasChangedSince(String roomId, long earlierCount) {
        return lastChanges[selectSlot(roomId)] > earlierCount;
    }

    void observeRecord(LogRecord record) {
        String roomId = switch (record) {
            case LogRecord.Ruling ruling -> ruling.roomId();
            case LogRecord.Judge judge -> judge.roomId();
            case LogRecord.SetBan ban -> ban.roomId();
            case LogRecord.RemovePlayer remove -> remove.roomId();
            case LogRecord.StartPlayerErasure start -> start.roomId();
            case LogRecord.ContinuePlayerErasure step -> step.roomId();
            case LogRecord.CloseRoom close -> close.roomId();
            case LogRecord.DeleteRoom delete -> delete.roomId();
            case LogRecord.RuleShow rule -> rule.ruling().summary().roomId();
            case LogRecord.DisqualifyInShow judge -> judge.showId();
            default -> null;
        };
        if (roomId != null) {
            recordChange(roomId);
        } else if (record instanceof LogRecord.ApplyShowVerdict apply) {
            apply.roomIds().forEach(this::recordChange);
        }
    }

    private void recordChange(String roomId) {
        lastChanges[selectSlot(roomId)] = ++changeCount;
    }

    private static int selectSlot(String roomId) {
        return Math.floorMod(roomId.hashCode(), SLOT_COUNT);
    }
}
