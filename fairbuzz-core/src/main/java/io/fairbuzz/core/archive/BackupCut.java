package io.fairbuzz.core.archive;

import io.fairbuzz.core.codec.BinaryReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Reduces one shard in a backup of format 1 to one moment after the backup's start. That format was read in key order while the shard
 * changed: the room headers, then the feed, then the rulings and judgements. The moment is the end of the feed, or else precedes the
 * first event of a room that was created after its header would have been read.
 */
public final class BackupCut {
    /** Separates the positions that {@link #listLaterDeletions} takes for different moments of one shard. */
    private static final long DELETION_POSITION_COUNT = 1 << 16;

    private record QuestionKey(String roomId, int question) {}

    /** Has every room with a header or a tombstone. */
    private final Map<String, Integer> lastRuledByRoom = new HashMap<>();

    private final Set<String> closedRoomIds = new HashSet<>();
    private final Map<QuestionKey, Integer> judgementCounts = new HashMap<>();

    /** The rooms with a tombstone, but without a deletion event so far. */
    private final Set<String> unreportedDeletions = new TreeSet<>();

    private long lastPosition;
    private long firstOmittedPosition = Long.MAX_VALUE;

    /** The first pass over the shard's values. */
    public void collectRoom(StoredValue stored) {
        if (ArchiveKeys.ROOMS.contains(stored.key()) || ArchiveKeys.TOMBSTONES.contains(stored.key())) {
            lastRuledByRoom.put(ArchiveKeys.parseRoomId(stored.key()), 0);
        }
        if (ArchiveKeys.TOMBSTONES.contains(stored.key())) {
            unreportedDeletions.add(ArchiveKeys.parseRoomId(stored.key()));
        }
    }

    /** The second pass, in key order. */
    public void collectEvent(StoredValue stored) {
        long position = ArchiveKeys.parseFeedPosition(stored.key());
        if (position == 0 || position >= firstOmittedPosition) {
            return;
        }
        FeedItem item = FeedItem.read(new BinaryReader(stored.value()));
        if (!lastRuledByRoom.containsKey(item.roomId())) {
            firstOmittedPosition = position;
            return;
        }
        lastPosition = position;
        switch (item.type()) {
            case RULING -> lastRuledByRoom.put(item.roomId(), item.question());
            case JUDGEMENT -> judgementCounts.put(new QuestionKey(item.roomId(), item.question()), item.sequence());
            case ROOM_CLOSED -> closedRoomIds.add(item.roomId());
            case ROOM_DELETED -> unreportedDeletions.remove(item.roomId());
            case LATE_WINNER -> {}
        }
    }

    /**
     * Returns the events of the rooms that were deleted after the moment, and stay deleted because their data may be incomplete. A
     * gap precedes the events, because the original cluster has published others after the moment. Requires both passes.
     */
    public List<StoredValue> listLaterDeletions() {
        List<StoredValue> values = new ArrayList<>();
        FeedGap gap = new FeedGap(lastPosition, FeedGap.MIN_RESUME_POSITION + lastPosition * DELETION_POSITION_COUNT);
        for (String roomId : unreportedDeletions) {
            for (FeedItem.Type type : closedRoomIds.contains(roomId)
                    ? List.of(FeedItem.Type.ROOM_DELETED)
                    : List.of(FeedItem.Type.ROOM_CLOSED, FeedItem.Type.ROOM_DELETED)) {
                values.add(new StoredValue(
                        ArchiveKeys.createFeedKey(gap.resumePosition() + values.size() + 1),
                        new FeedItem(type, roomId, 0, 0).encode()));
            }
        }
        if (!values.isEmpty()) {
            values.add(new StoredValue(ArchiveKeys.createFeedGapKey(lastPosition), gap.encode()));
        }
        return values;
    }

    /** Returns the value as of the moment, or null if it is newer. Requires both passes. */
    public @Nullable StoredValue convertValue(StoredValue stored) {
        byte[] key = stored.key();
        if (!ArchiveKeys.isRoomData(key)) {
            return ArchiveKeys.parseFeedPosition(key) < firstOmittedPosition ? stored : null;
        }
        String roomId = ArchiveKeys.parseRoomId(key);
        Integer lastRuled = lastRuledByRoom.get(roomId);
        if (lastRuled == null || (ArchiveKeys.isQuestionData(key) && ArchiveKeys.parseQuestion(key) > lastRuled)) {
            return null;
        }
        BinaryReader reader = new BinaryReader(stored.value());
        if (ArchiveKeys.JUDGEMENTS.contains(key)) {
            int count = judgementCounts.getOrDefault(new QuestionKey(roomId, ArchiveKeys.parseQuestion(key)), 0);
            return StoredJudgement.read(reader).sequence() <= count ? stored : null;
        }
        if (ArchiveKeys.ROOMS.contains(key)) {
            RoomHeader read = RoomHeader.read(reader);
            RoomHeader header = RoomHeader.create(read.settings(), read.metadata(), read.activeTick(), read.epoch())
                    .withLastRuled(lastRuled);
            return new StoredValue(key, (closedRoomIds.contains(roomId) ? header.withClosed(false) : header).encode());
        }
        return stored;
    }
}
