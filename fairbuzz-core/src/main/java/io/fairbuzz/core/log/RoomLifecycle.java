package io.fairbuzz.core.log;

import io.fairbuzz.core.archive.FeedItem;
import io.fairbuzz.core.archive.RoomClaim;
import io.fairbuzz.core.archive.RoomExpiry;
import io.fairbuzz.core.archive.RoomHeader;
import io.fairbuzz.core.archive.RoomStore;
import org.jspecify.annotations.Nullable;

/**
 * Applies the records that create, close, expire and delete rooms. Retention counts logged ticks of the primary's monotonic
 * clock, so a wrong wall clock cannot delete a room early.
 */
final class RoomLifecycle {
    private final RoomStore rooms;
    private final Feed feed;
    private long tick;

    RoomLifecycle(RoomStore rooms, Feed feed) {
        this.rooms = rooms;
        this.feed = feed;
        this.tick = rooms.readRetentionTick();
    }

    boolean createRoom(LogRecord.CreateRoom create) {
        String roomId = create.roomId();
        if (rooms.findHeader(roomId) != null || rooms.isDeleted(roomId)) {
            return false;
        }
        if (feed.getEpoch() > 0 && rooms.findClaim(RoomClaim.computeSuccessorKeyHash(roomId)) != null) {
            return false;
        }
        RoomHeader header = RoomHeader.create(create.settings(), create.metadata(), tick, feed.getEpoch());
        rooms.putHeader(roomId, header);
        if (create.metadata().retentionSeconds() > 0) {
            rooms.putExpiry(new RoomExpiry(roomId, Room.computeDueTick(header)));
        }
        return true;
    }

    boolean claimRoomId(LogRecord.ClaimRoomId record) {
        if (rooms.findClaim(record.keyHash()) != null) {
            return false;
        }
        rooms.putClaim(record.keyHash(), record.claim());
        return true;
    }

    void updateHeader(Room room, RoomHeader header) {
        room.header = header;
        rooms.putHeader(room.getId(), header);
    }

    /** Restarts the retention period, which runs only while the room is idle. */
    void recordActivity(Room room) {
        if (room.getMetadata().retentionSeconds() > 0 && room.header.activeTick() != tick) {
            updateHeader(room, room.header.withActiveTick(tick));
        }
    }

    boolean closeRoom(Room room, boolean appendsToFeed, @Nullable String actor) {
        if (room.isClosed() || room.openQuestion != null) {
            return false;
        }
        updateHeader(room, room.header.withClosed(feed.isRestored() || feed.mayLackRecords(room.header)));
        if (appendsToFeed) {
            feed.appendItem(new FeedItem(FeedItem.Type.ROOM_CLOSED, room.getId(), 0, 0), actor);
        }
        return true;
    }

    void deleteRoom(String roomId, int lastWithheld, boolean appendsToFeed, @Nullable String actor) {
        rooms.deleteRoom(roomId, lastWithheld);
        if (appendsToFeed) {
            feed.appendItem(new FeedItem(FeedItem.Type.ROOM_DELETED, roomId, 0, 0), actor);
        }
    }

    /** Reads the stored tick, which the import of a backup may have changed. */
    void loadClock() {
        tick = rooms.readRetentionTick();
    }

    void advanceClock() {
        loadClock();
        rooms.putRetentionTick(++tick);
    }

    /** Returns whether the room is due for deletion. */
    boolean expireRoom(@Nullable Room room, RoomExpiry expiry) {
        // A backup of format 1 may hold the expiry of a room without its header.
        if (room == null || room.getMetadata().retentionSeconds() == 0) {
            rooms.deleteExpiry(expiry);
            return false;
        }
        if (room.isExpired(tick) && closeRoom(room, true, null)) {
            recordActivity(room);
        }
        return checkExpiry(room, new LogRecord.CheckExpiry(expiry, true));
    }

    /** {@code room} is null if it is deleted, or if a restore has yet to import it. */
    boolean checkExpiry(@Nullable Room room, LogRecord.CheckExpiry check) {
        String roomId = check.expiry().roomId();
        rooms.deleteExpiry(check.expiry());
        if (rooms.isDeleted(roomId)) {
            return false;
        }
        long dueTick = room == null
                ? tick + 1
                : Room.computeDueTick(room.isIdle() ? room.header : room.header.withActiveTick(tick));
        // An expired room is checked again too, in case its primary fails before it logs the deletion.
        rooms.putExpiry(new RoomExpiry(roomId, Math.max(dueTick, tick + 1)));
        if (room == null || dueTick > tick) {
            return false;
        }
        closeRoom(room, check.appendsToFeed(), null);
        return true;
    }
}
